package io.chainlog.controllerserver;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlMessage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/** Passes the admin requests of all connections to the core, and encodes the responses. */
final class AdminDispatcher {
  /** An encoded response or a redirect, which several requests may share. */
  interface Reply {
    ControlMessage createMessage(long correlationId);
  }

  private final CoreDriver driver;
  private final StatusQueue<Reply> statusQueue =
      new StatusQueue<>(request -> callCore(new AdminCall(request)));

  AdminDispatcher(CoreDriver driver) {
    this.driver = driver;
  }

  CompletableFuture<Reply> dispatchCall(AdminCall call) {
    if (!(call.request() instanceof AdminRequest.GetStatus request)) {
      return callCore(call);
    }
    return statusQueue
        .submitRequest(request)
        .orElseGet(
            () ->
                CompletableFuture.completedFuture(
                    encodeReply(
                        new AdminResponse.Failure(
                            AdminResponse.Code.UNAVAILABLE,
                            StatusQueue.MAX_DISTINCT_REQUESTS
                                + " different status requests are pending"))));
  }

  static Reply encodeReply(AdminResponse response) {
    String json = AdminJson.encodeJson(response);
    return correlationId -> new ControlMessage.AdminResponse(correlationId, json);
  }

  /** Encodes on another thread, because the status of a large cluster is a megabyte of JSON. */
  private CompletableFuture<Reply> callCore(AdminCall call) {
    var reply = new CompletableFuture<Reply>();
    driver.handleAdmin(
        call,
        response -> {
          var _ = reply.completeAsync(() -> encodeReply(response), ForkJoinPool.commonPool());
        },
        leader ->
            reply.complete(
                correlationId -> new ControlMessage.AdminRedirect(correlationId, leader)));
    return reply;
  }
}
