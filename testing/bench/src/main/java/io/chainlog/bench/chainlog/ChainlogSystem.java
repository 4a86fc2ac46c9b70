package io.chainlog.bench.chainlog;

import io.chainlog.bench.agent.InstrumentedControllerMain;
import io.chainlog.bench.agent.InstrumentedNodeMain;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.FreeSpaceCheck;
import io.chainlog.bench.system.TargetCluster;
import io.chainlog.bench.system.TargetSystem;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.Fault;
import io.chainlog.bench.workload.Fault.Action;
import io.chainlog.bench.workload.Workload;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** chainlog as the system under test: a fresh local cluster, or a topic of a running one. */
public final class ChainlogSystem implements TargetSystem {
  /** The faults that need a wrapped disk or wrapped sockets. */
  private static final Set<Action> INSTRUMENTED_ACTIONS =
      EnumSet.of(
          Action.ROLLBACK, Action.SLOW_DISK, Action.FULL_DISK, Action.ISOLATE, Action.SLOW_NETWORK);

  private final @Nullable Endpoint remoteEndpoint;
  private final Consumer<LocalClusterOptions.Builder> localOptions;

  private ChainlogSystem(
      @Nullable Endpoint remoteEndpoint, Consumer<LocalClusterOptions.Builder> localOptions) {
    this.remoteEndpoint = remoteEndpoint;
    this.localOptions = localOptions;
  }

  /** {@code options} adjusts the launcher's options after the workload's have been set. */
  public static ChainlogSystem createLocal(Consumer<LocalClusterOptions.Builder> options) {
    return new ChainlogSystem(null, options);
  }

  public static ChainlogSystem createRemote(
      String bootstrap, String topic, @Nullable Path caFile, @Nullable Path credentialFile) {
    var settings = new HashMap<String, String>();
    if (caFile != null) {
      settings.put(ChainlogDriver.CA_FILE, caFile.toString());
    }
    if (credentialFile != null) {
      settings.put(ChainlogDriver.CREDENTIAL_FILE, credentialFile.toString());
    }
    return new ChainlogSystem(new Endpoint(bootstrap, topic, settings), _ -> {});
  }

  @Override
  public Class<? extends Driver> getDriverClass() {
    return ChainlogDriver.class;
  }

  @Override
  public TargetCluster startCluster(Workload workload, Shard shard, Path directory)
      throws IOException, InterruptedException {
    checkFaults(workload);
    ChainlogCluster cluster =
        remoteEndpoint == null
            ? startLocalCluster(workload, directory)
            : new ChainlogCluster(remoteEndpoint, null);
    try {
      cluster.prepareTopic(workload, shard);
      return cluster;
    } catch (RuntimeException | InterruptedException failure) {
      cluster.close();
      throw failure;
    }
  }

  private ChainlogCluster startLocalCluster(Workload workload, Path directory) throws IOException {
    FreeSpaceCheck.checkFreeSpace(directory, workload);
    Workload.ClusterSize size = workload.cluster();
    LocalClusterOptions.Builder options =
        LocalClusterOptions.createBuilder(directory.resolve("cluster"))
            .setNodeCount(size.nodes())
            .setControllerCount(size.controllers())
            .setLogCount(size.logs())
            .setChainLength(size.chainLength())
            .setGatewayCount(size.gateways())
            .setSites(size.sites())
            .setSecure(size.tls());
    if (!size.standbys()) {
      options.putControllerSetting("no-standbys", "true");
    }
    if (needsInstrumentation(workload, false)) {
      options.setNodeMainClass(InstrumentedNodeMain.class.getName());
    }
    if (needsInstrumentation(workload, true)) {
      options.setControllerMainClass(InstrumentedControllerMain.class.getName());
    }
    localOptions.accept(options);
    LocalCluster cluster = LocalCluster.startCluster(options.build());
    cluster.closeClient();
    return new ChainlogCluster(
        new Endpoint(
            String.join(",", cluster.getBootstrap()),
            LocalCluster.DEFAULT_TOPIC,
            size.tls() ? writeTlsSettings(cluster, directory) : Map.of()),
        cluster);
  }

  private static Map<String, String> writeTlsSettings(LocalCluster cluster, Path directory)
      throws IOException {
    Path credentialFile = directory.resolve("bench.credential");
    Files.createFile(
        credentialFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(credentialFile, cluster.createClientOptions().build().getCredential());
    return Map.of(
        ChainlogDriver.CA_FILE,
        cluster.getAuthorityDirectory().resolve(SecurityFiles.CA_CERTIFICATE).toString(),
        ChainlogDriver.CREDENTIAL_FILE,
        credentialFile.toString());
  }

  private static boolean needsInstrumentation(Workload workload, boolean controllers) {
    return workload.faults().stream()
        .anyMatch(
            fault -> INSTRUMENTED_ACTIONS.contains(fault.action()) && fault.maySelect(controllers));
  }

  private void checkFaults(Workload workload) {
    for (Fault fault : workload.faults()) {
      if (remoteEndpoint != null && fault.action() != Action.RECONNECT_CLIENTS) {
        throw new IllegalArgumentException(
            "faults has the action %s, which needs a local cluster; with --bootstrap only reconnect_clients is possible"
                .formatted(fault.action().getKey()));
      }
      if (workload.cluster().gateways() > 0
          && !fault.action().appliesToGateways()
          && fault.formatTargets().contains("site:")) {
        throw new IllegalArgumentException(
            "faults has %s with the target %s, which includes gateways; expected kill, stop, pause or stutter"
                .formatted(fault.action().getKey(), fault.formatTargets()));
      }
      if ((fault.action() == Action.SLOW_DISK
              || fault.action() == Action.FULL_DISK
              || fault.action() == Action.SLOW_NETWORK)
          && fault.maySelect(true)) {
        throw new IllegalArgumentException(
            "faults has %s with the target %s; expected nodes, because the Raft library does a controller's I/O"
                .formatted(fault.action().getKey(), fault.formatTargets()));
      }
    }
  }
}
