package io.chainlog.cli.security;

import io.chainlog.cli.support.OutputOptions;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.GatewayScope;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog certificate}. */
@Command(description = "Create and renew a cluster's certificates.")
public final class CertificateCommand {
  record Created(
      String authorityDir, String securityDir, String caFile, boolean authorityCreated) {}

  static final class GatewayOptions {
    @Option(
        names = "--gateway",
        required = true,
        description = "Write a gateway's directory, which cannot replicate or sign credentials.")
    boolean isSelected;

    @Option(
        names = "--allow",
        paramLabel = "ACTION",
        split = ",",
        description = "Limits the gateway to append or read. A renewal keeps the limit.")
    Set<Permissions.Action> actions = new HashSet<>();

    @Option(
        names = "--topics",
        paramLabel = "TOPIC",
        split = ",",
        description =
            "Limits the gateway to these names, or prefixes that end in *. A renewal keeps the limit.")
    List<String> topicPatterns = new ArrayList<>();

    @Option(
        names = "--client-id",
        paramLabel = "ID",
        description =
            "Limits the gateway's appends to this client id, or prefix that ends in *. A renewal keeps the limit.")
    @Nullable String clientIdPattern;
  }

  @Command(
      name = "create",
      description = "Write a member directory, and the authority if there is none.")
  void createCertificates(
      @Option(
              names = "--authority",
              paramLabel = "DIR",
              required = true,
              description = "The authority's directory. Keep it secret and off the servers.")
          Path authorityDirectory,
      @Option(
              names = "--out",
              paramLabel = "DIR",
              required = true,
              description = "The directory that nodes and controllers take as security-dir.")
          Path memberDirectory,
      @Option(
              names = "--hosts",
              paramLabel = "HOST",
              split = ",",
              required = true,
              description =
                  "Names, *.wildcards or IP addresses at which clients reach the servers.")
          List<String> hosts,
      @Option(
              names = "--valid-for",
              paramLabel = "DURATION",
              defaultValue = "365d",
              description = "Default: 365d.")
          Duration validity,
      @ArgGroup(exclusive = false) @Nullable GatewayOptions gateway,
      @Mixin OutputOptions output)
      throws IOException {
    GatewayScope scope =
        gateway == null || !gateway.isSelected
            ? null
            : ClusterAuthority.readGatewayScope(memberDirectory)
                .replaceValues(gateway.actions, gateway.topicPatterns)
                .replaceClientIds(gateway.clientIdPattern);
    boolean isNewAuthority =
        !Files.exists(authorityDirectory.resolve(SecurityFiles.CA_CERTIFICATE));
    ClusterAuthority authority = ClusterAuthority.createOrOpenAuthority(authorityDirectory);
    authority.writeDirectory(memberDirectory, scope, hosts, validity);
    Path caFile = authority.getCaCertificateFile();
    output.printResult(
        new Created(
            authorityDirectory.toString(),
            memberDirectory.toString(),
            caFile.toString(),
            isNewAuthority),
        () ->
            List.of(
                (isNewAuthority
                        ? "Created a NEW authority in %s. No existing cluster accepts its files; to renew, give that cluster's --authority."
                        : "Signed by the existing authority in %s.")
                    .formatted(authorityDirectory.toAbsolutePath()),
                (scope != null ? "For gateways:              " : "For nodes and controllers: ")
                    + "--security-dir "
                    + memberDirectory,
                "For clients:               --ca-file " + caFile));
  }
}
