package io.chainlog.transport;

import io.chainlog.linux.DescriptorTable;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the connections of one member port that have not presented a certificate. It closes the
 * oldest one, so that idle connections exclude no member. Thread-safe.
 */
public final class HandshakeLimiter {
  private final int limit = computeLimit();
  private final SequencedMap<Object, Runnable> closeActions = new LinkedHashMap<>();

  public static int computeLimit() {
    return Math.clamp(DescriptorTable.getLimit() / 64, 32, 1024);
  }

  public void addConnection(Object key, Runnable closeAction) {
    Runnable closeOldest;
    synchronized (this) {
      closeActions.put(key, closeAction);
      if (closeActions.size() <= limit) {
        return;
      }
      closeOldest = closeActions.pollFirstEntry().getValue();
    }
    closeOldest.run();
  }

  /** The connection has completed its handshake, or is closed. */
  public synchronized void removeConnection(Object key) {
    closeActions.remove(key);
  }
}
