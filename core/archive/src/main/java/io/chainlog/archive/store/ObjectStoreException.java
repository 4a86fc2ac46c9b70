package io.chainlog.archive.store;

import org.jspecify.annotations.Nullable;

/** The store failed or refused a request. That says nothing about the objects in it. */
public final class ObjectStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ObjectStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
