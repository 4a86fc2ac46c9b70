package io.chainlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A lossy queue of frames for one node or controller, confined to one event loop. It connects when
 * it has frames, with a backoff after failures, and drops its frames when a connection fails.
 */
public abstract class OutboundLink {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The kernel of a hung process still accepts connections. */
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 5;

  private enum State {
    DISCONNECTED,
    CONNECTING,
    READY
  }

  private final Sockets sockets;
  private final EventLoop loop;
  private final EventLoop handshakeLoop;
  private final HostPort address;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();

  /** The bytes in all of {@code buffers} but the last. */
  private long fullBufferBytes;

  private State state = State.DISCONNECTED;
  private @Nullable Channel channel;
  private @Nullable Channel outputChannel;
  private long backoffNanos;
  private long lastAttemptNanos = System.nanoTime();

  /** A connection moves from {@code handshakeLoop} to {@code loop} once it is ready. */
  protected OutboundLink(
      Sockets sockets, EventLoop loop, EventLoop handshakeLoop, HostPort address) {
    this.sockets = sockets;
    this.loop = loop;
    this.handshakeLoop = handshakeLoop;
    this.address = address;
  }

  /** Adds handlers to a new channel. One of them must close the channel on an error. */
  protected abstract void initializeChannel(Channel channel);

  /** Starts the handshake on its loop. It ends with {@link #markReady} or a closed channel. */
  protected abstract void handleConnect(Channel channel);

  /** A connection was closed or could not be made. Never runs inside a call to this link. */
  protected abstract void handleDisconnect();

  /** Runs on the link's loop before the first frames are written to {@code readyChannel}. */
  protected void handleReady(Channel readyChannel) {}

  /** Returns the connection for the next frames while the link's own is ready. */
  protected Channel selectChannel(Channel ownChannel) {
    return ownChannel;
  }

  /** Returns the connection that took the last frames, or null if the link is not ready. */
  protected final @Nullable Channel getOutputChannel() {
    return outputChannel;
  }

  /** Returns a buffer with room for {@code byteCount} bytes, to which the caller appends frames. */
  public final ByteBuf reserveBuffer(int byteCount) {
    ByteBuf last = buffers.peekLast();
    if (last == null || last.writableBytes() < byteCount) {
      fullBufferBytes += last == null ? 0 : last.readableBytes();
      last = PooledByteBufAllocator.DEFAULT.directBuffer(Math.max(byteCount, BUFFER_BYTES));
      buffers.addLast(last);
    }
    return last;
  }

  /** Returns the bytes that the socket has not accepted yet, to within Netty's high water mark. */
  public final long getQueuedBytes() {
    ByteBuf last = buffers.peekLast();
    return fullBufferBytes
        + (last == null ? 0 : last.readableBytes())
        + (outputChannel != null && outputChannel.isActive()
            ? outputChannel.bytesBeforeWritable()
            : 0);
  }

  public final boolean isDisconnected() {
    return state == State.DISCONNECTED;
  }

  /** Writes the queued frames with one system call, or starts to connect. */
  public final void flushFrames() {
    if (buffers.isEmpty()) {
      return;
    }
    if (state == State.READY && channel != null) {
      outputChannel = selectChannel(channel);
      boolean hasBacklog = hasUnsentBytes(outputChannel);
      for (ByteBuf buffer; (buffer = buffers.pollFirst()) != null; ) {
        if (hasBacklog) {
          // Netty keeps the whole buffer until it is sent, and the limits count only its frames.
          buffer.capacity(buffer.writerIndex());
        }
        var _ = outputChannel.write(buffer, outputChannel.voidPromise());
      }
      fullBufferBytes = 0;
      outputChannel.flush();
    } else if (state == State.DISCONNECTED) {
      state = State.CONNECTING;
      long delayNanos = lastAttemptNanos + backoffNanos - System.nanoTime();
      var _ = loop.schedule(this::openConnection, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  protected static boolean hasUnsentBytes(Channel channel) {
    return channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark();
  }

  /** Runs on the handshake's loop. */
  protected final void markReady(Channel readyChannel) {
    if (loop.inEventLoop()) {
      startSending(readyChannel);
    } else {
      var _ = readyChannel.deregister().addListener(_ -> moveToLoop(readyChannel));
    }
  }

  private void moveToLoop(Channel readyChannel) {
    var _ =
        loop.register(readyChannel)
            .addListener(_ -> loop.execute(() -> startSending(readyChannel)));
  }

  private void startSending(Channel readyChannel) {
    if (readyChannel.isOpen()) {
      channel = readyChannel;
      state = State.READY;
      backoffNanos = 0;
      handleReady(readyChannel);
      flushFrames();
    }
  }

  private void openConnection() {
    lastAttemptNanos = System.nanoTime();
    ChannelFuture connected =
        sockets.connectToMember(address, handshakeLoop, this::initializeChannel);
    var _ =
        connected.addListener(
            _ -> {
              if (connected.isSuccess()) {
                var _ =
                    connected
                        .channel()
                        .closeFuture()
                        .addListener(_ -> loop.execute(this::handleFailure));
                var _ =
                    loop.schedule(
                        () -> closeUnlessReady(connected.channel()),
                        HANDSHAKE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
                handleConnect(connected.channel());
              } else {
                loop.execute(this::handleFailure);
              }
            });
  }

  private void closeUnlessReady(Channel connectedChannel) {
    if (connectedChannel.isOpen() && !connectedChannel.equals(channel)) {
      var _ = connectedChannel.close();
    }
  }

  private void handleFailure() {
    state = State.DISCONNECTED;
    channel = null;
    outputChannel = null;
    backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    fullBufferBytes = 0;
    handleDisconnect();
  }
}
