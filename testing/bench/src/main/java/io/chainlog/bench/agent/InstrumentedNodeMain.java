package io.chainlog.bench.agent;

import io.chainlog.bench.workload.Fault;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.server.NodeMain;
import io.chainlog.server.NodeSettings;
import io.chainlog.storage.io.StorageDirectory;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * The production node, with its disk and sockets wrapped for the faults that signals cannot cause.
 */
public final class InstrumentedNodeMain implements NodeInstrumentation {
  private final SwitchWatcher watcher;
  private final NetworkFaults networkFaults;
  private final Path dataDirectory;

  private InstrumentedNodeMain(SwitchWatcher watcher, Path dataDirectory) {
    this.watcher = watcher;
    this.networkFaults = new NetworkFaults(watcher);
    this.dataDirectory = dataDirectory;
  }

  /** The argument is the node's configuration file. */
  public static void main(String[] arguments) throws IOException {
    Path configurationFile = Path.of(arguments[0]);
    NodeConfig config = NodeMain.loadConfig(configurationFile);
    var instrumentation =
        new InstrumentedNodeMain(
            SwitchWatcher.startWatcher(Objects.requireNonNull(configurationFile.getParent())),
            config.dataDirectory());
    NodeMain.runNode(NodeSettings.createSettings().addFile(configurationFile), instrumentation);
  }

  @Override
  public StorageDirectory wrapDirectory(StorageDirectory directory) {
    var faultyDirectory = new FaultyDirectory(directory, dataDirectory, watcher::getSwitches);
    watcher.addListener(faultyDirectory::updateSnapshots);
    faultyDirectory.updateSnapshots();
    return faultyDirectory;
  }

  @Override
  public void initializeChannel(Channel channel, RemoteKind remoteKind) {
    Fault.Traffic traffic =
        switch (remoteKind) {
          case CLIENT -> Fault.Traffic.CLIENTS;
          case NODE -> Fault.Traffic.NODES;
          case CONTROLLER -> Fault.Traffic.CONTROLLERS;
        };
    networkFaults.addHandlers(channel, traffic);
  }
}
