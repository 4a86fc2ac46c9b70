package io.chainlog.client.queue;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.TopicLayout;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the layout of one topic, without which its events cannot be assigned to logs. */
final class TopicResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicResolver.class);

  private final ChainlogClient client;
  private final Runnable changeSignal;
  private final String topic;
  private final RetryTimer retryTimer = new RetryTimer();
  private @Nullable CompletableFuture<TopicLayout> query;
  private @Nullable TopicLayout layout;

  TopicResolver(ChainlogClient client, Runnable changeSignal, String topic) {
    this.client = client;
    this.changeSignal = changeSignal;
    this.topic = topic;
  }

  @Nullable TopicLayout getLayout() {
    return layout;
  }

  /** Starts or completes a query, and returns the nanoseconds until a retry is due. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next call handles both outcomes.
  long advanceState() {
    if (query != null && query.isDone()) {
      try {
        layout = query.join();
        return Long.MAX_VALUE;
      } catch (CompletionException e) {
        query = null;
        // The client has already waited for its request timeout, and the network may be back.
        if (e.getCause() instanceof ChainlogException cause && cause.getErrorCode().isRetryable()) {
          retryTimer.resetBackoff();
        }
        LOGGER.warn(
            "cannot resolve topic={}: {}; retrying in {} ms",
            topic,
            e.getMessage(),
            retryTimer.startBackoff());
      }
    }
    long delayNanos = retryTimer.getRemainingNanos();
    if (delayNanos > 0) {
      return delayNanos;
    }
    if (query == null) {
      query = client.getTopicLayout(topic);
      query.whenComplete((result, failure) -> changeSignal.run());
    }
    return Long.MAX_VALUE;
  }
}
