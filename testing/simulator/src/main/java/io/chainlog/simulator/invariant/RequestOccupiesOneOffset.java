package io.chainlog.simulator.invariant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ExpiringClientIds;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** P2: a request occupies at most one offset, and deduplication refuses no other request. */
final class RequestOccupiesOneOffset extends Invariant {
  private record GroupKey(int logId, ByteBuffer entries) {}

  private final Set<GroupKey> acknowledgedGroups = new HashSet<>();

  RequestOccupiesOneOffset() {
    super("P2");
  }

  @Override
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {
    CommittedEntry original = log.findEntry(entry.key());
    requireThat(original == null, "%s duplicates %s", entry, original);
  }

  @Override
  void checkResponse(Object node, SentRequest sent, Response response) {
    if (sent.request() instanceof Request.AppendGroup group) {
      checkGroupResponse(node, group, response);
    }
    if (!(sent.request() instanceof Request.Append append
        && response instanceof Response.Refused refused)) {
      return;
    }
    ReferenceLog log = sent.log();
    var key = RequestKey.parseKey(append.entry(), 0);
    CommittedEntry original = log.findEntry(key);
    if (refused.code() == ErrorCode.REQUEST_ID_REUSED) {
      requireThat(
          original != null && !original.hasSameBytes(append.entry()),
          "%s refused %s as reused, but its committed entry is %s",
          node,
          key,
          original);
    } else if (refused.code() == ErrorCode.REQUEST_UNDECIDABLE) {
      requireThat(
          mayBeUndecidable(log, key),
          "%s refused %s as undecidable with original=%s",
          node,
          key,
          original);
    } else if (refused.code() == ErrorCode.REQUEST_EXPIRED) {
      requireThat(
          mayBeExpired(log, key),
          "%s refused %s as expired with trimOffset=%d and original=%s",
          node,
          key,
          log.getTrimOffset(),
          original);
    }
  }

  private void checkGroupResponse(Object node, Request.AppendGroup group, Response response) {
    var key = new GroupKey(group.logId(), ByteBuffer.wrap(group.entries()));
    if (response instanceof Response.Acknowledged) {
      acknowledgedGroups.add(key);
    } else if (response instanceof Response.Refused refused
        && refused.code() == ErrorCode.REQUEST_ID_REUSED) {
      requireThat(
          !acknowledgedGroups.contains(key),
          "%s sent %s for a group that was acknowledged",
          node,
          refused);
    }
  }

  static boolean mayBeExpired(ReferenceLog log, RequestKey key) {
    CommittedEntry original = log.findEntry(key);
    // A trim of hidden entries keeps only their ids.
    return original == null
        ? log.getTrimOffset() > 0 && log.isInHiddenRange(key)
        : log.isRemoved(original);
  }

  /** Without the ids of a lost range, any id up to its client's highest may have been in it. */
  static boolean mayBeUndecidable(ReferenceLog log, RequestKey key) {
    byte[] clientId = key.clientId().getBytes(UTF_8);
    if (ExpiringClientIds.parseExpiryMs(clientId, 0, clientId.length)
        != ExpiringClientIds.NO_EXPIRY) {
      return true; // Only a scenario test uses such ids, and it checks the time.
    }
    if (log.isKnownOnlyFromEarlierIds(key)
        || (log.isInHiddenRange(key) && (log.findEntry(key) == null || mayBeExpired(log, key)))) {
      return true;
    }
    return (log.findEntry(key) == null || mayBeExpired(log, key))
        && !log.getLostRanges().isEmpty()
        && key.requestId() <= log.findHighestRequestId(key.clientId(), log.getCommitOffset());
  }
}
