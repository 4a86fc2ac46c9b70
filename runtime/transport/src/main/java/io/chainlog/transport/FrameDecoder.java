package io.chainlog.transport;

import io.chainlog.protocol.FrameFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Splits a member's connection into length-prefixed frames, and closes it on any error. */
public final class FrameDecoder extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameDecoder.class);

  /** Consumes the frame of {@code frameBytes}, its length field included, at the reader index. */
  public interface FrameHandler {
    void handleFrame(ByteBuf input, int frameBytes);
  }

  /** Learns after each read that {@code byteCount} bytes of an incomplete frame have arrived. */
  public interface ProgressListener {
    void handleProgress(int byteCount, long elapsedNanos);
  }

  private int maxFrameBytes;
  private FrameHandler handler;
  private @Nullable ProgressListener progressListener;
  private int minObservedBytes;
  private boolean hasObservedFrame;
  private long frameStartNanos;

  public FrameDecoder(int maxFrameBytes, FrameHandler handler) {
    this.maxFrameBytes = maxFrameBytes;
    this.handler = handler;
  }

  /** Applies from the next frame on, as after a handshake. */
  public void replaceHandler(int maxFrameBytes, FrameHandler handler) {
    this.maxFrameBytes = maxFrameBytes;
    this.handler = handler;
  }

  /** Reports the progress of each frame that is longer than {@code minFrameBytes}. */
  public void observeLargeFrames(int minFrameBytes, ProgressListener listener) {
    this.minObservedBytes = minFrameBytes;
    this.progressListener = listener;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      int frameBytes;
      while ((frameBytes = FrameFormat.findFrameBytes(input, maxFrameBytes)) >= 0) {
        hasObservedFrame = false;
        handler.handleFrame(input, frameBytes);
      }
      reportProgress(input);
    } catch (RuntimeException exception) {
      // The remaining bytes would be decoded again when the channel closes.
      input.skipBytes(input.readableBytes());
      throw exception;
    }
  }

  private void reportProgress(ByteBuf input) {
    if (progressListener != null
        && input.readableBytes() >= FrameFormat.LENGTH_BYTES
        && input.getInt(input.readerIndex()) > minObservedBytes) {
      long nowNanos = System.nanoTime();
      if (!hasObservedFrame) {
        hasObservedFrame = true;
        frameStartNanos = nowNanos;
      }
      progressListener.handleProgress(input.readableBytes(), nowNanos - frameStartNanos);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER
        .atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log(
            "Closing the connection with {}: {}",
            context.channel().remoteAddress(),
            cause.toString());
    var _ = context.close();
  }
}
