package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayList;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
    List<Reconfiguration> reconfigurations,
    @JsonProperty(defaultValue = "0") long logCommandCount,
    @JsonProperty(defaultValue = "{}") Map<Integer, Long> logRevisions,
    @JsonProperty(defaultValue = "[]") List<Change> stagedChanges,
    @JsonProperty(defaultValue = "[]") List<TopicDescriptor> deletedTopics,
    @JsonProperty(defaultValue = "0") long catalogVersion,
    @JsonProperty(defaultValue = "[]") List<TableStamp> leaderships,
    @JsonProperty(defaultValue = "0") long recordedTimeMs,
    @JsonProperty(defaultValue = "[]") List<AdminChange> adminChanges,
    @JsonProperty(defaultValue = "{}") Map<String, Long> reservedTopicNames,
    @SinceVersion(ClusterVersion.RELEASE_1_2) int clusterVersion,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable Versioned<GatewayList> gateways,
    @SinceVersion(ClusterVersion.RELEASE_1_3) boolean recordedTimeOutdated) {}
