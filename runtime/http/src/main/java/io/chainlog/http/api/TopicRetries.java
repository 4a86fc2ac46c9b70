package io.chainlog.http.api;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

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
                        && results.stream().allMatch(TopicRetries::isAbsentFromCurrentTopic)
                    ? appends.get()
                    : CompletableFuture.completedFuture(results));
  }

  private static boolean isOfDeletedTopic(AppendResult result) {
    return result.errorCode() == ErrorCode.UNKNOWN_TOPIC;
  }

  /** Otherwise, a refusal of the second attempt could be false. */
  private static boolean isAbsentFromCurrentTopic(AppendResult result) {
    return result.status() == AppendResult.Status.REFUSED || isOfDeletedTopic(result);
  }
}
