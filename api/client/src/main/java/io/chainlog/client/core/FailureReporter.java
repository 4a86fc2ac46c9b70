package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reports the failures of one client's streams, and keeps its list of {@link StreamFailure}s. */
final class FailureReporter {
  private final CoreContext context;
  private StreamFailure lastFailure = StreamFailure.createSentinel();
  private volatile StreamFailure lastDeliveredFailure = lastFailure;

  FailureReporter(CoreContext context) {
    this.context = context;
  }

  /** Safe on any thread. */
  StreamFailure getLastSeenFailure(boolean isOnClientThread) {
    return lastDeliveredFailure.skipSeenFailures(isOnClientThread);
  }

  /**
   * Ends the appends to {@code log} that have not reached their stream with {@code
   * successorFailure}, and later reports {@code result} to the callback of {@code append}.
   */
  void reportFailure(
      String clientId,
      LogName log,
      ChainlogException successorFailure,
      PendingAppend append,
      AppendResult result) {
    scheduleDelivery(
        lastFailure.addFailure(clientId, log, successorFailure, append.callback, null),
        append.future,
        () -> context.runCallback(append.callback, result));
  }

  /** Like {@link #reportFailure}, for the latest candidate of {@code topicFailure}. */
  void reportCandidate(
      TopicFailure topicFailure,
      AppendSubmission append,
      ChainlogException cause,
      Runnable callback) {
    scheduleDelivery(
        lastFailure.addFailure(
            append.clientId(), append.destination(), cause, append.callback(), topicFailure),
        append.future(),
        callback);
  }

  private void scheduleDelivery(
      StreamFailure failure, @Nullable Future<?> future, Runnable callback) {
    lastFailure = failure;
    context.scheduler.schedule(
        0,
        () -> {
          failure.deliverFailure(future, callback);
          lastDeliveredFailure = getLastSeenFailure(false);
        });
  }
}
