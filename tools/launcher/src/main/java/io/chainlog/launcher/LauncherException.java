package io.chainlog.launcher;

/** A local cluster cannot be started, found or signalled. The message names the cause. */
public final class LauncherException extends RuntimeException {
  private static final long serialVersionUID = 1;

  LauncherException(String message) {
    super(message);
  }

  LauncherException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
