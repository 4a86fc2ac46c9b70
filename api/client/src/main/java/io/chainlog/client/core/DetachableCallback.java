package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import java.util.function.Consumer;

/** An append's callback that another thread takes over if the event loop is blocked. */
public interface DetachableCallback extends Consumer<AppendResult> {
  /** Returns whether the application gets its result from that thread, and not from the core. */
  boolean isDetached();

  static boolean isDetached(Consumer<AppendResult> callback) {
    return callback instanceof DetachableCallback detachable && detachable.isDetached();
  }
}
