package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.LogEntry;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.Header;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Converts entries to uncompressed Kafka record batches. It writes the records itself, because
 * Kafka's builder passes each byte of their fields through two streams.
 */
final class RecordEncoder {
  /** More than the length fields and deltas of one record. */
  private static final int RECORD_OVERHEAD_BYTES = 20;

  /**
   * A consumer verifies a whole batch before it parses it, so a batch should fit into its cache.
   */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** Its value is {@code CLIENT_ID/REQUEST_ID}. It follows the entry's own headers. */
  private static final String REQUEST_HEADER = "chainlog-request";

  private static final RecordHeader[] NO_HEADERS = {};

  private RecordEncoder() {}

  /** Encodes the first entry, and the following ones until {@code maxBytes} is reached. */
  static MemoryRecords encodeRecords(
      List<LogEntry> entries, int leaderEpoch, int maxBytes, boolean addsRequestIds) {
    // An entry's stored form is larger than its record, so the buffer rarely has to grow.
    long expectedBytes = 0;
    for (LogEntry entry : entries) {
      expectedBytes += entry.getEncodedLength();
    }
    var output =
        new ByteBufferOutputStream(
            Math.clamp(expectedBytes, 0, Math.max(0, maxBytes))
                + DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    int index = 0;
    while (index < entries.size()
        && (index == 0 || fitsLimit(output, entries.get(index), maxBytes))) {
      var batch = new BatchWriter(output, entries.get(index));
      do {
        batch.writeRecord(entries.get(index++), addsRequestIds);
      } while (index < entries.size()
          && batch.acceptsEntry(entries.get(index))
          && fitsLimit(output, entries.get(index), maxBytes));
      batch.writeHeader(leaderEpoch);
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

  private static RecordHeader[] convertHeaders(
      LogEntry entry, List<Header> stored, boolean addsRequestId) {
    if (stored.isEmpty() && !addsRequestId) {
      return NO_HEADERS;
    }
    var headers = new RecordHeader[stored.size() + (addsRequestId ? 1 : 0)];
    int index = 0;
    for (Header header : stored) {
      headers[index++] = new RecordHeader(header.name(), header.value());
    }
    if (addsRequestId) {
      String request = entry.getClientId() + "/" + entry.getRequestId();
      headers[index] = new RecordHeader(REQUEST_HEADER, request.getBytes(UTF_8));
    }
    return headers;
  }

  private static void writeField(ByteBuffer buffer, byte @Nullable [] field) {
    ByteUtils.writeVarint(field == null ? -1 : field.length, buffer);
    if (field != null) {
      buffer.put(field);
    }
  }

  /** One batch at the end of the output. */
  private static final class BatchWriter {
    private final ByteBufferOutputStream output;
    private final int startIndex;
    private final long baseOffset;
    private final TimestampType timestampType;
    private final long baseTimestampMs;
    private long maxTimestampMs;
    private int lastOffsetDelta;
    private int recordCount;

    BatchWriter(ByteBufferOutputStream output, LogEntry first) {
      this.output = output;
      startIndex = output.position();
      baseOffset = first.getOffset();
      timestampType = getTimestampType(first);
      baseTimestampMs = getRecordTimestampMs(first);
      maxTimestampMs = baseTimestampMs;
      output.position(startIndex + DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    }

    /** The records of a batch with append times have one time, and offset deltas have 31 bits. */
    boolean acceptsEntry(LogEntry entry) {
      return output.position() - startIndex < MAX_BATCH_BYTES
          && entry.getOffset() - baseOffset <= Integer.MAX_VALUE
          && getTimestampType(entry) == timestampType
          && (timestampType == TimestampType.CREATE_TIME
              || entry.getTimestampMs() == baseTimestampMs);
    }

    void writeRecord(LogEntry entry, boolean addsRequestId) {
      EntryExtension extension = entry.getExtension();
      RecordHeader[] headers = convertHeaders(entry, extension.headers(), addsRequestId);
      byte[] key = extension.key();
      int valueBytes = extension.hasNullValue() ? -1 : entry.getPayloadLength();
      long timestampMs = getRecordTimestampMs(entry);
      maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
      lastOffsetDelta = (int) (entry.getOffset() - baseOffset);
      recordCount++;
      int bodyBytes =
          DefaultRecord.sizeOfBodyInBytes(
              lastOffsetDelta,
              timestampMs - baseTimestampMs,
              key == null ? -1 : key.length,
              valueBytes,
              headers);
      output.ensureRemaining(ByteUtils.sizeOfVarint(bodyBytes) + bodyBytes);
      ByteBuffer buffer = output.buffer();
      ByteUtils.writeVarint(bodyBytes, buffer);
      // The attributes are unused.
      buffer.put((byte) 0);
      ByteUtils.writeVarlong(timestampMs - baseTimestampMs, buffer);
      ByteUtils.writeVarint(lastOffsetDelta, buffer);
      writeField(buffer, key);
      ByteUtils.writeVarint(valueBytes, buffer);
      if (valueBytes > 0) {
        buffer.put(entry.getPayloadBuffer());
      }
      ByteUtils.writeVarint(headers.length, buffer);
      for (RecordHeader header : headers) {
        writeField(buffer, header.key().getBytes(UTF_8));
        writeField(buffer, header.value());
      }
    }

    void writeHeader(int leaderEpoch) {
      DefaultRecordBatch.writeHeader(
          output.buffer().duplicate().position(startIndex),
          baseOffset,
          lastOffsetDelta,
          output.position() - startIndex,
          DefaultRecordBatch.MAGIC_VALUE_V2,
          CompressionType.NONE,
          timestampType,
          baseTimestampMs,
          maxTimestampMs,
          DefaultRecordBatch.NO_PRODUCER_ID,
          DefaultRecordBatch.NO_PRODUCER_EPOCH,
          DefaultRecordBatch.NO_SEQUENCE,
          /* isTransactional= */ false,
          /* isControlBatch= */ false,
          /* isDeleteHorizonSet= */ false,
          leaderEpoch,
          recordCount);
    }
  }
}
