package io.chainlog.cli.support;

import java.io.IOException;

/** The reader of standard output has exited, as {@code head} does. */
public final class OutputClosedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OutputClosedException(IOException cause) {
    super("standard output was closed", cause);
  }
}
