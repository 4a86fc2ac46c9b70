package io.chainlog.cluster;

import io.chainlog.cluster.wire.Broadcast;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything in the chain table that changed after {@code baseVersion}, as committed at {@code
 * version}. It applies to any copy whose version is in {@code [baseVersion, version)}.
 *
 * @param baseVersion 0 for the whole table
 * @param controllerAddresses the addresses at which the current controllers take polls
 * @param copyLimitBytesPerSecond the cap on each replica's copy rate, or 0 for none
 * @param topicGeneration a topic name denotes the same logs for as long as this value is unchanged
 * @param leaderships the part of the {@link Lineage} that began after {@code baseVersion}
 * @param catalog null if it has not changed
 * @param gateways null if they have not changed
 */
@Broadcast
public record TableUpdate(
    long baseVersion,
    long version,
    List<NodeDescriptor> nodes,
    List<TopicDescriptor> topics,
    List<ChainConfiguration> chains,
    List<String> controllerAddresses,
    long copyLimitBytesPerSecond,
    long topicGeneration,
    List<TableStamp> leaderships,
    @Nullable Catalog catalog,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable GatewayList gateways) {
  /** Creates an update that leaves the gateways unchanged. */
  public TableUpdate(
      long baseVersion,
      long version,
      List<NodeDescriptor> nodes,
      List<TopicDescriptor> topics,
      List<ChainConfiguration> chains,
      List<String> controllerAddresses,
      long copyLimitBytesPerSecond,
      long topicGeneration,
      List<TableStamp> leaderships,
      @Nullable Catalog catalog) {
    this(
        baseVersion,
        version,
        nodes,
        topics,
        chains,
        controllerAddresses,
        copyLimitBytesPerSecond,
        topicGeneration,
        leaderships,
        catalog,
        null);
  }
}
