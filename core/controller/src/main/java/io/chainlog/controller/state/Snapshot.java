package io.chainlog.controller.state;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.List;
import java.util.Map;

/** The stored form of a {@link ClusterState}. */
public record Snapshot(
    long revision,
    long tableVersion,
    long commandCount,
    long reconfigurationCount,
    long removalCount,
    ClusterSettings settings,
    List<Versioned<NodeRecord>> nodes,
    List<Versioned<TopicDescriptor>> topics,
    List<Versioned<LogRecord>> logs,
    Map<Integer, Long> commitOffsets,
    List<Reconfiguration> reconfigurations) {}
