package io.chainlog.node.client;

import io.chainlog.protocol.ResponseCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends single acknowledgements from one reused buffer straight to their sockets. With thousands of
 * connections, each connection's pipeline and outbound queue are outside the CPU caches. See {@code
 * journal/node-threads.md}.
 */
final class DirectSender {
  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(ResponseCodec.ACKNOWLEDGED_FRAME_BYTES);
  private final ByteBuf frame = Unpooled.wrappedBuffer(memory);

  /**
   * Returns the socket of {@code channel}, or null if a write must use the pipeline, because
   * earlier bytes are queued or a handler such as TLS processes the output.
   */
  static @Nullable Socket findIdleSocket(Channel channel) {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return queue != null
            && queue.totalPendingWriteBytes() == 0
            && channel.pipeline().get(ChannelOutboundHandler.class) == null
            && channel instanceof UnixChannel unixChannel
            && unixChannel.fd() instanceof Socket socket
        ? socket
        : null;
  }

  /** Returns the bytes that {@code socket} did not accept. They are valid until the next call. */
  ByteBuf sendAcknowledgement(Socket socket, int correlationId, long requestId, long offset) {
    ResponseCodec.encodeAcknowledgement(correlationId, requestId, offset, frame.clear());
    try {
      // The descriptor of a closed socket may already belong to another connection.
      return socket.isOpen() ? frame.skipBytes(socket.send(memory, 0, frame.writerIndex())) : frame;
    } catch (IOException _) {
      // The pipeline's write fails as well, and closes the connection.
      return frame;
    }
  }
}
