package io.chainlog.node.control;

import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.EventLoopScheduler;
import io.chainlog.transport.security.Credential;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.Permissions.Action;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Relays operators' requests to the controller leader, on the background loop. A request is sent
 * again after a redirect, a lost connection or a timeout; its {@link AdminCondition} makes that
 * safe.
 */
public final class AdminRelay {
  private static final int MAX_PENDING_REQUESTS = 64;
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A new controller first copies the Raft log. */
  private static final long REPLACE_CONTROLLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Relay(
      Request.Admin request,
      String credentialId,
      List<String> addresses,
      long attemptTimeoutNanos,
      long deadlineNanos,
      Consumer<Response> responder) {}

  private record Attempt(Relay relay, String address) {}

  private final NodeRuntime runtime;
  private final EventLoopScheduler scheduler;
  private final Map<String, ControllerLink> links = new HashMap<>();
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private long nextAttemptId;
  private int pendingCount;

  public AdminRelay(NodeRuntime runtime) {
    this.runtime = runtime;
    this.scheduler = new EventLoopScheduler(runtime.backgroundLoop(), runtime.coreLoop()::failNode);
  }

  /**
   * Any thread may call this. {@code responder} runs once, on the background loop.
   *
   * @param addresses the controllers, with the presumed leader first
   * @param clusterTimeMs the present cluster time, from which the request's deadline counts
   */
  public void relayRequest(
      Request.Admin request,
      Credential credential,
      List<String> addresses,
      OptionalLong clusterTimeMs,
      Consumer<Response> responder) {
    long deadlineMs =
        clusterTimeMs.isPresent()
            ? clusterTimeMs.getAsLong() + TimeUnit.NANOSECONDS.toMillis(REQUEST_TIMEOUT_NANOS)
            : 0;
    scheduler.execute(() -> admitRequest(request, credential, addresses, deadlineMs, responder));
  }

  private void admitRequest(
      Request.Admin request,
      Credential credential,
      List<String> addresses,
      long deadlineMs,
      Consumer<Response> responder) {
    int id = request.correlationId();
    AdminRequest decoded;
    AdminCondition condition;
    try {
      decoded = AdminJson.decodeRequest(request.json());
      condition = AdminJson.decodeCondition(request.json());
      // A replacement runs until its deadline, which must cover the new controller's copy.
      if (!(decoded instanceof AdminRequest.ReplaceController)) {
        condition = condition.limitDeadline(deadlineMs);
      }
    } catch (MalformedDataException exception) {
      String message = String.valueOf(exception.getMessage());
      responder.accept(new Response.Refused(id, ErrorCode.INVALID_ARGUMENT, message, null));
      return;
    }
    if (!isAllowed(decoded, credential.permissions()) && !isAllowedToGateway(decoded, credential)) {
      String message = "credential does not allow " + decoded.getClass().getSimpleName();
      responder.accept(new Response.Refused(id, ErrorCode.PERMISSION_DENIED, message, null));
    } else if (pendingCount == MAX_PENDING_REQUESTS) {
      String message = MAX_PENDING_REQUESTS + " admin requests are pending";
      responder.accept(new Response.Refused(id, ErrorCode.OVERLOADED, message, null));
    } else {
      pendingCount++;
      long timeoutNanos =
          decoded instanceof AdminRequest.ReplaceController
              ? REPLACE_CONTROLLER_TIMEOUT_NANOS
              : ATTEMPT_TIMEOUT_NANOS;
      long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT_NANOS;
      if (condition.requestId() == 0) {
        condition =
            new AdminCondition(
                ThreadLocalRandom.current().nextLong(1, 1L << 53),
                condition.baseRevision(),
                condition.deadlineMs());
      }
      boolean isQuery =
          decoded instanceof AdminRequest.GetStatus || decoded instanceof AdminRequest.ListTopics;
      var conditional =
          isQuery ? request : new Request.Admin(id, AdminJson.encodeRequest(decoded, condition));
      startAttempt(
          new Relay(
              conditional, credential.id(), addresses, timeoutNanos, deadlineNanos, responder),
          addresses.getFirst());
    }
  }

