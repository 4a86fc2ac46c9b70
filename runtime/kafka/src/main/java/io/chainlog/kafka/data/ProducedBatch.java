package io.chainlog.kafka.data;

import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Header;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** The one record batch of a partition in a Produce request. Methods throw {@link ApiException}. */
final class ProducedBatch {
  /** About what the header and the client id of an entry add to its record. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final DefaultRecordBatch header;
  private final ByteBuffer records;
  private final boolean keepsTimestamps;

  private ProducedBatch(DefaultRecordBatch header, ByteBuffer records, boolean keepsTimestamps) {
    this.header = header;
    this.records = records;
    this.keepsTimestamps = keepsTimestamps;
  }

  /** Verifies the batch's header and checksum, without decompressing it. */
  static ProducedBatch parseBatch(MemoryRecords input, boolean keepsTimestamps) {
    if (!(input.firstBatch() instanceof DefaultRecordBatch header)
        || header.sizeInBytes() != input.sizeInBytes()) {
      throw Errors.INVALID_RECORD.exception(
          "expected exactly one record batch of format version 2");
    }
    header.ensureValid();
    if (header.isTransactional() || header.isControlBatch()) {
      throw Errors.INVALID_RECORD.exception("chainlog does not support transactions");
    }
    if (header.countOrNull() <= 0
        || (header.hasProducerId() && (header.baseSequence() < 0 || header.producerEpoch() < 0))) {
      throw Errors.INVALID_RECORD.exception(
          "the batch has no records, or a negative sequence or epoch");
    }
    ByteBuffer bytes = input.buffer();
    return new ProducedBatch(
        header,
        bytes.position(bytes.position() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD),
        keepsTimestamps);
  }

  /**
   * Returns about the size of the entries, or {@code maxBytes + 1} if they are larger or invalid.
   */
  static long estimateEntryBytes(MemoryRecords input, int maxBytes) {
    try {
      ProducedBatch batch = parseBatch(input, /* keepsTimestamps= */ false);
      return Decompressor.decompressRecords(batch.header.compressionType(), batch.records, maxBytes)
              .remaining()
          + (long) batch.header.countOrNull() * ENTRY_OVERHEAD_BYTES;
    } catch (IOException | RuntimeException _) {
      // The conversion reports the cause.
      return maxBytes + 1L;
    }
  }

  DefaultRecordBatch getHeader() {
    return header;
  }

  /** Returns whether consumers get the first record with its own timestamp. */
  boolean hasCreateTime() {
    return keepsTimestamps && header.baseTimestamp() != DefaultRecordBatch.NO_TIMESTAMP;
  }

  /**
   * Converts each record to an entry, and returns them concatenated, without request ids.
   *
   * @param keyChecker receives each record's key, and may refuse it
   */
  byte[] convertRecords(byte[] clientId, ProducePolicy.KeyChecker keyChecker, int maxBytes) {
    try {
      ByteBuffer input =
          Decompressor.decompressRecords(header.compressionType(), records, maxBytes);
      long expectedBytes =
          input.remaining()
              + (long) header.countOrNull() * (EntryFormat.HEADER_BYTES + clientId.length);
      var entries = new ByteArrayOutputStream((int) Math.min(expectedBytes, maxBytes));
      for (int index = 0; index < header.countOrNull(); index++) {
        checkHeaderBytes(input);
        byte[] entry =
            convertRecord(
                DefaultRecord.readFrom(input, 0, header.baseTimestamp(), 0, null),
                clientId,
                keyChecker);
        if (entries.size() + entry.length > maxBytes) {
          throw Errors.MESSAGE_TOO_LARGE.exception(
              "the batch's entries exceed maxBytes=" + maxBytes);
        }
        entries.writeBytes(entry);
      }
      if (input.hasRemaining()) {
        throw Errors.INVALID_RECORD.exception("the batch has more records than its header says");
      }
      return entries.toByteArray();
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw Errors.INVALID_RECORD.exception("the batch cannot be decoded: " + e.getMessage());
    }
  }

  /** The codec allocates objects for each header, before the limit of an entry can be checked. */
  private static void checkHeaderBytes(ByteBuffer input) {
    int startIndex = input.position();
    int endIndex = ByteUtils.readVarint(input) + input.position();
    if (endIndex - startIndex > EntryFormat.MAX_EXTENSION_BYTES) {
      // The attributes, the timestamp and the offset precede the key and the value.
      input.get();
      ByteUtils.readVarlong(input);
      ByteUtils.readVarint(input);
      skipField(input);
      skipField(input);
      if (endIndex - input.position() > EntryFormat.MAX_EXTENSION_BYTES) {
        throw Errors.MESSAGE_TOO_LARGE.exception(
            "a record has headerBytes=" + (endIndex - input.position()));
      }
    }
    input.position(startIndex);
  }

  private static void skipField(ByteBuffer input) {
    int byteCount = Math.max(0, ByteUtils.readVarint(input));
    input.position(input.position() + byteCount);
  }

  private byte[] convertRecord(
      DefaultRecord record, byte[] clientId, ProducePolicy.KeyChecker keyChecker) {
    byte[] key = record.hasKey() ? copyBytes(record.key()) : null;
    keyChecker.checkKey(key);
    List<Header> headers =
        record.headers().length == 0
            ? List.of()
            : Stream.of(record.headers())
                .map(header -> new Header(header.key(), header.value()))
                .toList();
    byte[] payload = record.hasValue() ? copyBytes(record.value()) : new byte[0];
    long timestampMs = keepsTimestamps ? record.timestamp() : EntryExtension.NO_TIMESTAMP;
    if (timestampMs < DefaultRecordBatch.NO_TIMESTAMP) {
      throw Errors.INVALID_TIMESTAMP.exception(
          "a record has the negative timestamp=" + timestampMs);
    }
    try {
      return EntryFormat.encodeEntry(
          clientId,
          0,
          payload,
          new EntryExtension(key, headers, !record.hasValue(), 0, timestampMs));
    } catch (IllegalArgumentException e) {
      throw Errors.MESSAGE_TOO_LARGE.exception(e.getMessage());
    }
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    var bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
