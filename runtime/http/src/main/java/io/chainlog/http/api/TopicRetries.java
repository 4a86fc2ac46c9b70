package io.chainlog.http.api;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The native client reports UNKNOWN_TOPIC once for a topic that was created again since it cached
 * the routes. An HTTP caller does not share that cache, so the operation is repeated.
 */
final class TopicRetries {
  private TopicRetries() {}

  static <T> CompletableFuture<T> runQuery(Supplier<CompletableFuture<T>> query) {
    return query
        .get()
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.UNKNOWN_TOPIC
                    ? query.get()
                    : CompletableFuture.failedFuture(failure));
  }

  static CompletableFuture<List<AppendResult>> runAppends(
      Supplier<CompletableFuture<List<AppendResult>>> appends) {
    return appends
        .get()
        .thenCompose(
            results ->
                results.stream().anyMatch(TopicRetries::isOfDeletedTopic)
                    ? appends.get().thenApply(repeated -> mergeResults(results, repeated))
                    : CompletableFuture.completedFuture(results));
  }

  private static List<AppendResult> mergeResults(
      List<AppendResult> first, List<AppendResult> second) {
    return IntStream.range(0, first.size())
        .mapToObj(index -> selectResult(first.get(index), second.get(index)))
        .toList();
  }

  /** A failure of the second attempt does not undo what the first stored, or may have stored. */
  private static AppendResult selectResult(AppendResult first, AppendResult second) {
    return second.isAcknowledged() || isAbsentFromCurrentTopic(first) ? second : first;
  }

  private static boolean isOfDeletedTopic(AppendResult result) {
    return result.errorCode() == ErrorCode.UNKNOWN_TOPIC;
  }

  private static boolean isAbsentFromCurrentTopic(AppendResult result) {
    return result.status() == AppendResult.Status.REFUSED || isOfDeletedTopic(result);
  }
}
