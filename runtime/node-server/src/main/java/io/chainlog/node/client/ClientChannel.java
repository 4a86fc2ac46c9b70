package io.chainlog.node.client;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.replication.ForwardedStreams;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing side of a client's connection. The methods of {@link ClientConnection} run on the
 * core loop, and all others on the connection's client loop.
 */
final class ClientChannel implements ClientConnection {
  /** With this many unsent bytes, subscriptions pause and no more requests are read. */
  static final long UNSENT_LIMIT_BYTES = 1 << 20;

  private static final int MIN_BUFFER_BYTES = 256;
  private static final int MAX_BUFFER_GROWTH_BYTES = 16 << 10;

  /** The logs to which the credential was found to allow appends. Confined to the core loop. */
  private final BitSet appendableLogIds = new BitSet(0);

  /** One of them, which saves a device with one log two cache misses for each append. */
  private int lastAppendableLogId = -1;

  private final Channel channel;
  private final ClientLoop loop;
  private final ClientSession session;
  private final AppendLoad appendLoad = new AppendLoad();
  private final DeclaredEpochs declaredEpochs = new DeclaredEpochs();
  private final DroppedAppends droppedAppends;
  private final @Nullable ForwardedStreams forwardedStreams;

  /** The bytes of batches that the core has sent and the client loop has not encoded yet. */
  private final AtomicLong transitBytes = new AtomicLong();

  /** The encoded responses since the last flush. */
  private @Nullable ByteBuf output;

  /** Not null only if nothing was passed to the pipeline since it was found idle. */
  private @Nullable Socket idleSocket;

  // The only response since the last flush, while it can go to idleSocket without a buffer.
  private boolean holdsAcknowledgement;
  private int heldCorrelationId;
  private long heldRequestId;
  private long heldOffset;

  private long pacerWindowNanos;

  /** Only a gateway's link has one. */
  private @Nullable AcknowledgementCoalescer coalescer;

  /** Responses with entries, and those behind them, until {@link ReaderOutput} schedules them. */
  private final ArrayDeque<Response> deferredResponses = new ArrayDeque<>(0);

  ClientChannel(Channel channel, ClientLoop loop, ClientSession session) {
    this.channel = channel;
    this.loop = loop;
    this.session = session;
    this.droppedAppends = new DroppedAppends(loop.getDropBudget());
    Permissions permissions = session.credential().permissions();
    // A forwarder names the principal of each stream, so it must be a gateway or an administrator.
    this.forwardedStreams =
        session.credential().isGateway()
                || permissions.allowsActionOnAllTopics(Permissions.Action.ADMIN)
            ? new ForwardedStreams(this)
            : null;
  }

  @Override
  public String getPrincipal() {
    return session.credential().id();
  }

  /** A fleet can share only a credential for a prefix of client ids. */
  @Override
  public Object getDeviceKey() {
    return session.token().isEmpty()
            || session.credential().permissions().clientIdPattern().endsWith("*")
        ? this
        : getPrincipal();
  }

  @Override
  public @Nullable ForwardedStreams findForwardedStreams() {
    return forwardedStreams;
  }

  @Override
  public boolean isInternal() {
    return session.isInternal();
  }

  @Override
  public DeclaredEpochs getDeclaredEpochs() {
    return declaredEpochs;
  }

  @Override
  public AppendLoad getAppendLoad() {
    return appendLoad;
  }

  @Override
  public int getMaxPayloadBytes() {
    return session.maxPayloadBytes();
  }

  @Override
  public void sendResponse(Response response) {
    addTransitBytes(countBatchBytes(response));
    loop.getCoreResponses().addResponse(this, response);
  }

  @Override
  public void sendAcknowledgement(int correlationId, long requestId, long offset) {
    loop.getCoreResponses().addAcknowledgement(this, correlationId, requestId, offset);
  }

  @Override
  public DroppedAppends getDroppedAppends() {
    return droppedAppends;
  }

  @Override
  public ProtocolOptions getProtocolOptions() {
    return session.options();
  }

  @Override
  public boolean isWritable() {
    return transitBytes.get() + getUnsentBytes() < UNSENT_LIMIT_BYTES
        && loop.getTransitPool().hasCapacity();
  }

  /** Runs on the core loop. */
  boolean isLogAppendable(int logId) {
    return logId >= 0 && (logId == lastAppendableLogId || appendableLogIds.get(logId));
  }

  /** Runs on the core loop. */
  void addAppendableLog(int logId) {
    appendableLogIds.set(logId);
    lastAppendableLogId = logId;
  }

  ClientSession getSession() {
    return session;
  }

