package io.chainlog.client;

import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An immutable committed entry. It refers to the batch it arrived in, and keeps that in memory. */
public final class LogEntry {
  private final RecordBatch batch;
  private final int entryIndex;
  private final long offset;

  public LogEntry(RecordBatch batch, int entryIndex, long offset) {
    this.batch = batch;
    this.entryIndex = entryIndex;
    this.offset = offset;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns the head's time of the append, in milliseconds since 1970. */
  public long getTimestampMs() {
    return batch.getTimestampMs();
  }

  /** Returns the time that the producer gave the event, in milliseconds since 1970. */
  public OptionalLong getProducerTimestampMs() {
    long timestampMs = EntryFormat.getProducerTimestampMs(batch.getBytes(), entryIndex);
    return timestampMs == EntryExtension.NO_TIMESTAMP
        ? OptionalLong.empty()
        : OptionalLong.of(timestampMs);
  }

  /** Returns the epoch that the log's chain had at the append. */
  public long getEpoch() {
    return batch.getEpoch();
  }

  /** Returns the batch in which this entry arrived. For the archiver; not a supported API. */
  public RecordBatch getBatch() {
    return batch;
  }

  /** Returns all entries of the batch in which this entry arrived, which has no partial group. */
  public List<LogEntry> listBatchEntries() {
    var entries = new ArrayList<LogEntry>();
    int index = RecordBatch.HEADER_BYTES;
    for (long next = batch.getFirstOffset(); next < batch.getEndOffset(); next++) {
      entries.add(new LogEntry(batch, index, next));
      index += EntryFormat.getEntryLength(batch.getBytes(), index);
    }
    return entries;
  }

  public String getClientId() {
    return EntryFormat.getClientId(batch.getBytes(), entryIndex);
  }

  public long getRequestId() {
    return EntryFormat.getRequestId(batch.getBytes(), entryIndex);
  }

  /** Returns a copy of the key, or null if the entry has none. */
  public byte @Nullable [] getKey() {
    return getExtension().key();
  }

  public List<Header> getHeaders() {
    return getExtension().headers();
  }

  /** Decodes the key, the headers and the other optional fields. */
  public EntryExtension getExtension() {
    return EntryFormat.decodeExtension(batch.getBytes(), entryIndex);
  }

  /** Returns the position of a reader that has processed this entry. */
  public ReadPosition getNextPosition() {
    return new ReadPosition(offset + 1, EntryFingerprints.computeFingerprint(batch, entryIndex));
  }

  public int getPayloadLength() {
    return EntryFormat.getPayloadLength(batch.getBytes(), entryIndex);
  }

  /** Returns a copy of the payload. */
  public byte[] getPayload() {
    int payloadIndex = EntryFormat.getPayloadIndex(batch.getBytes(), entryIndex);
    return Arrays.copyOfRange(batch.getBytes(), payloadIndex, payloadIndex + getPayloadLength());
  }

  /** Returns a view of the payload at position 0, which the caller must not modify. */
  public ByteBuffer getPayloadBuffer() {
    int payloadIndex = EntryFormat.getPayloadIndex(batch.getBytes(), entryIndex);
    return ByteBuffer.wrap(batch.getBytes(), payloadIndex, getPayloadLength()).slice();
  }

  /** Returns the number of stored bytes. */
  public int getEncodedLength() {
    return EntryFormat.getEntryLength(batch.getBytes(), entryIndex);
  }

  /** Returns a copy of the stored bytes; see {@link EntryFormat}. */
  public byte[] copyEncodedEntry() {
    return Arrays.copyOfRange(batch.getBytes(), entryIndex, entryIndex + getEncodedLength());
  }

  @Override
  public String toString() {
    return "entry(offset=%d, clientId=%s, requestId=%d, payloadBytes=%d)"
        .formatted(offset, getClientId(), getRequestId(), getPayloadLength());
  }
}
