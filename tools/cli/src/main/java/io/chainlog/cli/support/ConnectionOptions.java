package io.chainlog.cli.support;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ChangeId;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.launcher.AdminClient;
import io.chainlog.launcher.AdminRequestException;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that talks to a cluster. Clients last until the process exits. */
public final class ConnectionOptions {
  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      description = "Any nodes. Default: CHAINLOG_BOOTSTRAP, or the local cluster.")
  @Nullable String bootstrap;

  @Option(names = "--dir", paramLabel = "DIR", description = "The directory of a local cluster.")
  @Nullable Path directory;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's ca.crt. Turns on TLS. Default: CHAINLOG_CA_FILE.")
  @Nullable Path caFile;

  @Option(
      names = "--credential-file",
      paramLabel = "FILE",
      description = "A file from 'credential issue'. Default: CHAINLOG_CREDENTIAL_FILE.")
  @Nullable Path credentialFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long each request waits for the cluster. Default: 15s.")
  Duration timeout = Duration.ofSeconds(15);

  private @Nullable Long baseRevision;

  /** Returns the local cluster, unless the command addresses a cluster only by its nodes. */
  public Optional<LocalCluster> findLocalCluster() {
    if (directory != null) {
      return Optional.of(LocalCluster.openCluster(directory));
    }
    return findBootstrap().isPresent() ? Optional.empty() : LocalDirectories.findRunningCluster();
  }

  public ClientOptions.Builder createClientOptions() {
    if (!timeout.isPositive()) {
      throw new UsageException("--timeout must be positive");
    }
    ClientOptions.Builder builder =
        findBootstrap().map(ClientOptions::builder).orElseGet(this::createLocalClientOptions);
    findPath(caFile, "CHAINLOG_CA_FILE").ifPresent(builder::setTrustedCertificates);
    findPath(credentialFile, "CHAINLOG_CREDENTIAL_FILE").ifPresent(builder::setCredentialFile);
    return builder.setThreadCount(1).setRequestTimeout(timeout).setAppendTimeout(timeout);
  }

  /** Connects a client that does not append. */
  public ChainlogClient connectClient() {
    return ChainlogClient.connect(createClientOptions().build(), "cli");
  }

  public AdminClient connectAdmin() {
    return new AdminClient(connectClient(), timeout);
  }

  public ClusterStatus fetchStatus() {
    return connectAdmin().fetchStatus();
  }

  /** Must precede the reads on which a change is based, which then fails if they are outdated. */
  public void recordBaseRevision() {
    baseRevision = connectAdmin().fetchRevision().revision();
  }

  /** Sends a request for a change and prints its effects. */
  public void sendChange(AdminRequest request, OutputOptions output) {
    sendChange(request, List.of(), output);
  }

  /** Also prints {@code furtherEffects}, which the controller cannot know. */
  public void sendChange(AdminRequest request, List<String> furtherEffects, OutputOptions output) {
    if (findOptionValue("--revision") instanceof Long revision) {
      // To the controllers, 0 means that the change is unconditional.
      if (revision < 1) {
        throw new CommandException("--revision must be at least 1, but is " + revision);
      }
      baseRevision = revision;
    }
    AdminClient admin = connectAdmin();
    AdminResponse.Revision current = admin.fetchRevision();
    var base =
        new AdminResponse.Revision(
            Objects.requireNonNullElse(baseRevision, current.revision()), current.timeMs());
    AdminCondition condition = admin.createCondition(base);
    var changeId = new ChangeId(current.revision(), condition.requestId());
    AdminResponse.Result result;
    try {
      result = admin.sendChange(request, condition);
      // These previews can take a revision, and must print the new one.
      if ((request instanceof AdminRequest.AcceptDataLoss loss && loss.preview())
          || (request instanceof AdminRequest.AdoptNodeState adoption && adoption.preview())
          || (request instanceof AdminRequest.ResumeLog resume && resume.preview())
          || (request instanceof AdminRequest.ResumeAllLogs resumeAll && resumeAll.preview())
          || (request instanceof AdminRequest.DeclareNodeLost lost && lost.preview())) {
        base = admin.fetchRevision();
        result = admin.sendChange(request, base);
      }
    } catch (AdminRequestException exception) {
      throw exception.getCode() == AdminResponse.Code.UNAVAILABLE
          ? reportUnknownOutcome(request, changeId, exception)
          : exception;
    } catch (ChainlogException exception) {
      throw exception.getErrorCode() == ErrorCode.PERMISSION_DENIED
          ? exception
          : reportUnknownOutcome(request, changeId, exception);
    }
    List<String> effects =
        Stream.concat(result.effects().stream(), furtherEffects.stream()).toList();
    ChangeOptions.printEffects(
        new AdminResponse.Result(result.applied(), effects), base.revision(), output);
  }

  private RuntimeException reportUnknownOutcome(
      AdminRequest request, ChangeId changeId, RuntimeException failure) {
    // Raft changes its members before the history records that, so no cancellation can stop it.
    String advice =
        request instanceof AdminRequest.ReplaceController
            ? "repeat the command until it succeeds"
            : "for a final answer, run: chainlog cluster cancel-change " + changeId.formatId();
    return findOptionValue("--yes") instanceof Boolean isConfirmed && !isConfirmed
        ? failure
        : new CommandException(
            failure.getMessage()
                + "; the outcome is unknown, and the change may still be applied; "
                + advice);
  }

  private @Nullable Object findOptionValue(String name) {
    OptionSpec option = Objects.requireNonNull(command).findOption(name);
    return option == null ? null : option.getValue();
  }

  private ClientOptions.Builder createLocalClientOptions() {
    LocalCluster cluster =
        findLocalCluster()
            .orElseThrow(
                () ->
                    new CommandException(
                        "no local cluster is running; use 'chainlog cluster start', --bootstrap"
                            + " or CHAINLOG_BOOTSTRAP"));
    if (cluster.getNodes().stream().noneMatch(LocalProcess::isRunning)) {
      throw new CommandException(
          "no node of the cluster in " + cluster.getDirectory() + " is running");
    }
    return cluster.createClientOptions();
  }

  /** A flag overrides the environment, so {@code --dir} overrides {@code CHAINLOG_BOOTSTRAP}. */
  private Optional<String> findBootstrap() {
    if (bootstrap != null || directory != null) {
      return Optional.ofNullable(bootstrap);
    }
    String variable = System.getenv("CHAINLOG_BOOTSTRAP");
    // A script's failed expansion must not redirect the command to a local cluster.
    if (variable != null && variable.isBlank()) {
      throw new CommandException(
          "CHAINLOG_BOOTSTRAP is empty; set it to HOST:PORT[,...], or unset it to use the local cluster");
    }
    return Optional.ofNullable(variable);
  }

  private static Optional<Path> findPath(@Nullable Path flagValue, String variableName) {
    return Optional.ofNullable(flagValue).or(() -> findVariable(variableName).map(Path::of));
  }

  private static Optional<String> findVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }

  public Duration getTimeout() {
    return timeout;
  }
}
