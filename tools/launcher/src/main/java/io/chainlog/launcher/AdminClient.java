package io.chainlog.launcher;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.protocol.ErrorCode;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends admin requests through any node, and retries them while no controller leads or if the
 * response is lost. That is safe, because each change has a request id.
 */
public final class AdminClient {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** A timeout of zero means one attempt, which still needs time to arrive. */
  private static final long SINGLE_ATTEMPT_DEADLINE_MS = 2000;

  private final ChainlogClient client;
  private final Duration timeout;

  /** The caller keeps ownership of {@code client}. */
  public AdminClient(ChainlogClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  public ClusterStatus fetchStatus() {
    return sendRequest(new AdminRequest.GetStatus(0), AdminResponse.Status.class).status();
  }

  /**
   * Returns the answer to {@code request}. A change is applied at most once, and neither after the
   * timeout nor after a later change of its subject.
   *
   * @throws AdminRequestException if the answer is a failure
   * @throws ChainlogException if no node answers, or the credential is refused
   */
  public <T extends AdminResponse> T sendRequest(AdminRequest request, Class<T> responseType) {
    return responseType == AdminResponse.Result.class
        ? responseType.cast(sendChange(request, fetchRevision()))
        : sendJson(AdminJson.encodeJson(request), responseType);
  }

  public AdminResponse.Revision fetchRevision() {
    return sendRequest(new AdminRequest.GetRevision(), AdminResponse.Revision.class);
  }

  /** Sends a change that fails if an operator has changed its subject after {@code base}. */
  public AdminResponse.Result sendChange(AdminRequest request, AdminResponse.Revision base) {
    return sendChange(request, createCondition(base));
  }

  public AdminResponse.Result sendChange(AdminRequest request, AdminCondition condition) {
    return sendJson(AdminJson.encodeRequest(request, condition), AdminResponse.Result.class);
  }

  /** Returns a condition with a new request id, and a deadline at this client's timeout. */
  public AdminCondition createCondition(AdminResponse.Revision base) {
    return new AdminCondition(
        new SecureRandom().nextLong(1, 1L << 53),
        base.revision(),
        base.timeMs() + (timeout.isZero() ? SINGLE_ATTEMPT_DEADLINE_MS : timeout.toMillis()));
  }

  private <T extends AdminResponse> T sendJson(String json, Class<T> responseType) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    CompletableFuture<String> answer = client.sendAdminRequest(json);
    while (true) {
      AdminResponse response = awaitResponse(answer, deadlineNs);
      if (response instanceof AdminResponse.Failure failure) {
        if (failure.code() != AdminResponse.Code.UNAVAILABLE
            || System.nanoTime() - deadlineNs > 0) {
          throw new AdminRequestException(failure.code(), explainRefusal(failure.message()));
        }
      } else if (response != null) {
        return responseType.cast(response);
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      answer = client.resendAdminRequest(json);
    }
  }

  /** Returns null if no node has responded, and {@code deadlineNs} allows another attempt. */
  private static @Nullable AdminResponse awaitResponse(
      CompletableFuture<String> answer, long deadlineNs) {
    try {
      return AdminJson.decodeResponse(ClientFutures.awaitResult(answer));
    } catch (ChainlogException exception) {
      if (exception.getErrorCode() == ErrorCode.INVALID_ARGUMENT) {
        return new AdminResponse.Failure(
            AdminResponse.Code.INVALID_ARGUMENT, exception.getMessage());
      }
      if (exception.getErrorCode() == ErrorCode.UNAVAILABLE && System.nanoTime() - deadlineNs < 0) {
        return null;
      }
      throw exception;
    }
  }

  /**
   * This class encodes only valid requests, so a server that cannot decode one lacks its type or a
   * key.
   */
  private static String explainRefusal(String message) {
    return message.contains("invalid AdminRequest")
        ? "a server of an earlier release does not know this request; upgrade all servers, then run: chainlog cluster finalize-upgrade"
        : message;
  }
}
