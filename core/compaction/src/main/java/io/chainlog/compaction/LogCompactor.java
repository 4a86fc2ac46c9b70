package io.chainlog.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.ErrorCode;

/**
 * Compacts logs as an ordinary client. It has no state, may stop at any point, and may run beside
 * others. Methods block, and throw {@link ChainlogException}.
 *
 * <p>A log alternates between two steps. One commits a snapshot of its older entries to its
 * snapshot log. The other trims those entries and the previous snapshot, in one command.
 */
public final class LogCompactor {
  /** What a step has done. */
  public enum Step {
    NOTHING,
    SNAPSHOT,
    /** A snapshot of what an accepted data loss has left of the previous one. */
    RECOVERED_SNAPSHOT,
    TRIM
  }

  private final CompactionClient client;
  private final CompactionResources resources;

  public LogCompactor(CompactionClient client, CompactionResources resources) {
    this.client = client;
    this.resources = resources;
  }

  /** Returns the controllers' revision and time, which may serve for the steps of many logs. */
  public AdminResponse.Revision fetchRevision() {
    return (AdminResponse.Revision)
        sendRequest(new AdminRequest.GetRevision(), AdminCondition.NONE);
  }

  /** Takes the next step of a log of a compacted {@code topic}, if one is due. */
  public Step runStep(TopicDescriptor topic, int logIndex, AdminResponse.Revision base) {
    var log = new LogName(topic.name(), logIndex);
    LogRange range = client.awaitResult(client.getOffsetRange(log));
    if (range.latestOffset() == range.startOffset()) {
      return Step.NOTHING;
    }
    SnapshotLog snapshots =
        client.awaitResult(SnapshotLog.fetchValidState(client, log, range.getCompactedOffset()));
    var input = new CompactionInput(topic, log, range, snapshots);
    if (input.needsTrim()) {
      return trimLogs(input.snapshots(), base.revision()) ? Step.TRIM : Step.NOTHING;
    }
    var trigger = new CompactionTrigger(client, input, base.timeMs());
    long limitOffset = trigger.findLimitOffset();
    if (!input.isDamaged() && !trigger.isDue(limitOffset)) {
      return Step.NOTHING;
    }
    boolean startsRetention =
        input.snapshots().manifest().minTombstoneTimeMs() != Long.MAX_VALUE
            && new TrimConfirmation(client, input).isTrimmedOnAllMembers();
    var builder =
        new SnapshotBuilder(client, resources, input, fetchRevision().timeMs(), startsRetention);
    builder.writeRecords(limitOffset);
    checkSettings(topic);
    builder.commitSnapshot();
    return input.isDamaged() ? Step.RECOVERED_SNAPSHOT : Step.SNAPSHOT;
  }

  /**
   * Returns false while the trim waits for the topic's archive. It fails if an operator has given
   * up a part of either log since the revision.
   */
  private boolean trimLogs(SnapshotLog snapshots, long baseRevision) {
    SnapshotManifest manifest = snapshots.manifest();
    AdminResponse response =
        sendRequest(
            new AdminRequest.TrimCompactedLog(
                snapshots.name().topic(),
                snapshots.name().index(),
                manifest.firstPageOffset(),
                manifest.endOffset(),
                manifest.endPageOffset()),
            new AdminCondition(0, baseRevision, 0));
    return ((AdminResponse.Result) response).applied();
  }

  /** The caller's table may be old, and an operator may have raised a limit meanwhile. */
  private void checkSettings(TopicDescriptor used) {
    var answer =
        (AdminResponse.Topics) sendRequest(new AdminRequest.ListTopics(), AdminCondition.NONE);
    if (answer.topics().stream()
        .noneMatch(
            current ->
                current.topicId() == used.topicId()
                    && current.config().equals(used.config())
                    && current.retentionMs() == used.retentionMs()
                    && current.ageLimitSuspended() == used.ageLimitSuspended())) {
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE, "the settings of topic %s have changed".formatted(used.name()));
    }
  }

  private AdminResponse sendRequest(AdminRequest request, AdminCondition condition) {
    AdminResponse response =
        AdminJson.decodeResponse(
            client.awaitResult(
                client.sendAdminRequest(AdminJson.encodeRequest(request, condition))));
    if (response instanceof AdminResponse.Failure failure) {
      throw new ChainlogException(ErrorCode.UNAVAILABLE, failure.message());
    }
    return response;
  }
}
