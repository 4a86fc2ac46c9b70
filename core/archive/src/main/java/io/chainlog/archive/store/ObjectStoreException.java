package io.chainlog.archive.store;

import org.jspecify.annotations.Nullable;

/** The store failed or refused a request. That says nothing about the objects in it. */
public final class ObjectStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean isOffline;

  public ObjectStoreException(String message, @Nullable Throwable cause) {
    this(message, cause, false);
  }

  public ObjectStoreException(String message, @Nullable Throwable cause, boolean isOffline) {
    super(message, cause);
    this.isOffline = isOffline;
  }

  /** Returns whether the store works, but has moved the object to a class that no read reaches. */
  public boolean isOffline() {
    return isOffline;
  }
}
