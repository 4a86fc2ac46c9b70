package io.chainlog.client.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The entries of one log. Those from {@link #commitOffset} on are lost when the head changes. */
public final class FakeLog {
  /** Batches hold several entries, so that reads begin and end inside one. */
  private static final int BATCH_ENTRIES = 3;

  public final List<byte[]> entries = new ArrayList<>();
  public int startOffset;
  public boolean hasTrimFingerprint = true;

  /** The offset of an entry whose loss was accepted, or -1. */
  public long lostOffset = -1;

  /** The epoch of every batch. */
  public long epoch = 1;

  int commitOffset;
  private final Map<String, Integer> offsetsByRequest = new HashMap<>();

  public List<String> getPayloads() {
    return entries.stream()
        .map(
            entry ->
                new String(
                    entry,
                    EntryFormat.getPayloadIndex(entry, 0),
                    EntryFormat.getPayloadLength(entry, 0),
                    UTF_8))
        .toList();
  }

  public List<Long> getRequestIds() {
    return entries.stream().map(entry -> EntryFormat.getRequestId(entry, 0)).toList();
  }

  int findOffset(String clientId, long requestId) {
    return offsetsByRequest.getOrDefault(requestId + ":" + clientId, -1);
  }

  long findHighestRequestId(String clientId) {
    return entries.subList(0, commitOffset).stream()
        .filter(entry -> EntryFormat.getClientId(entry, 0).equals(clientId))
        .mapToLong(entry -> EntryFormat.getRequestId(entry, 0))
        .max()
        .orElse(-1);
  }

  public int addEntry(byte[] entry) {
    String key = EntryFormat.getRequestId(entry, 0) + ":" + EntryFormat.getClientId(entry, 0);
    offsetsByRequest.put(key, entries.size());
    entries.add(entry);
    return entries.size() - 1;
  }

  public void removeAllEntries() {
    commitOffset = 0;
    truncateUncommitted();
  }

  void truncateUncommitted() {
    entries.subList(commitOffset, entries.size()).clear();
    offsetsByRequest.values().removeIf(offset -> offset >= commitOffset);
  }

  /** A batch's timestamp is 1000 times its first offset. */
  RecordBatch readBatch(long offset) {
    int firstOffset = (int) (offset - offset % BATCH_ENTRIES);
    List<byte[]> members =
        entries.subList(
            firstOffset, (int) Math.min(findReadLimit(offset), firstOffset + BATCH_ENTRIES));
    var bytes =
        ByteBuffer.allocate(
            RecordBatch.HEADER_BYTES + members.stream().mapToInt(entry -> entry.length).sum());
    bytes.position(RecordBatch.HEADER_BYTES);
    members.forEach(bytes::put);
    return RecordBatch.sealBatch(
        bytes.array(), members.size(), epoch, firstOffset, firstOffset * 1000L);
  }

  /** Returns the exclusive end of a read from {@code offset}, which stops before a lost entry. */
  long findReadLimit(long offset) {
    return offset < lostOffset ? lostOffset : commitOffset;
  }
}
