package io.chainlog.archive.upload;

import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Response;
import java.util.concurrent.CompletableFuture;

/** What an archiver needs of a cluster. A process and the simulator each implement it. */
public interface ClusterConnection {
  CompletableFuture<ReadResult> readEntries(LogName log, long fromOffset, int maxEntries);

  CompletableFuture<Long> getLatestOffset(LogName log);

  CompletableFuture<Response.RequestIdPage> listRequestIds(
      LogName log, long endOffset, boolean exact, byte[] resumeKey);

  Subscription subscribeToLog(LogName log, long fromOffset, SubscriptionListener listener);

  CompletableFuture<AdminResponse> sendAdminRequest(AdminRequest request);

  /**
   * Blocks until {@code future} completes, and returns its value or throws its failure.
   *
   * @param operation describes {@code future} in the message of a timeout
   * @throws ChainlogException with {@code UNAVAILABLE} after a timeout
   */
  <T> T awaitResult(CompletableFuture<T> future, String operation);
}
