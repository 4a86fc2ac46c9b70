package io.chainlog.bench.agent;

import io.chainlog.bench.workload.Fault;
import io.netty.channel.Channel;

/** Subjects the connections of one process to {@code isolate} and {@code slow_network}. */
final class NetworkFaults {
  private final SwitchWatcher watcher;
  private final SlowLink downlink = new SlowLink();
  private final SlowLink uplink = new SlowLink();

  NetworkFaults(SwitchWatcher watcher) {
    this.watcher = watcher;
  }

  void addHandlers(Channel channel, Fault.Traffic traffic) {
    channel
        .pipeline()
        .addFirst(
            new IsolationHandler(watcher, traffic),
            new SlowLinkHandler(watcher::getSwitches, traffic, downlink, uplink));
  }
}
