package io.chainlog.gatewayserver;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.gateway.Link;
import io.chainlog.gateway.LinkListener;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes the admin requests of one loop to a node, each on a connection with the caller's own
 * token. The gateway has no right to administer, so it adds none.
 */
final class AdminForwarder {
  private static final int MAX_PENDING_COUNT = 64;

  /** A node that is stopped or paused must not use up the client's own timeout. */
  private static final long WELCOME_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Longer than a node waits for any request. */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(70);

  private final ClientPort port;
  private final NodeLoop loop;
  private final ChainTable table;
  private int pendingCount;

  AdminForwarder(ClientPort port, NodeLoop loop, ChainTable table) {
    this.port = port;
    this.loop = loop;
    this.table = table;
  }

  void forwardRequest(ClientConnection client, String token, Request.Admin request) {
    if (pendingCount == MAX_PENDING_COUNT) {
      client.sendResponse(
          new Response.Refused(
              request.correlationId(),
              ErrorCode.OVERLOADED,
              MAX_PENDING_COUNT + " admin requests are pending",
              null));
      return;
    }
    pendingCount++;
    var nodes = new ArrayList<>(table.listContactNodes());
    Collections.shuffle(nodes);
    new Forwarding(client, token, request, nodes.stream().limit(MAX_ATTEMPT_COUNT).iterator())
        .tryNextNode();
  }

  private final class Forwarding implements LinkListener {
    private final ClientConnection client;
    private final String token;
    private final Request.Admin request;
    private final Iterator<NodeDescriptor> nodes;
    private @Nullable Link link;
    private @Nullable Future<?> timer;
    private boolean isSent;

    Forwarding(
        ClientConnection client,
        String token,
        Request.Admin request,
        Iterator<NodeDescriptor> nodes) {
      this.client = client;
      this.token = token;
      this.request = request;
      this.nodes = nodes;
    }

    @Override
    public void handleResponse(Response response) {
      if (response instanceof Response.Welcome && link != null) {
        isSent = true;
        link.sendRequest(request);
        link.flush();
        startTimer(RESPONSE_TIMEOUT_NANOS, () -> handleClose("timed out"));
      } else if (response instanceof Response.Admin) {
        finishForwarding(response);
      } else if (response instanceof Response.Refused refusal) {
        // A refusal of the connection does not show that the request was not run.
        if (isSent && refusal.correlationId() != request.correlationId()) {
          handleClose(refusal.message());
        } else {
          finishForwarding(
              new Response.Refused(
                  request.correlationId(), refusal.code(), refusal.message(), null));
        }
      }
    }

    /** Once it is sent, the request may have run, so only the caller can repeat it. */
    @Override
    public void handleClose(String reason) {
      if (!isSent) {
        tryNextNode();
      } else if (link != null) {
        finishForwarding(createFailure("no answer from the relaying node: " + reason));
      }
    }

    void tryNextNode() {
      closeLink();
      if (!nodes.hasNext()) {
        finishForwarding(createFailure("gateway " + port.serverId() + " reaches no node"));
        return;
      }
      link = new SocketLink(port, loop, nodes.next().peerAddress(), token, this);
      startTimer(WELCOME_TIMEOUT_NANOS, this::tryNextNode);
    }

    private void startTimer(long delayNanos, Runnable task) {
      cancelTimer();
      timer = loop.scheduleCancellable(delayNanos, task);
    }

    /** A timer retains the request, which no longer counts as pending once it has finished. */
    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
        timer = null;
      }
    }

    private Response createFailure(String message) {
      return new Response.Admin(
          request.correlationId(),
          AdminJson.encodeJson(new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, message)));
    }

    private void finishForwarding(Response response) {
      closeLink();
      pendingCount--;
      client.sendResponse(response);
    }

    private void closeLink() {
      cancelTimer();
      if (link != null) {
        link.close();
        link = null;
      }
    }
  }
}
