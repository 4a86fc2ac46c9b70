package io.chainlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds and takes apart the batches of tests. */
public final class TestBatches {
  public record Entry(String clientId, long requestId, int payloadBytes) {
    byte[] getClientIdBytes() {
      return clientId.getBytes(UTF_8);
    }
  }

  private TestBatches() {}

  /** Returns a batch whose timestamp is ten times its first offset. */
  public static RecordBatch createBatch(long epoch, long firstOffset, List<Entry> entries) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(new byte[RecordBatch.HEADER_BYTES]);
    for (Entry entry : entries) {
      var payload = new byte[entry.payloadBytes];
      Arrays.fill(payload, (byte) (entry.requestId | 1));
      bytes.writeBytes(EntryFormat.encodeEntry(entry.getClientIdBytes(), entry.requestId, payload));
    }
    return RecordBatch.sealBatch(
        bytes.toByteArray(), entries.size(), epoch, firstOffset, 10 * firstOffset);
  }

  /** Returns a batch of one entry of client "c", whose request id is twice its offset. */
  public static RecordBatch createBatch(long epoch, long offset) {
    return createBatch(epoch, offset, List.of(new Entry("c", 2 * offset, 100)));
  }

  static List<Entry> listEntries(RecordBatch batch) {
    var entries = new ArrayList<Entry>();
    byte[] bytes = batch.getBytes();
    for (long offset = batch.getFirstOffset(); offset < batch.getEndOffset(); offset++) {
      int index = batch.findEntryIndex(offset);
      entries.add(
          new Entry(
              EntryFormat.getClientId(bytes, index),
              EntryFormat.getRequestId(bytes, index),
              EntryFormat.getPayloadLength(bytes, index)));
    }
    return entries;
  }
}
