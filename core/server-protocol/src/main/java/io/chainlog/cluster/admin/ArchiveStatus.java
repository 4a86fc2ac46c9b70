package io.chainlog.cluster.admin;

import io.chainlog.cluster.TopicDescriptor;
import java.util.List;

/**
 * The archive of one topic.
 *
 * @param timeMs the cluster time of this status
 * @param logs by log index
 */
public record ArchiveStatus(TopicDescriptor topic, long timeMs, List<ArchivedLogStatus> logs) {}
