package io.chainlog.cli.support;

/** The arguments of a command are invalid in a way that the parser cannot check. */
public final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UsageException(String message) {
    super(message);
  }
}