  void recordAppend() {
    pacerWindowNanos = loop.getPacer().recordRequest(pacerWindowNanos);
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the bytes that the socket has not accepted, to within Netty's high water mark. */
  long getUnsentBytes() {
    return channel.isActive() ? channel.bytesBeforeWritable() : 0;
  }

  void enableCoalescing() {
    if (coalescer == null) {
      Sockets.allowDelayedAcks(channel);
      coalescer =
          new AcknowledgementCoalescer(
              channel.eventLoop(),
              answer ->
                  writeAcknowledgement(
                      answer.correlationId(), answer.requestId(), answer.offset()));
    }
  }

  @Nullable AcknowledgementCoalescer findCoalescer() {
    return coalescer;
  }

  void encodeAcknowledgement(int correlationId, long requestId, long offset) {
    if (coalescer == null) {
      writeAcknowledgement(correlationId, requestId, offset);
    } else {
      coalescer.sendAcknowledgement(correlationId, requestId, offset);
    }
  }

  private void writeAcknowledgement(int correlationId, long requestId, long offset) {
    if (idleSocket == null && output == null) {
      idleSocket = DirectSender.findIdleSocket(channel);
    }
    if (idleSocket == null || holdsAcknowledgement) {
      ByteBuf buffer = reserveBuffer(ResponseCodec.ACKNOWLEDGED_FRAME_BYTES);
      ResponseCodec.encodeAcknowledgement(correlationId, requestId, offset, buffer);
      return;
    }
    holdsAcknowledgement = true;
    heldCorrelationId = correlationId;
    heldRequestId = requestId;
    heldOffset = offset;
    loop.addDirtyChannel(this);
  }

  void handleCoreResponse(Response response) {
    if (!deferredResponses.isEmpty()) {
      deferredResponses.add(response);
    } else if (response instanceof Response.Entries) {
      deferredResponses.add(response);
      loop.getReaderOutput().addClient(this, countBatchBytes(response));
    } else if (channel.isActive()) {
      sendLocalResponse(response);
    }
  }

  /** Sends deferred responses until they reach {@code maxBytes}, and queues again for the rest. */
  void sendDeferredResponses(int maxBytes) {
    int sentBytes = 0;
    while (sentBytes < maxBytes && !deferredResponses.isEmpty()) {
      Response response = deferredResponses.remove();
      int batchBytes = countBatchBytes(response);
      if (channel.isActive()) {
        encodeResponse(response, batchBytes);
      }
      sentBytes += batchBytes;
    }
    addTransitBytes(-sentBytes);
    flushOutput();
    if (!deferredResponses.isEmpty()) {
      loop.getReaderOutput().addClient(this, countBatchBytes(deferredResponses.element()));
    }
  }

  /** Sends a response that the core did not produce. */
  void sendLocalResponse(Response response) {
    encodeResponse(response, 0);
  }

  /** Closes at once: the reason reaches the client only if the socket has room for it. */
  void refuseConnection(ErrorCode code, String message) {
    sendLocalResponse(new Response.Refused(0, code, message, null));
    flushOutput();
    var _ = channel.close();
  }

  void flushOutput() {
    if (holdsAcknowledgement) {
      sendHeldAcknowledgement();
    }
    ByteBuf buffer = output;
    if (buffer != null) {
      output = null;
      int byteCount = buffer.readableBytes();
      var _ = channel.writeAndFlush(buffer, channel.voidPromise());
      loop.getResponseBudget().recordResponse(this, byteCount);
      loop.getMetrics().recordWrite();
    }
  }

  private void sendHeldAcknowledgement() {
    holdsAcknowledgement = false;
    loop.getMetrics().recordWrite();
    ByteBuf remainder =
        loop.getDirectSender()
            .sendAcknowledgement(
                Objects.requireNonNull(idleSocket), heldCorrelationId, heldRequestId, heldOffset);
    if (remainder.isReadable()) {
      reserveBuffer(remainder.readableBytes()).writeBytes(remainder);
    }
  }

  private void encodeResponse(Response response, int batchBytes) {
    if (coalescer != null) {
      coalescer.sendHeldAnswers();
    }
    if (response instanceof Response.Refused refusal) {
      loop.recordRefusal(refusal.code());
    }
    ResponseCodec.encodeResponse(
        response, session.options(), reserveBuffer(batchBytes + MIN_BUFFER_BYTES));
  }

  private void addTransitBytes(int byteCount) {
    transitBytes.addAndGet(byteCount);
    loop.getTransitPool().addBytes(byteCount);
  }

  private ByteBuf reserveBuffer(int byteCount) {
    if (output == null) {
      loop.addDirtyChannel(this);
    } else if (output.writableBytes() >= byteCount
        || output.readableBytes() + byteCount <= MAX_BUFFER_GROWTH_BYTES) {
      return output;
    } else {
      var _ = channel.write(output, channel.voidPromise());
    }
    output = channel.alloc().directBuffer(Math.max(byteCount, MIN_BUFFER_BYTES));
    idleSocket = null;
    if (holdsAcknowledgement) {
      holdsAcknowledgement = false;
      ResponseCodec.encodeAcknowledgement(heldCorrelationId, heldRequestId, heldOffset, output);
    }
    return output;
  }

  static int countBatchBytes(Response response) {
    int byteCount = 0;
    if (response instanceof Response.Entries entries) {
      for (RecordBatch batch : entries.batches()) {
        byteCount += batch.getByteCount();
      }
    }
    return byteCount;
  }
}
