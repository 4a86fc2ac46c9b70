package io.chainlog.client.queue;

import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.NewEntry;
import java.util.random.RandomGenerator;

/**
 * The request ids and the producer id of the events that one open queue stores. Both are random and
 * do not depend on the directory, which may be a restored copy, or on a clock. Not thread-safe.
 */
final class RequestIdBlock {
  /** Above the microsecond timestamps that release 1.0.0 used. */
  private static final long MIN_FIRST_ID = 1L << 61;

  private final long producerId;
  private long nextRequestId;

  RequestIdBlock(RandomGenerator random) {
    producerId = AutomaticRequestIds.chooseProducerId(random);
    nextRequestId = MIN_FIRST_ID + random.nextLong(MIN_FIRST_ID);
  }

  NewEntry assignRequestId(NewEntry entry) {
    return entry.withRequestId(nextRequestId++).withProducerId(producerId);
  }

  /**
   * Returns {@code entry} with the id that it uses if another entry has its present one. The result
   * depends only on the stored record: after a restart the event meets the same refusal, takes the
   * same id and is deduplicated. This function is therefore part of the queue's format.
   */
  static NewEntry assignAlternateId(NewEntry entry) {
    long stride = entry.extension().producerId() | (1L << 40) | 1;
    return entry.withRequestId(MIN_FIRST_ID | ((entry.requestId() + stride) & (MIN_FIRST_ID - 1)));
  }
}
