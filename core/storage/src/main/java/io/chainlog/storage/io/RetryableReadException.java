package io.chainlog.storage.io;

import java.io.IOException;

/** A read failed, and must be repeated before the bytes count as unreadable. */
final class RetryableReadException extends IOException {
  private static final long serialVersionUID = 1L;

  RetryableReadException(String name, IOException cause) {
    super("cannot read file=" + name + ": " + cause, cause);
  }
}
