package io.chainlog.node.client;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The connection of a client inside a node to that node. Its reads and their batches pass to and
 * from the core by reference, which saves five copies and the socket's limit of unsent bytes. They
 * have no order and no state in the core. All other requests use the socket.
 *
 * <p>Such a client has the node's own credential, so its reads need no authorization.
 */
final class LocalReadConnection implements Connection, ConnectionListener {
  /** One client whose thread is busy takes at most this fraction of the transit pool. */
  private static final int TRANSIT_SHARE_DIVISOR = 4;

  private final ClientBackend core;
  private final MemoryPool transitPool;
  private final MemoryPool transitShare;
  private final Executor clientLoop;
  private final ConnectionListener listener;
  private final Responder responder = new Responder();
  private final Connection socket;

  // Confined to clientLoop.
  private Response.@Nullable Welcome welcome;
  private boolean isClosed;

  LocalReadConnection(
      ClientBackend core,
      MemoryPool transitPool,
      Executor clientLoop,
      ConnectionListener listener,
      Function<ConnectionListener, Connection> socketOpener) {
    this.core = core;
    this.transitPool = transitPool;
    this.clientLoop = clientLoop;
    this.listener = listener;
    transitShare = new MemoryPool(transitPool.getLimitBytes() / TRANSIT_SHARE_DIVISOR);
    socket = socketOpener.apply(this);
  }

  @Override
  public void sendRequest(Request request) {
    if (welcome != null
        && (request instanceof Request.Read || request instanceof Request.GetOffsetRange)) {
      long topicGeneration = welcome.topicGeneration();
      core.getCoreLoop().execute(() -> dispatchRead(request, topicGeneration));
    } else {
      socket.sendRequest(request);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    socket.close();
  }

  @Override
  public void handleConnect() {
    listener.handleConnect();
  }

  @Override
  public void handleResponse(Response response) {
    if (response instanceof Response.Welcome first) {
      welcome = first;
    }
    if (!isClosed) {
      listener.handleResponse(response);
    }
  }

  @Override
  public void handlePartialResponse(int correlationId) {
    listener.handlePartialResponse(correlationId);
  }

  @Override
  public void handleClose(ChainlogException cause) {
    isClosed = true;
    listener.handleClose(cause);
  }

  /** Runs on the core loop. In another generation the log id may belong to another topic. */
  private void dispatchRead(Request request, long topicGeneration) {
    if (topicGeneration == core.getTable().getTopicGeneration()) {
      core.handleRequest(responder, request);
    } else {
      responder.sendResponse(
          new Response.Refused(
              request.correlationId(),
              ErrorCode.UNAVAILABLE,
              "the connection's topicGeneration=%d is outdated".formatted(topicGeneration),
              null));
    }
  }

  private void addTransitBytes(int byteCount) {
    transitPool.addBytes(byteCount);
    transitShare.addBytes(byteCount);
  }

  /** This connection as the core sees it. */
  private final class Responder implements ClientConnection {
    private final DroppedAppends droppedAppends = new DroppedAppends();
    private final AppendLoad appendLoad = new AppendLoad();
    private final DeclaredEpochs declaredEpochs = new DeclaredEpochs();

    @Override
    public void sendResponse(Response response) {
      int byteCount = ClientChannel.countBatchBytes(response);
      addTransitBytes(byteCount);
      try {
        clientLoop.execute(
            () -> {
              addTransitBytes(-byteCount);
              handleResponse(response);
            });
      } catch (RejectedExecutionException _) {
        // The client has stopped.
        addTransitBytes(-byteCount);
      }
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      sendResponse(new Response.Acknowledged(correlationId, requestId, offset));
    }

    @Override
    public boolean isWritable() {
      return transitShare.hasCapacity() && transitPool.hasCapacity();
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      return droppedAppends;
    }

    @Override
    public AppendLoad getAppendLoad() {
      return appendLoad;
    }

    @Override
    public DeclaredEpochs getDeclaredEpochs() {
      return declaredEpochs;
    }
  }
}
