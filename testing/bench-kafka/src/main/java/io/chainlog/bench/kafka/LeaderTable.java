package io.chainlog.bench.kafka;

import io.chainlog.bench.system.Endpoint;
import io.chainlog.transport.HostPort;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;

/**
 * The partition leaders, shared by the clients of a process. It polls the brokers in turn, so
 * clients find a new leader sooner than the stock producer, which waits for an error or a timeout.
 */
final class LeaderTable {
  private static final int METADATA_VERSION = 9;
  private static final long POLL_INTERVAL_MS = 50;

  private final String topic;
  private final EventLoop loop;
  private final List<InetSocketAddress> brokers;
  private final Map<InetSocketAddress, BrokerConnection> connections = new HashMap<>();
  private final Map<Integer, Leader> leaders = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> firstAnswer = new CompletableFuture<>();
  private int pollCount;

  private record Leader(int epoch, InetSocketAddress address) {}

  @SuppressWarnings("FutureReturnValueIgnored")
  LeaderTable(Endpoint endpoint, EventLoop loop) {
    this.topic = endpoint.topic();
    this.loop = loop;
    this.brokers =
        Arrays.stream(endpoint.bootstrap().split(","))
            .map(HostPort::parseAddress)
            .map(address -> new InetSocketAddress(address.host(), address.port()))
            .toList();
    loop.scheduleAtFixedRate(this::pollBroker, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    firstAnswer.orTimeout(30, TimeUnit.SECONDS).join();
  }

  InetSocketAddress getLeader(int partition) {
    Leader leader = leaders.get(partition);
    return leader == null ? brokers.getFirst() : leader.address();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollBroker() {
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    connections
        .compute(
            brokers.get(pollCount++ % brokers.size()),
            (address, old) ->
                old == null || old.isClosed() ? new BrokerConnection(loop, address) : old)
        .sendRequest(request, METADATA_VERSION, MetadataResponseData.class)
        .thenAccept(this::updateLeaders);
  }

  private void updateLeaders(MetadataResponseData metadata) {
    for (var partition : metadata.topics().iterator().next().partitions()) {
      var broker = metadata.brokers().find(partition.leaderId());
      if (broker != null) {
        leaders.merge(
            partition.partitionIndex(),
            new Leader(
                partition.leaderEpoch(), new InetSocketAddress(broker.host(), broker.port())),
            (old, next) -> next.epoch() > old.epoch() ? next : old);
      }
    }
    if (!leaders.isEmpty()) {
      firstAnswer.complete(true);
    }
  }
}
