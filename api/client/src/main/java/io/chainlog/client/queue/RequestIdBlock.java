package io.chainlog.client.queue;

import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.ErrorCode;
import java.util.random.RandomGenerator;

/**
 * The request ids and the producer id of the events that one open queue stores. Thread-safe.
 *
 * <p>A rebuilt log refuses each unknown id below its client's highest, so a block starts above the
 * directory's earlier blocks, and above the clock, which orders it after those of a replaced
 * directory. Safety depends on neither: the start and the producer id are random, so a collision is
 * rare and detected.
 */
final class RequestIdBlock {
  /** Releases 1.1.0 and 1.2.0 chose random ids from here up to {@link #MIN_FIRST_ID}. */
  private static final long MIN_FORMER_ID = 1L << 61;

  private static final long MIN_FIRST_ID = 1L << 62;
  private static final long IDS_PER_MILLISECOND = 1L << 18;
  private static final long MAX_CLOCK_MS = 1L << 42;
  private static final long MAX_RANDOM_GAP = 1L << 36;
  private static final long RESERVED_ID_COUNT = 1L << 36;
  private static final long MAX_FIRST_ID = Long.MAX_VALUE - (1L << 48);

  private final QueueDirectory directory;
  private final long producerId;
  private long nextRequestId;

  RequestIdBlock(QueueDirectory directory, long nowMs, RandomGenerator random) {
    this.directory = directory;
    producerId = AutomaticRequestIds.chooseProducerId(random);
    long clockId = MIN_FIRST_ID + Math.max(0, Math.min(nowMs, MAX_CLOCK_MS)) * IDS_PER_MILLISECOND;
    long reservedId = Math.min(directory.getReservedRequestId(), MAX_FIRST_ID);
    startBlock(Math.max(clockId, reservedId) + random.nextLong(MAX_RANDOM_GAP));
  }

  synchronized NewEntry assignRequestId(NewEntry entry) {
    return entry.withRequestId(nextRequestId++).withProducerId(producerId);
  }

  /** Keeps later events above an alternate id, and above the next alternate ids of its block. */
  synchronized void recordUsedId(long requestId) {
    if (requestId >= nextRequestId && requestId <= MAX_FIRST_ID) {
      startBlock(requestId + RESERVED_ID_COUNT);
    }
  }

  /**
   * Returns {@code entry} with the id that it uses after a refusal of its present one with {@code
   * code}. The result depends only on the stored record: after a restart the event meets the same
   * refusal, takes the same id and is deduplicated. This function is therefore part of the queue's
   * format. Successive ids grow by an eighth, so they soon exceed the client's highest.
   */
  static NewEntry assignAlternateId(NewEntry entry, ErrorCode code) {
    long requestId = entry.requestId();
    long stride = entry.extension().producerId() | (1L << 40) | 1;
    if (requestId < MIN_FIRST_ID && code == ErrorCode.REQUEST_ID_REUSED) {
      return entry.withRequestId(MIN_FORMER_ID | ((requestId + stride) & (MIN_FORMER_ID - 1)));
    }
    long distance =
        requestId < MIN_FIRST_ID ? requestId & ((1L << 56) - 1) : requestId - MIN_FIRST_ID;
    distance += distance / 8 + (stride & ((1L << 41) - 1));
    return entry.withRequestId(MIN_FIRST_ID | (distance & (MIN_FIRST_ID - 1)));
  }

  private void startBlock(long firstId) {
    nextRequestId = firstId;
    directory.reserveRequestIds(firstId + RESERVED_ID_COUNT);
  }
}
