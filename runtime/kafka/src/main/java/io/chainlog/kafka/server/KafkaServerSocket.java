package io.chainlog.kafka.server;

import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket that can be unbound for a time. Confined to the loop once it is bound. */
final class KafkaServerSocket {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaServerSocket.class);

  private enum State {
    LISTENING,
    SUSPENDED,
    BINDING,
    CLOSED
  }

  private final Sockets sockets;
  private final ListenAddress address;
  private final EventLoop loop;
  private final Consumer<Channel> initializer;
  private @Nullable Channel channel;
  private State state = State.LISTENING;

  KafkaServerSocket(
      SecurityContext security,
      ListenAddress address,
      EventLoop loop,
      Consumer<Channel> initializer) {
    sockets = new Sockets(security);
    this.address = address;
    this.loop = loop;
    this.initializer = initializer;
  }

  /** Blocks, so it must not run on the loop. */
  void bindSocket() throws IOException {
    Channel bound = sockets.listenForClients(address, loop, loop, initializer);
    loop.execute(
        () -> {
          channel = bound;
          if (state == State.CLOSED) {
            closeChannel();
          } else {
            state = State.LISTENING;
          }
        });
  }

  void suspendListening() {
    if (state == State.LISTENING) {
      LOGGER.warn(
          "Refusing Kafka connections at address={}, because this server is cut off and keeps batches with acks=0",
          address.bind());
      state = State.SUSPENDED;
      closeChannel();
    }
  }

  /** If the address cannot be bound, the next call tries again. */
  void resumeListening() {
    if (state == State.SUSPENDED) {
      state = State.BINDING;
      Thread.ofPlatform().name("kafka-bind").daemon().start(this::rebindSocket);
    }
  }

  void closeSocket() {
    state = State.CLOSED;
    closeChannel();
  }

  private void rebindSocket() {
    try {
      bindSocket();
      LOGGER.info("Accepting Kafka connections at address={} again", address.bind());
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot accept Kafka connections again: {}", e.toString());
      loop.execute(() -> state = state == State.BINDING ? State.SUSPENDED : state);
    }
  }

  private void closeChannel() {
    if (channel != null) {
      var _ = channel.close();
      channel = null;
    }
  }
}
