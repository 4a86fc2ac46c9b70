package io.chainlog.server;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Formats failures for people who run a command. */
public final class ErrorMessages {
  private ErrorMessages() {}

  /** Returns one line without control characters that names the cause of {@code failure}. */
  public static String formatErrorLine(Throwable failure) {
    return "chainlog: " + describeFailure(failure).replaceAll("\\s*\\p{Cntrl}+\\s*", " ").strip();
  }

  private static String describeFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    if (isWrapper && cause != null) {
      return describeFailure(cause);
    }
    String message = failure.getMessage();
    if (failure instanceof NoSuchFileException) {
      return message + " does not exist";
    }
    if (failure instanceof AccessDeniedException) {
      return "permission denied: " + message;
    }
    // The message of a FileSystemException is often only a path.
    if (message == null || failure instanceof FileSystemException || failure instanceof Error) {
      return failure.toString();
    }
    return message;
  }
}
