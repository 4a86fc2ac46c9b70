package io.chainlog.client.core;

import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import org.jspecify.annotations.Nullable;

/** What the node at one address has shown in its handshakes, and whether it may be used. */
final class EndpointIdentity {
  private final CoreContext context;
  private final String address;
  private String nodeId = "";
  private long clusterId;
  private ProtocolOptions options = ProtocolOptions.RELEASE_1_1;

  /** The highest topic generation that this address has shown. */
  private long topicGeneration;

  /**
   * Whether a handshake has shown a lower one, or another cluster id, since the last probe started.
   */
  private boolean needsProbe;

  private boolean isOtherClusterConfirmed;
  private @Nullable RollbackProbe rollbackProbe;

  EndpointIdentity(CoreContext context, String address) {
    this.context = context;
    this.address = address;
  }

  long getClusterId() {
    return clusterId;
  }

  private boolean isOfOtherCluster() {
    return clusterId != 0 && clusterId != context.clusterId.get();
  }

  ProtocolOptions getOptions() {
    return options;
  }

  /** Records {@code welcome}, and returns why the node must not be used, or null. */
  @Nullable String checkWelcome(Response.Welcome welcome) {
    nodeId = welcome.nodeId();
    options = welcome.options();
    boolean wasOfOtherCluster = isOfOtherCluster();
    clusterId = welcome.clusterId();
    context.clusterId.compareAndSet(0, clusterId);
    if (isOfOtherCluster() != wasOfOtherCluster) {
      rollbackProbe = null;
    }
    if (clusterId == 0) {
      return "it has not joined a cluster yet";
    }
    if (isOfOtherCluster()) {
      needsProbe = true;
      // An adoption can change the id between the probe's handshake and its answers.
      isOtherClusterConfirmed = rollbackProbe != null && rollbackProbe.isRolledBack();
      return "it belongs to clusterId=%d, expected clusterId=%d"
          .formatted(clusterId, context.clusterId.get());
    }
    long generation =
        context.topicGeneration.accumulateAndGet(welcome.topicGeneration(), Math::max);
    needsProbe = welcome.topicGeneration() < topicGeneration;
    if (!needsProbe) {
      topicGeneration = welcome.topicGeneration();
      rollbackProbe = null;
    }
    return welcome.topicGeneration() < generation
        ? "it has topicGeneration=%d, expected topicGeneration=%d"
            .formatted(welcome.topicGeneration(), generation)
        : null;
  }

  /** See {@link EndpointSession#detectRollback}. A probe connects with {@code hello}. */
  boolean detectRollback(String topic, Request.Hello hello) {
    if (needsProbe && (rollbackProbe == null || rollbackProbe.isInconclusive())) {
      needsProbe = false;
      rollbackProbe = new RollbackProbe(context, address, hello, topic, topicGeneration);
    }
    return isOfOtherCluster()
        ? isOtherClusterConfirmed
        : rollbackProbe != null && rollbackProbe.isRolledBack();
  }

  @Override
  public String toString() {
    return nodeId.isEmpty() ? "node at " + address : "node " + nodeId + " at " + address;
  }
}
