package io.chainlog.bench.agent;

import io.chainlog.bench.workload.Fault;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.server.ControllerMain;
import io.chainlog.server.ControllerSettings;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Objects;

/** The production controller, with its traffic intercepted so that it can be isolated. */
public final class InstrumentedControllerMain implements ControllerInstrumentation {
  private static final long POLL_INTERVAL_MS = 5;

  private final SwitchWatcher watcher;
  private final NetworkFaults networkFaults;

  private InstrumentedControllerMain(SwitchWatcher watcher) {
    this.watcher = watcher;
    this.networkFaults = new NetworkFaults(watcher);
  }

  /** The argument is the controller's configuration file. */
  public static void main(String[] arguments) throws IOException {
    Path configurationFile = Path.of(arguments[0]);
    var instrumentation =
        new InstrumentedControllerMain(
            SwitchWatcher.startWatcher(Objects.requireNonNull(configurationFile.getParent())));
    ControllerMain.runController(
        ControllerSettings.createSettings().addFile(configurationFile), instrumentation);
  }

  @Override
  public void initializeChannel(Channel channel) {
    networkFaults.addHandlers(channel, Fault.Traffic.NODES);
  }

  @Override
  public void interceptRaftRequest() throws IOException {
    try {
      while (watcher.getSwitches().isIsolatedFrom(Fault.Traffic.CONTROLLERS)) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while isolated");
    }
  }
}
