package io.chainlog.bench.traffic;

import io.chainlog.bench.workload.Workload;
import io.chainlog.bench.workload.Workload.RequestIdOrder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Derives request ids and payloads from the seed and an entry id, and recognizes them again, so
 * that a reader verifies every byte without the appender's history.
 *
 * <p>The first 8 payload bytes are the intended send time under a pseudorandom mask. The others are
 * a pseudorandom function of the entry id and that time. A payload shorter than 8 bytes has no
 * time.
 */
public final class EntryCodec {
  public static final long NO_TIME = -1;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GAMMA = 0x9e3779b97f4a7c15L;

  /** {@code GAMMA * GAMMA_INVERSE == 1} modulo 2^64. */
  private static final long GAMMA_INVERSE = 0xf1de83e19937733dL;

  private static final int SPARSE_GAP_BITS = 16;

  private final Workload workload;
  private final long seedKey;

  public EntryCodec(Workload workload) {
    this.workload = workload;
    this.seedKey = EntryIds.mixBits(workload.seed() + GAMMA);
  }

  public long getRequestId(long entryId) {
    long sequence = EntryIds.getSequence(entryId);
    int clientIndex = EntryIds.getClientIndex(entryId);
    return switch (getOrder(clientIndex)) {
      case SEQUENTIAL -> sequence;
      case SPARSE -> (sequence << SPARSE_GAP_BITS) | (hashKey(entryId) >>> -SPARSE_GAP_BITS);
      case SHUFFLED -> (sequence * GAMMA + hashKey(clientIndex)) & Long.MAX_VALUE;
    };
  }

  public int getPayloadLength(long entryId) {
    int clientIndex = EntryIds.getClientIndex(entryId);
    if (clientIndex >= EntryIds.FIRST_PRELOAD_CLIENT) {
      return EntryIds.isMarker(entryId) ? 0 : workload.preload().entryBytes();
    }
    int min = workload.payloadBytes().min();
    int lengthCount = workload.payloadBytes().max() - min + 1;
    return lengthCount == 1 ? min : min + Math.floorMod(hashKey(~entryId), lengthCount);
  }

  public byte[] createPayload(long entryId, long intendedNanos) {
    var payload = new byte[getPayloadLength(entryId)];
    long key = hashKey(entryId);
    int position = 0;
    if (payload.length >= Long.BYTES) {
      LONGS.set(payload, 0, intendedNanos ^ key);
      key = EntryIds.mixBits(key + intendedNanos);
      position = Long.BYTES;
    }
    for (; position <= payload.length - Long.BYTES; position += Long.BYTES) {
      LONGS.set(payload, position, computeWord(key, position));
    }
    for (; position < payload.length; position++) {
      payload[position] = (byte) computeWord(key, position);
    }
    return payload;
  }

  /** Returns the entry id, or {@link EntryIds#INVALID} if an id or a payload byte is wrong. */
  public long identifyEntry(int clientIndex, long requestId, byte[] buffer, int index, int length) {
    long sequence =
        switch (getOrder(clientIndex)) {
          case SEQUENTIAL -> requestId;
          case SPARSE -> requestId >>> SPARSE_GAP_BITS;
          case SHUFFLED -> ((requestId - hashKey(clientIndex)) * GAMMA_INVERSE) & Long.MAX_VALUE;
        };
    if (clientIndex < 0 || sequence >>> EntryIds.SEQUENCE_BITS != 0) {
      return EntryIds.INVALID;
    }
    long entryId = EntryIds.createEntryId(clientIndex, sequence);
    return getRequestId(entryId) == requestId
            && getPayloadLength(entryId) == length
            && hasExpectedBytes(entryId, buffer, index, length)
        ? entryId
        : EntryIds.INVALID;
  }

  /** Returns the intended send time in the payload of a valid entry, or {@link #NO_TIME}. */
  public long getIntendedNanos(long entryId, byte[] buffer, int index, int length) {
    return length < Long.BYTES ? NO_TIME : (long) LONGS.get(buffer, index) ^ hashKey(entryId);
  }

  /** Returns the entry in the terms of the client API, for a violation's operations. */
  public String describeEntry(long entryId) {
    if (entryId < 0) {
      return entryId == EntryIds.ABSENT ? "no entry" : "an entry that no client sent";
    }
    return "client_id=%s request_id=%d"
        .formatted(
            EntryIds.formatClientId(EntryIds.getClientIndex(entryId)), getRequestId(entryId));
  }

  private boolean hasExpectedBytes(long entryId, byte[] buffer, int index, int length) {
    long key = hashKey(entryId);
    int position = 0;
    if (length >= Long.BYTES) {
      key = EntryIds.mixBits(key + getIntendedNanos(entryId, buffer, index, length));
      position = Long.BYTES;
    }
    long difference = 0;
    for (; position <= length - Long.BYTES; position += Long.BYTES) {
      difference |= (long) LONGS.get(buffer, index + position) ^ computeWord(key, position);
    }
    for (; position < length; position++) {
      difference |= buffer[index + position] ^ (byte) computeWord(key, position);
    }
    return difference == 0;
  }

  private RequestIdOrder getOrder(int clientIndex) {
    return clientIndex < EntryIds.FIRST_PRELOAD_CLIENT
        ? workload.clients().requestIds()
        : RequestIdOrder.SEQUENTIAL;
  }

  private long hashKey(long value) {
    return EntryIds.mixBits(value ^ seedKey);
  }

  private static long computeWord(long key, int position) {
    return EntryIds.mixBits(key + position * GAMMA);
  }
}
