package io.chainlog.client.core;

import io.chainlog.protocol.CheckpointTombstones;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.TopicNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries that need cluster version 4, which a head of release 1.1.0 would accept. */
final class FormerReleaseRules {
  private FormerReleaseRules() {}

  /** Returns the refusal with which a later release answers {@code request}, or null. */
  static Response.@Nullable Refused findRefusal(Request request, String topic) {
    byte[] entries;
    if (request instanceof Request.Append append) {
      entries = append.entry();
    } else if (request instanceof Request.AppendGroup group) {
      entries = group.entries();
    } else {
      return null;
    }
    return EntryGroups.streamEntryIndexes(entries)
        .mapToObj(index -> findLaterFeature(entries, index, topic))
        .filter(Objects::nonNull)
        .findFirst()
        .map(
            feature ->
                new Response.Refused(
                    request.correlationId(),
                    ErrorCode.UNSUPPORTED_VERSION,
                    feature
                        + " needs cluster version 4, and this node runs release 1.1.0; upgrade all servers, then run: chainlog cluster finalize-upgrade",
                    null))
        .orElse(null);
  }

  private static @Nullable String findLaterFeature(byte[] entries, int index, String topic) {
    if (EntryFormat.getProducerTimestampMs(entries, index) != EntryExtension.NO_TIMESTAMP) {
      return "a producer timestamp";
    }
    return topic.equals(TopicNames.CHECKPOINTS) && CheckpointTombstones.isTombstone(entries, index)
        ? "deleting a checkpoint"
        : null;
  }
}
