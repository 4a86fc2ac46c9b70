package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.LogEntry;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.Header;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Converts entries to uncompressed Kafka record batches, one for each run of equal append times and
 * timestamp types.
 */
final class RecordEncoder {
  /** More than the length fields and deltas of one record. */
  private static final int RECORD_OVERHEAD_BYTES = 20;

  /** Its value is {@code CLIENT_ID/REQUEST_ID}. It follows the entry's own headers. */
  private static final String REQUEST_HEADER = "chainlog-request";

  private RecordEncoder() {}

  /** Encodes the first entry, and the following ones until {@code maxBytes} is reached. */
  static MemoryRecords encodeRecords(
      List<LogEntry> entries, int leaderEpoch, int maxBytes, boolean addsRequestIds) {
    long expectedBytes =
        entries.stream().mapToLong(entry -> entry.getPayloadLength() + RECORD_OVERHEAD_BYTES).sum();
    var output =
        new ByteBufferOutputStream(
            Math.clamp(expectedBytes, 0, Math.max(0, maxBytes))
                + DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    int index = 0;
    while (index < entries.size()
        && (index == 0 || fitsLimit(output, entries.get(index), maxBytes))) {
      LogEntry first = entries.get(index);
      try (MemoryRecordsBuilder batch = startBatch(output, first, leaderEpoch)) {
        do {
          appendRecord(batch, entries.get(index++), addsRequestIds);
        } while (index < entries.size()
            && entries.get(index).getTimestampMs() == first.getTimestampMs()
            && getTimestampType(entries.get(index)) == getTimestampType(first)
            && fitsLimit(output, entries.get(index), maxBytes));
      }
    }
    return MemoryRecords.readableRecords(output.buffer().flip());
  }

  static long getRecordTimestampMs(LogEntry entry) {
    return entry.getProducerTimestampMs().orElse(entry.getTimestampMs());
  }

  private static TimestampType getTimestampType(LogEntry entry) {
    return entry.getProducerTimestampMs().isPresent()
        ? TimestampType.CREATE_TIME
        : TimestampType.LOG_APPEND_TIME;
  }

  /**
   * Returns a batch without records, as compaction leaves, which moves a consumer to {@code
   * nextOffset}.
   */
  static MemoryRecords encodeEmptyBatch(long nextOffset, int leaderEpoch) {
    ByteBuffer buffer = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        buffer,
        DefaultRecordBatch.MAGIC_VALUE_V2,
        DefaultRecordBatch.NO_PRODUCER_ID,
        DefaultRecordBatch.NO_PRODUCER_EPOCH,
        DefaultRecordBatch.NO_SEQUENCE,
        nextOffset - 1,
        nextOffset - 1,
        leaderEpoch,
        TimestampType.CREATE_TIME,
        DefaultRecordBatch.NO_TIMESTAMP,
        /* isTransactional= */ false,
        /* isControlRecord= */ false);
    return MemoryRecords.readableRecords(buffer.flip());
  }

  private static boolean fitsLimit(ByteBufferOutputStream output, LogEntry entry, int maxBytes) {
    return output.position() + entry.getPayloadLength() + RECORD_OVERHEAD_BYTES <= maxBytes;
  }

  private static MemoryRecordsBuilder startBatch(
      ByteBufferOutputStream output, LogEntry first, int leaderEpoch) {
    return new MemoryRecordsBuilder(
        output,
        DefaultRecordBatch.MAGIC_VALUE_V2,
        Compression.NONE,
        getTimestampType(first),
        first.getOffset(),
        first.getTimestampMs(),
        DefaultRecordBatch.NO_PRODUCER_ID,
        DefaultRecordBatch.NO_PRODUCER_EPOCH,
        DefaultRecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        leaderEpoch,
        Integer.MAX_VALUE);
  }

  private static void appendRecord(
      MemoryRecordsBuilder batch, LogEntry entry, boolean addsRequestId) {
    EntryExtension extension = entry.getExtension();
    var headers = new RecordHeader[extension.headers().size() + (addsRequestId ? 1 : 0)];
    int index = 0;
    for (Header header : extension.headers()) {
      headers[index++] = new RecordHeader(header.name(), header.value());
    }
    if (addsRequestId) {
      String request = entry.getClientId() + "/" + entry.getRequestId();
      headers[index] = new RecordHeader(REQUEST_HEADER, request.getBytes(UTF_8));
    }
    batch.appendWithOffset(
        entry.getOffset(),
        getRecordTimestampMs(entry),
        extension.key() == null ? null : ByteBuffer.wrap(extension.key()),
        extension.hasNullValue() ? null : entry.getPayloadBuffer(),
        headers);
  }
}
