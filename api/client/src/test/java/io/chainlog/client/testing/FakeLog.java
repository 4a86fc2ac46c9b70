package io.chainlog.client.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import java.io.ByteArrayOutputStream;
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

  Response.OffsetRange describeRange(int correlationId) {
    List<LogGap> gaps =
        lostOffset < 0
            ? List.of()
            : List.of(new LogGap(lostOffset, lostOffset + 1, LogGap.Kind.ENTRIES));
    return lostOffset < startOffset
        ? new Response.OffsetRange(correlationId, startOffset, commitOffset, List.of(), gaps)
        : new Response.OffsetRange(correlationId, startOffset, commitOffset, gaps, List.of());
  }

  /** Returns a row of the client index for each entry, with only the client id filled in. */
  byte[] encodeClientRows() {
    var rows = new ByteArrayOutputStream();
    for (byte[] entry : entries.subList(0, commitOffset)) {
      byte[] clientId = EntryFormat.getClientId(entry, 0).getBytes(UTF_8);
      int keyLength = Integer.BYTES + 3 + clientId.length + Long.BYTES;
      rows.writeBytes(
          ByteBuffer.allocate(2 * Character.BYTES + keyLength)
              .putChar((char) keyLength)
              .putInt(0)
              .put((byte) 0)
              .put((byte) clientId.length)
              .put(clientId)
              .array());
    }
    return rows.toByteArray();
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
