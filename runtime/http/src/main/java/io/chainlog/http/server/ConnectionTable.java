package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the connections of one HTTP listener without excluding health checks. A new connection
 * replaces the one that has been idle longest, and API requests cannot occupy all connections.
 * Thread-safe.
 */
final class ConnectionTable {
  /** The connections that remain for monitoring while {@code maxRequestCount} others are busy. */
  static final int RESERVED_CONNECTION_COUNT = 64;

  private final int maxRequestCount;
  private final SequencedSet<Channel> idleChannels = new LinkedHashSet<>();
  private final Set<Channel> apiChannels = new HashSet<>();
  private int connectionCount;

  ConnectionTable(int maxRequestCount) {
    this.maxRequestCount = maxRequestCount;
  }

  /** Closes {@code channel} itself only if no other connection is idle. */
  synchronized void addConnection(Channel channel) {
    connectionCount++;
    idleChannels.add(channel);
    var _ = channel.closeFuture().addListener(_ -> removeConnection(channel));
    if (connectionCount > maxRequestCount + RESERVED_CONNECTION_COUNT) {
      var _ = idleChannels.removeFirst().close();
    }
  }

  /**
   * Marks the connection as busy, or throws {@link HttpError}. Outside the API it only becomes the
   * last to be replaced, because a caller without a credential may never read its responses.
   */
  synchronized void beginRequest(Channel channel, Route route) {
    if (route.isApi()) {
      if (apiChannels.size() >= maxRequestCount) {
        throw new HttpError(
            ErrorCode.TOO_MANY_CONNECTIONS,
            "the node has maxRequestCount=%d requests and streams in progress"
                .formatted(maxRequestCount));
      }
      apiChannels.add(channel);
      idleChannels.remove(channel);
    } else {
      idleChannels.addLast(channel);
    }
  }

  synchronized void finishRequest(Channel channel) {
    apiChannels.remove(channel);
    if (channel.isOpen()) {
      idleChannels.addLast(channel);
    }
  }

  private synchronized void removeConnection(Channel channel) {
    connectionCount--;
    idleChannels.remove(channel);
    apiChannels.remove(channel);
  }
}
