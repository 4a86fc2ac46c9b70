package io.chainlog.client.core;

import io.chainlog.client.ClientOptions;

/** Bounds the undelivered entries of all subscriptions of one thread. */
final class SubscriptionBudget {
  private final int maxCreditBytes;
  private final long limitBytes;
  private int subscriptionCount;
  private long bufferedBytes;
  private long listenerNanos;

  SubscriptionBudget(ClientOptions options) {
    maxCreditBytes = options.getSubscriptionCreditBytes();
    limitBytes = options.getTotalSubscriptionBytes() / options.getThreadCount();
  }

  void addSubscriptions(int countChange) {
    subscriptionCount += countChange;
  }

  int getSubscriptionCount() {
    return subscriptionCount;
  }

  void addBufferedBytes(long byteCountChange) {
    bufferedBytes += byteCountChange;
  }

  void addListenerNanos(long durationNanos) {
    listenerNanos += durationNanos;
  }

  /** Returns the total time in listeners, each of which delays all subscriptions of the thread. */
  long getListenerNanos() {
    return listenerNanos;
  }

  /** Divides half of the limit. The rest is for last batches, which may exceed their credit. */
  int computeCreditBytes() {
    return (int)
        Math.max(1, Math.min(maxCreditBytes, limitBytes / 2 / Math.max(1, subscriptionCount)));
  }

  boolean isExceeded() {
    return bufferedBytes > limitBytes;
  }
}
