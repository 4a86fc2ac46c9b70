package io.chainlog.replication.append;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ClientIdExpiry;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.quota.QuotaEnforcer;
import io.chainlog.storage.LogStore;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication rule (P2) and the ordering rule (P7) for one append. The log's uncommitted
 * entries are in the sequencer and its committed entries in the store. A rising id of a cached
 * client needs no disk access; any other id needs an exact lookup.
 */
final class AppendAdmission {
  enum Outcome {
    /** The append was sequenced, acknowledged or refused. */
    FINISHED,
    NEEDS_OWN_LOOKUP,
    NEEDS_PREDECESSOR_LOOKUP,
    NEEDS_HIGHEST_ID
  }

  private final LogStore log;
  private final LogBounds bounds;
  private final RequestRefuser refuser;
  private final AppendSequencer sequencer;
  private final ClientIdExpiry expiry;
  private final QuotaEnforcer quotas;

  AppendAdmission(AppendServices services, AppendSequencer sequencer) {
    this.log = services.log();
    this.bounds = services.bounds();
    this.refuser = services.refuser();
    this.expiry = new ClientIdExpiry(log, services.clock());
    this.sequencer = sequencer;
    this.quotas = services.quotas();
  }

  /**
   * Decides an append. A lookup result is valid only if its request id was neither uncommitted when
   * the lookup started nor sequenced since.
   */
  Outcome admitAppend(
      ClientConnection connection,
      AppendView append,
      @Nullable AppendLookup ownLookup,
      @Nullable AppendLookup predecessorLookup,
      OptionalLong highestId,
      boolean diskFull) {
    boolean followsDrop = connection.getDroppedAppends().checkFollowsDrop(Stage.ADMISSION, append);
    UncommittedEntries uncommitted = sequencer.getEntries();
    long originalOffset = uncommitted.findOffset(append, append.getRequestId());
    if (originalOffset != UncommittedEntries.NOT_FOUND) {
      // The original may still be truncated, so even a refusal waits for its commit.
      sequencer.addRetry(
          connection,
          append,
          originalOffset,
          uncommitted.isSameEntry(originalOffset, append)
              ? new Response.Acknowledged(
                  append.getCorrelationId(), append.getRequestId(), originalOffset)
              : createReuseRefusal(connection, append, originalOffset));
      return Outcome.FINISHED;
    }
    for (int index = 1; index < append.getEntryCount(); index++) {
      long offset = uncommitted.findOffset(append, append.getRequestId() + index);
      if (offset != UncommittedEntries.NOT_FOUND) {
        sequencer.addRetry(
            connection, append, offset, createReuseRefusal(connection, append, offset));
        return Outcome.FINISHED;
      }
    }
    String expiryRefusal =
        expiry.findRefusal(
            append.getBuffer(),
            append.getEntryIndex() + EntryFormat.HEADER_BYTES,
            EntryFormat.getPayloadIndex(append.getBuffer(), append.getEntryIndex()));
    if (expiryRefusal != null) {
      return refuseAppend(connection, append, ErrorCode.REQUEST_UNDECIDABLE, expiryRefusal);
    }
    if (append.skipNewEntries(log, AppendLookup.countAbsentEntries(ownLookup))
        < append.getEntryCount()) {
      return answerFromLookup(connection, append, ownLookup);
    }
    // Checked after deduplication, because the limit may have been lowered since the original.
    int payloadBytes = append.findMaxPayloadLength();
    if (payloadBytes > connection.getMaxPayloadBytes()) {
      return refuseAppend(
          connection,
          append,
          ErrorCode.PAYLOAD_TOO_LARGE,
          "payloadBytes=%d exceeds maxPayloadBytes=%d"
              .formatted(payloadBytes, connection.getMaxPayloadBytes()));
    }
    AppendView.Violation violation = append.getViolation();
    if (violation != null) {
      return refuseAppend(connection, append, violation.code(), violation.message());
    }
    if (diskFull) {
      return refuseAppend(
          connection, append, ErrorCode.DISK_FULL, "the disk of a chain member is full");
    }
    if (connection.getAppendLoad().isClosed()) {
      return refuseAppend(
          connection, append, ErrorCode.UNAVAILABLE, "the client has replaced this connection");
    }
    if (!sequencer.hasReservedOffsets(append.getEntryCount())) {
      return refuseAppend(
          connection,
          append,
          ErrorCode.OVERLOADED,
          "the controllers have not yet reserved offsets for the group");
    }
    if (followsDrop) {
      return refuseAppend(
          connection, append, ErrorCode.PREDECESSOR_MISSING, "an earlier append was not admitted");
    }
    if (mayCopyOutdatedCheckpoint(append)) {
      if (predecessorLookup == null || predecessorLookup instanceof AppendLookup.Undetermined) {
        return Outcome.NEEDS_PREDECESSOR_LOOKUP;
      }
      if (!(predecessorLookup instanceof AppendLookup.Found source
          && source.offset() >= bounds.getResumeOffset())) {
        return refuseAppend(
            connection,
            append,
            ErrorCode.OFFSET_LOST,
            "the copied checkpoint may have been replaced in an accepted loss");
      }
    }
    long previousId = append.getPreviousRequestId();
    if (previousId != Request.NO_REQUEST_ID
        && uncommitted.findOffset(append, previousId) == UncommittedEntries.NOT_FOUND
        && !append.isPredecessorCommittedIn(log, getMinPredecessorOffset(append))) {
      if (predecessorLookup instanceof AppendLookup.Absent
          || predecessorLookup instanceof AppendLookup.Undecidable
          || (predecessorLookup instanceof AppendLookup.Expired && !append.isGroup())
          || (predecessorLookup instanceof AppendLookup.Found predecessor
              && predecessor.offset() < getMinPredecessorOffset(append))) {
        return refuseAppend(
            connection,
            append,
            ErrorCode.PREDECESSOR_MISSING,
            "previousRequestId=" + previousId + " is not in the log");
      }
      if (predecessorLookup == null || predecessorLookup instanceof AppendLookup.Undetermined) {
        return Outcome.NEEDS_PREDECESSOR_LOOKUP;
      }
    }
    if (append.isConditional()) {
      return admitConditionalGroup(connection, append, highestId);
    }
    return sequenceAppend(connection, append);
  }

