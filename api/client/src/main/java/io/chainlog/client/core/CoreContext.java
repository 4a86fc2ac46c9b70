package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all state machines of one thread share. */
final class CoreContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoreContext.class);

  final ClientOptions options;
  final Scheduler scheduler;
  final Connector connector;
  final RandomGenerator random;
  final OperationScheduler operations;
  final SubscriptionBudget subscriptionBudget;

  /** Shared by all threads of a runtime; 0 until the first handshake. */
  final AtomicLong clusterId;

  /** Shared by all threads of a runtime: the highest value that any handshake has shown. */
  final AtomicLong topicGeneration;

  final AtomicLong resendCount;

  /** Of all nodes together: the properties of the client's own link. */
  final RoundTripEstimator roundTrips = new RoundTripEstimator();

  final DownloadGaps downloadGaps = new DownloadGaps();

  /** The site that each address named in its last handshake. */
  final Map<String, String> sitesByAddress = new HashMap<>();

  /** Whether any node has accepted a connection, which proves the client's TLS settings. */
  boolean hasReachedCluster;

  boolean isClosed;

  CoreContext(
      CoreEnvironment environment,
      ClientOptions options,
      AtomicLong clusterId,
      AtomicLong topicGeneration,
      AtomicLong resendCount) {
    this.resendCount = resendCount;
    this.options = options;
    this.clusterId = clusterId;
    this.topicGeneration = topicGeneration;
    scheduler = environment.scheduler();
    connector = environment.connector();
    random = environment.random();
    operations = new OperationScheduler(scheduler);
    subscriptionBudget = new SubscriptionBudget(options);
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Returns a random delay between half and all of {@code baseNanos * 2^failureCount}, capped. */
  long computeBackoffNanos(long baseNanos, int failureCount, long maxNanos) {
    long limitNanos = Math.min(maxNanos, baseNanos << Math.min(failureCount, 20));
    return limitNanos / 2 + random.nextLong(limitNanos / 2 + 1);
  }

  /** Whatever an application throws must not stop the other clients of this thread. */
  <T> void runCallback(Consumer<T> callback, T value) {
    try {
      callback.accept(value);
    } catch (Throwable e) {
      LOGGER.error("callback failed for value={}", value, e);
    }
  }

  /** Defers a callback, so that one that submits new work cannot re-enter the failing code. */
  <T> void runCallbackLater(Consumer<T> callback, T value) {
    scheduler.schedule(0, () -> runCallback(callback, value));
  }

  static ChainlogException createTimeout(
      long timeoutNanos, String awaited, @Nullable ChainlogException lastFailure) {
    String message =
        "timed out after %d ms waiting for %s".formatted(timeoutNanos / 1_000_000, awaited);
    return lastFailure == null
        ? new ChainlogException(ErrorCode.UNAVAILABLE, message)
        : new ChainlogException(
            lastFailure.getErrorCode(), message + "; last failure: " + lastFailure.getMessage());
  }
}
