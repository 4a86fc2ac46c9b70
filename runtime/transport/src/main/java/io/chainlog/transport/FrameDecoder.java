package io.chainlog.transport;

import io.chainlog.protocol.FrameFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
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

  /** Learns of each round of reads that continues a frame or leaves one incomplete. */
  public interface ProgressListener {
    /**
     * {@code pendingFrameBytes} is the size of the frame that is now incomplete: 0 if there is
     * none, and 1 if its size is unknown.
     */
    void handleProgress(int byteCount, int pendingFrameBytes);
  }

  private int maxFrameBytes;
  private FrameHandler handler;
  private @Nullable ProgressListener progressListener;
  private int pendingFrameBytes;
  private int bufferedBytes;
  private int bufferedFrameBytes;
  private int readBytes;

  public FrameDecoder(int maxFrameBytes, FrameHandler handler) {
    this.maxFrameBytes = maxFrameBytes;
    this.handler = handler;
  }

  /** Applies from the next frame on, as after a handshake. */
  public void replaceHandler(int maxFrameBytes, FrameHandler handler) {
    this.maxFrameBytes = maxFrameBytes;
    this.handler = handler;
  }

  public void observePartialFrames(ProgressListener listener) {
    this.progressListener = listener;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      readBytes += input.readableBytes() - bufferedBytes;
      int frameBytes;
      while ((frameBytes = FrameFormat.findFrameBytes(input, maxFrameBytes)) >= 0) {

        handler.handleFrame(input, frameBytes);
      }
      bufferedBytes = input.readableBytes();
      bufferedFrameBytes =
          bufferedBytes < FrameFormat.LENGTH_BYTES
              ? Math.min(bufferedBytes, 1)
              : FrameFormat.LENGTH_BYTES + input.getInt(input.readerIndex());
    } catch (RuntimeException exception) {
      // The remaining bytes would be decoded again when the channel closes.
      input.skipBytes(input.readableBytes());
      throw exception;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // TLS holds the bytes back until their record is complete.
    reportProgress(readBytes, readBytes > 0 ? bufferedFrameBytes : Math.max(pendingFrameBytes, 1));
    readBytes = 0;
    super.channelReadComplete(context);
  }

  private void reportProgress(int byteCount, int nextPendingFrameBytes) {
    if (progressListener != null && (pendingFrameBytes > 0 || nextPendingFrameBytes > 0)) {
      progressListener.handleProgress(byteCount, nextPendingFrameBytes);
    }
    pendingFrameBytes = nextPendingFrameBytes;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterError(context.channel(), cause);
  }

  public static void closeAfterError(Channel channel, Throwable cause) {
    LOGGER
        .atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
    var _ = channel.close();
  }
}
