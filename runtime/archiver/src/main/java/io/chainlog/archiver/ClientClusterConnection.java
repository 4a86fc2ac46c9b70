package io.chainlog.archiver;

import io.chainlog.archive.upload.ClusterConnection;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Gives an archiver's thread access to a cluster through the Java client. */
final class ClientClusterConnection implements ClusterConnection {
  /** A subscription retries for ever, and must not occupy a worker while its log is down. */
  private static final long TIMEOUT_SECONDS = 30;

  private final ChainlogClient client;

  ClientClusterConnection(ChainlogClient client) {
    this.client = client;
  }

  @Override
  public CompletableFuture<ReadResult> readEntries(LogName log, long fromOffset, int maxEntries) {
    return client.read(log, fromOffset, maxEntries);
  }

  @Override
  public CompletableFuture<Long> getLatestOffset(LogName log) {
    return client.getLatestOffset(log);
  }

  @Override
  public CompletableFuture<Response.RequestIdPage> listRequestIds(
      LogName log, long endOffset, boolean exact, byte[] resumeKey) {
    return client.listRequestIds(log, endOffset, exact, resumeKey);
  }

  @Override
  public Subscription subscribeToLog(LogName log, long fromOffset, SubscriptionListener listener) {
    return client.subscribe(log, StartPosition.atOffset(fromOffset), listener);
  }

  /** Every request of an archiver is idempotent, so it can be repeated through another node. */
  @Override
  public CompletableFuture<AdminResponse> sendAdminRequest(AdminRequest request) {
    String json = AdminJson.encodeJson(request);
    return client
        .sendAdminRequest(json)
        .thenApply(AdminJson::decodeResponse)
        .thenCompose(
            response ->
                response instanceof AdminResponse.Failure failure
                        && failure.code() == AdminResponse.Code.UNAVAILABLE
                    ? client.resendAdminRequest(json).thenApply(AdminJson::decodeResponse)
                    : CompletableFuture.completedFuture(response));
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future, String operation) {
    try {
      return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException _) {
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE, "waited %d s for %s".formatted(TIMEOUT_SECONDS, operation));
    } catch (InterruptedException e) {
      throw new IllegalStateException("interrupted while waiting for " + operation, e);
    }
  }
}
