package io.chainlog.controller.state;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.GatewayList;
import io.chainlog.cluster.Lineage;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One version of the chain table, from which any thread can make updates for nodes. */
public final class TableSnapshot {
  private final long version;
  private final Lineage lineage;
  private final Versioned<Catalog> catalog;
  private final ClusterSettings settings;
  private final @Nullable Versioned<GatewayList> gateways;
  private final List<Versioned<NodeRecord>> nodes;
  private final List<Versioned<TopicDescriptor>> topics;
  private final List<Versioned<LogRecord>> logs;

  /** By base version. Most nodes need the same one. */
  private final Map<Long, TableUpdate> cachedUpdates = new ConcurrentHashMap<>();

  TableSnapshot(
      long version,
      Lineage lineage,
      ClusterSettings settings,
      Collection<Versioned<NodeRecord>> nodes,
      Collection<Versioned<TopicDescriptor>> topics,
      Collection<Versioned<LogRecord>> logs,
      Versioned<Catalog> catalog,
      @Nullable Versioned<GatewayList> gateways) {
    this.gateways = gateways;
    this.version = version;
    this.lineage = lineage;
    this.catalog = catalog;
    this.settings = settings;
    this.nodes = List.copyOf(nodes);
    this.topics = List.copyOf(topics);
    this.logs = List.copyOf(logs);
  }

  public long getVersion() {
    return version;
  }

  public long getClusterId() {
    return settings.clusterId();
  }

  /** Returns what changed after {@code baseVersion}, or null if nothing did. */
  public @Nullable TableUpdate findUpdate(long baseVersion) {
    return baseVersion >= version
        ? null
        : cachedUpdates.computeIfAbsent(baseVersion, this::createUpdate);
  }

  private TableUpdate createUpdate(long baseVersion) {
    return new TableUpdate(
        baseVersion,
        version,
        Versioned.selectValues(nodes, baseVersion).stream()
            .filter(node -> node.presence() != NodeRecord.Presence.REMOVED)
            .map(NodeRecord::getPublishedDescriptor)
            .toList(),
        Versioned.selectValues(topics, baseVersion),
        Versioned.selectValues(logs, baseVersion).stream().map(LogRecord::chain).toList(),
        settings.controllerAddresses(),
        settings.copyLimitBytesPerSecond(),
        settings.restore().topicGeneration(),
        lineage.listLeadershipsAfter(baseVersion),
        baseVersion == 0 || catalog.version() > baseVersion ? catalog.value() : null,
        gateways != null && gateways.version() > baseVersion ? gateways.value() : null);
  }
}
