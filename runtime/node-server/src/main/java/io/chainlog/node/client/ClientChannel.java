package io.chainlog.node.client;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.transport.security.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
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
  final BitSet appendableLogIds = new BitSet(0);

  /** Set by the handshake, before the core learns of the connection. */
  @Nullable Credential credential;

  /** Set by the handshake. */
  ProtocolOptions protocolOptions = ProtocolOptions.NONE;

  /** What the handshake told the client, which has resolved its log ids in that generation. */
  long topicGeneration;

  /**
   * Set on a connection past the node's limit. The refusal waits for Hello, because closing a
   * socket with unread input resets it, and under TLS nothing can be sent before the handshake.
   */
  @Nullable String limitMessage;

  private final Channel channel;
  private final ClientLoop loop;
  private final DroppedAppends droppedAppends = new DroppedAppends();

  /** The bytes of batches that the core has sent and the client loop has not encoded yet. */
  private final AtomicLong transitBytes = new AtomicLong();

  /** The encoded responses since the last flush. */
  private @Nullable ByteBuf output;

  /** Not null only while no bytes wait in {@code output} or in the pipeline. */
  private @Nullable Socket idleSocket;

  /** Whether the only response since the last flush is the acknowledgement in the next fields. */
  private boolean holdsAcknowledgement;

  private int heldCorrelationId;
  private long heldRequestId;
  private long heldOffset;

  ClientChannel(Channel channel, ClientLoop loop) {
    this.channel = channel;
    this.loop = loop;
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
    return protocolOptions;
  }

  @Override
  public boolean isWritable() {
    return transitBytes.get() + getUnsentBytes() < UNSENT_LIMIT_BYTES
        && loop.getTransitBudget().hasCapacity();
  }

  String formatGenerationChange() {
    return "topicGeneration=%d has ended; reconnect and resolve each topic again"
        .formatted(topicGeneration);
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the bytes that the socket has not accepted, to within Netty's high water mark. */
  long getUnsentBytes() {
    return channel.isActive() ? channel.bytesBeforeWritable() : 0;
  }

  void encodeAcknowledgement(int correlationId, long requestId, long offset) {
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

  void encodeCoreResponse(Response response) {
    int batchBytes = countBatchBytes(response);
    if (channel.isActive()) {
      ResponseCodec.encodeResponse(
          response, protocolOptions, reserveBuffer(batchBytes + MIN_BUFFER_BYTES));
    }
    addTransitBytes(-batchBytes);
    if (batchBytes > MAX_BUFFER_GROWTH_BYTES) {
      loop.getResponseBudget().recordResponse(this, batchBytes);
    }
  }

  /** Sends a response that the core did not produce. */
  void sendLocalResponse(Response response) {
    ResponseCodec.encodeResponse(response, protocolOptions, reserveBuffer(MIN_BUFFER_BYTES));
  }

  void refuseRequest(int correlationId, ErrorCode code, String message) {
    sendLocalResponse(new Response.Refused(correlationId, code, message, null));
  }

  /** Closes at once: the reason reaches the client only if the socket has room for it. */
  void refuseConnection(ErrorCode code, String message) {
    refuseRequest(0, code, message);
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
    }
  }

  private void addTransitBytes(int byteCount) {
    transitBytes.addAndGet(byteCount);
    loop.getTransitBudget().addBytes(byteCount);
  }

  private void sendHeldAcknowledgement() {
    holdsAcknowledgement = false;
    ByteBuf remainder =
        loop.getDirectSender()
            .sendAcknowledgement(
                Objects.requireNonNull(idleSocket), heldCorrelationId, heldRequestId, heldOffset);
    if (remainder.isReadable()) {
      reserveBuffer(remainder.readableBytes()).writeBytes(remainder);
    }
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

  private static int countBatchBytes(Response response) {
    int byteCount = 0;
    if (response instanceof Response.Entries entries) {
      for (RecordBatch batch : entries.batches()) {
        byteCount += batch.getByteCount();
      }
    }
    return byteCount;
  }
}