  /**
   * A client gives up the successors of an append whose retry gets {@code REQUEST_EXPIRED}, so no
   * head may admit their delayed attempts, even if its own replica still has that append.
   */
  private long getMinPredecessorOffset(AppendView append) {
    return append.isGroup() ? 0 : bounds.getTrimOffset();
  }

  /** Quotas come last, so that retries and refused appends cost nothing. */
  private Outcome sequenceAppend(ClientConnection connection, AppendView append) {
    String refusal = quotas.chargeAppend(connection, append);
    if (refusal != null) {
      return refuseAppend(connection, append, ErrorCode.QUOTA_EXCEEDED, refusal);
    }
    sequencer.addAppend(connection, append);
    return Outcome.FINISHED;
  }

  /**
   * A conditional write of a checkpoint is a compaction's copy of its predecessor. If it was in
   * flight across a gap without request ids, it would make an outdated value look current.
   */
  private boolean mayCopyOutdatedCheckpoint(AppendView append) {
    return append.isConditional()
        && append.getPreviousRequestId() != Request.NO_REQUEST_ID
        && refuser.isRegisterWrite(append)
        && bounds.getResumeOffset() > bounds.getFirstOffset()
        && sequencer.getEntries().findOffset(append, append.getPreviousRequestId())
            == UncommittedEntries.NOT_FOUND;
  }

  /**
   * Uncommitted groups are checked before {@code highestId} is looked up, and the client's other
   * appends wait during that lookup, so it misses no id above the limit.
   */
  private Outcome admitConditionalGroup(
      ClientConnection connection, AppendView group, OptionalLong highestId) {
    long maxPriorId = group.getMaxPriorRequestId();
    AppendSequencer.GroupEnd uncommitted = sequencer.findHighestGroup(group.getClientId());
    if (uncommitted != null && uncommitted.requestId() > maxPriorId) {
      sequencer.addRetry(
          connection, group, uncommitted.offset(), createConditionRefusal(connection, group));
    } else if (highestId.isEmpty()
        && !log.hasNoRequestAbove(group.copyClientIdBytes(), maxPriorId)) {
      return Outcome.NEEDS_HIGHEST_ID;
    } else if (highestId.orElse(maxPriorId) > maxPriorId) {
      connection.sendResponse(createConditionRefusal(connection, group));
    } else {
      return sequenceAppend(connection, group);
    }
    return Outcome.FINISHED;
  }

  private static Response createConditionRefusal(ClientConnection connection, AppendView group) {
    return createRefusal(
        connection,
        group,
        ErrorCode.PREDECESSOR_MISSING,
        "the log has an id above maxPriorRequestId=" + group.getMaxPriorRequestId());
  }

  private Outcome answerFromLookup(
      ClientConnection connection, AppendView append, @Nullable AppendLookup lookup) {
    if (lookup instanceof AppendLookup.Expired) {
      return refuseAppend(
          connection,
          append,
          ErrorCode.REQUEST_EXPIRED,
          "the id was used by an entry that is no longer in the log");
    }
    if (lookup instanceof AppendLookup.Undecidable) {
      return refuseAppend(
          connection,
          append,
          ErrorCode.REQUEST_UNDECIDABLE,
          "a trimmed or lost entry whose id is unknown may have used the id");
    }
    if (!(lookup instanceof AppendLookup.Found original)) {
      return Outcome.NEEDS_OWN_LOOKUP;
    }
    if (!original.isSameEntry()) {
      connection.sendResponse(createReuseRefusal(connection, append, original.offset()));
      return Outcome.FINISHED;
    }
    connection.sendAcknowledgement(
        append.getCorrelationId(), append.getRequestId(), original.offset());
    return Outcome.FINISHED;
  }

  private static Response createReuseRefusal(
      ClientConnection connection, AppendView append, long originalOffset) {
    String conflict =
        append.getEntryCount() > 1
            ? " has a request id of this group, which is not stored there as a whole"
            : " has this request id with another payload";
    return createRefusal(
        connection, append, ErrorCode.REQUEST_ID_REUSED, "offset=" + originalOffset + conflict);
  }

  private static Response createRefusal(
      ClientConnection connection, AppendView append, ErrorCode code, String cause) {
    return new Response.Refused(
        AppendRefusals.deferRefusal(connection, append, Stage.ADMISSION),
        code,
        formatRefusal(append, cause),
        null);
  }

  private Outcome refuseAppend(
      ClientConnection connection, AppendView append, ErrorCode code, String cause) {
    refuser.refuseAppend(connection, append, Stage.ADMISSION, code, formatRefusal(append, cause));
    return Outcome.FINISHED;
  }

  private static String formatRefusal(AppendView append, String cause) {
    return "clientId="
        + append.getClientId()
        + " requestId="
        + append.getRequestId()
        + ": "
        + cause;
  }
}