  /**
   * A gateway counts the nodes in the status to choose a chain length, whatever its topics are. The
   * first consumer group of a cluster needs the topic in which it commits its offsets.
   */
  private static boolean isAllowedToGateway(AdminRequest request, Credential credential) {
    if (request instanceof AdminRequest.GetStatus) {
      return credential.isGateway();
    }
    return credential.isGateway()
        && credential.permissions().allowsAction(Action.APPEND, TopicNames.CHECKPOINTS)
        && (request instanceof AdminRequest.GetRevision
            || (request instanceof AdminRequest.CreateTopic create
                && create.topic().equals(TopicNames.CHECKPOINTS)));
  }

  private static boolean isAllowed(AdminRequest request, Permissions permissions) {
    if (permissions.allowsActionOnAllTopics(Action.ADMIN)) {
      return true;
    }
    return switch (request) {
      case AdminRequest.GetStatus _, AdminRequest.ListTopics _ ->
          permissions.allowsActionOnAllTopics(Action.READ);
      case AdminRequest.CreateTopic create ->
          permissions.allowsAction(Action.ADMIN, create.topic());
      case AdminRequest.GetRevision _, AdminRequest.CancelChange _ ->
          permissions.actions().contains(Action.ADMIN);
      case AdminRequest.DeleteTopic delete ->
          permissions.allowsAction(Action.ADMIN, delete.topic());
      case AdminRequest.SetRetention set -> permissions.allowsAction(Action.ADMIN, set.topic());
      case AdminRequest.ConfigureTopic set -> permissions.allowsAction(Action.ADMIN, set.topic());
      case AdminRequest.DeleteRecords trim -> permissions.allowsAction(Action.ADMIN, trim.topic());
      case AdminRequest.TrimLog trim -> permissions.allowsAction(Action.ADMIN, trim.topic());
      case AdminRequest.ArchiverRequest report ->
          permissions.allowsAction(Action.ARCHIVE, report.topic());
      default -> false;
    };
  }

  private void startAttempt(Relay relay, String address) {
    long attemptId = nextAttemptId++;
    attempts.put(attemptId, new Attempt(relay, address));
    links
        .computeIfAbsent(address, this::createLink)
        .sendMessage(
            new ControlMessage.AdminRequest(
                attemptId, relay.request().json(), relay.credentialId()));
    scheduler.schedule(relay.attemptTimeoutNanos(), () -> retryAttempt(attemptId, ""));
  }

  private ControllerLink createLink(String address) {
    return new ControllerLink(
        runtime.sockets(),
        runtime.instrumentation(),
        runtime.backgroundLoop(),
        address,
        this::handleMessage,
        () ->
            Map.copyOf(attempts)
                .forEach(
                    (attemptId, attempt) -> {
                      if (attempt.address().equals(address)) {
                        retryAttempt(attemptId, "");
                      }
                    }));
  }

  private void handleMessage(ControlMessage message) {
    if (message instanceof ControlMessage.AdminRedirect redirect) {
      retryAttempt(redirect.correlationId(), redirect.leaderAddress());
    } else if (message instanceof ControlMessage.AdminResponse response) {
      Attempt attempt = attempts.remove(response.correlationId());
      if (attempt != null) {
        finishRelay(attempt.relay(), response.json());
      }
    }
  }

  private void retryAttempt(long attemptId, String leaderAddress) {
    Attempt attempt = attempts.remove(attemptId);
    if (attempt == null) {
      return;
    }
    Relay relay = attempt.relay();
    List<String> addresses = relay.addresses();
    if (System.nanoTime() - relay.deadlineNanos() >= 0) {
      String message = "no controller leader answered; controllers=" + addresses;
      finishRelay(
          relay,
          AdminJson.encodeJson(new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, message)));
      return;
    }
    String nextAddress =
        leaderAddress.isEmpty()
            ? addresses.get((addresses.indexOf(attempt.address()) + 1) % addresses.size())
            : leaderAddress;
    scheduler.schedule(RETRY_DELAY_NANOS, () -> startAttempt(relay, nextAddress));
  }

  private void finishRelay(Relay relay, String json) {
    pendingCount--;
    relay.responder().accept(new Response.Admin(relay.request().correlationId(), json));
  }
}
