package io.chainlog.simulator.invariant;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.storage.LogStore;
import java.util.HashMap;
import java.util.Map;

/** P1: an acknowledged append holds the acknowledged offset forever. */
final class AcknowledgedEntryPersists extends Invariant {
  private final Map<Integer, Long> highestAcknowledgedOffsets = new HashMap<>();

  AcknowledgedEntryPersists() {
    super("P1");
  }

  @Override
  void checkResponse(Object node, SentRequest sent, Response response) {
    if (sent.request() instanceof Request.Append append
        && response instanceof Response.Acknowledged acknowledged) {
      var key = RequestKey.parseKey(append.entry(), 0);
      CommittedEntry entry = sent.log().findEntry(key);
      requireThat(
          entry != null
              && entry.offset() == acknowledged.offset()
              && acknowledged.requestId() == key.requestId()
              && entry.hasSameBytes(append.entry()),
          "%s sent %s for %s, whose committed entry is %s",
          node,
          acknowledged,
          key,
          entry);
      highestAcknowledgedOffsets.merge(append.logId(), acknowledged.offset(), Math::max);
    } else if (sent.request() instanceof Request.AppendGroup group
        && response instanceof Response.Acknowledged acknowledged) {
      long offset = acknowledged.offset();
      for (int index : EntryGroups.streamEntryIndexes(group.entries()).toArray()) {
        CommittedEntry entry = sent.log().findEntry(RequestKey.parseKey(group.entries(), index));
        requireThat(
            entry != null
                && entry.offset() == offset
                && EntryFormat.isSameEntry(
                    entry.batch().getBytes(), entry.entryIndex(), group.entries(), index),
            "%s sent %s for a group whose entry for offset=%d is committed as %s",
            node,
            acknowledged,
            offset,
            entry);
        highestAcknowledgedOffsets.merge(group.logId(), offset++, Math::max);
      }
    }
  }

  @Override
  void checkReplicaCommit(
      ObservedNode node, LogStore replica, ReferenceLog log, CommittedEntry entry) {
    long epoch = replica.getEpochHistory().getEpochAt(entry.offset());
    requireThat(
        log.isInHistory(entry, replica.getEpochHistory())
            || entry.offset() > highestAcknowledgedOffsets.getOrDefault(entry.logId(), -1L),
        "%s replaced the acknowledged %s with an entry of epoch=%d",
        node,
        entry,
        epoch);
  }
}
