package io.chainlog.node;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.node.warmup.ScriptedController;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** A controller of two topics that also answers admin requests. */
final class TestController extends ScriptedController {
  /** The only log of the topic {@code parcels}. */
  static final int LOG_ID = 1;

  /** The only log of the topic {@code billing}. */
  static final int OTHER_LOG_ID = 2;

  /** By default, echoes the request. */
  volatile Function<ControlMessage.AdminRequest, ControlMessage> adminHandler =
      request -> new ControlMessage.AdminResponse(request.correlationId(), request.json());

  volatile long topicGeneration;
  volatile String relayOnlyReason = "";

  /** If not 0, each table has a catalog with this version. */
  volatile int clusterVersion;

  /** If set, the reply to every poll. */
  volatile PollReply.Halted haltedReply;

  /** How far the cluster time is ahead of this machine's wall clock. */
  volatile long clusterTimeOffsetMs;

  TestController(SecurityContext security) throws IOException {
    super(
        security,
        List.of(
            new TopicDescriptor("parcels", 1, List.of(LOG_ID), 3, 1, 0, 0),
            new TopicDescriptor("billing", 2, List.of(OTHER_LOG_ID), 3, 1, 0, 0)));
  }

  void publishChain(List<String> nodeIds) {
    publishChain(nodeIds, List.of());
  }

  @Override
  protected void sendMessage(Channel channel, ControlMessage message) {
    if (haltedReply != null && message instanceof ControlMessage.PollResponse) {
      message = new ControlMessage.PollResponse(haltedReply);
    }
    if (!relayOnlyReason.isEmpty()
        && message instanceof ControlMessage.PollResponse(_, PollReply.Accepted accepted)) {
      message =
          new ControlMessage.PollResponse(
              new PollReply.RelayOnly(accepted.incarnation(), relayOnlyReason));
    }
    if (message
            instanceof
            ControlMessage.PollResponse(
                _,
                PollReply.Accepted(
                    long clusterId,
                    long incarnation,
                    long sequence,
                    TableUpdate table,
                    var time,
                    long tableVersion))
        && table != null) {
      var update =
          new TableUpdate(
              table.baseVersion(),
              table.version(),
              table.nodes(),
              table.topics(),
              table.chains(),
              table.controllerAddresses(),
              table.copyLimitBytesPerSecond(),
              topicGeneration,
              List.of(),
              clusterVersion == 0 ? null : createCatalog(topicGeneration, clusterVersion));
      message =
          new ControlMessage.PollResponse(
              new PollReply.Accepted(
                  clusterId,
                  incarnation,
                  sequence,
                  update,
                  clusterTimeOffsetMs == 0
                      ? time
                      : new ClusterTime(time.timeMs() + clusterTimeOffsetMs, ClusterTime.QUORUM),
                  tableVersion));
    }
    super.sendMessage(channel, message);
  }

  @Override
  protected void handleMessage(Channel channel, ControlMessage message) {
    if (message instanceof ControlMessage.AdminRequest request) {
      sendMessage(channel, adminHandler.apply(request));
    } else {
      super.handleMessage(channel, message);
    }
  }
}
