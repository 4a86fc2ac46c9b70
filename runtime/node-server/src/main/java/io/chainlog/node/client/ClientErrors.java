package io.chainlog.node.client;

import io.chainlog.platform.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.unix.Errors;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Handles the exceptions of client connections, before and after their handshake. */
final class ClientErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientErrors.class);

  private ClientErrors() {}

  static void closeAfterError(Channel channel, Throwable thrown) {
    Throwable cause = thrown instanceof DecoderException ? thrown.getCause() : thrown;
    LOGGER
        .atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log("Closing client {}: {}", channel.remoteAddress(), thrown.toString());
    if (cause instanceof Errors.NativeIoException) {
      EventLoops.abortChannel(channel);
    } else {
      var _ = channel.close();
    }
  }
}
