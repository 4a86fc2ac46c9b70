package io.chainlog.bench.system;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** Turns exceptions into the one-line messages of a report. */
public final class Failures {
  private Failures() {}

  /** Returns the last line of a process's output that is not part of a stack trace. */
  public static String readLastLine(Path logFile) {
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      return lines.filter(line -> line.matches("\\S.*")).reduce("no output", (_, line) -> line);
    } catch (IOException exception) {
      return "cannot read its output: " + exception;
    }
  }

  /** Returns the failure behind the wrappers of futures. */
  public static Throwable unwrapFailure(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && failure.getCause() != null ? unwrapFailure(failure.getCause()) : failure;
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    String message = cause.getMessage();
    return (message == null || cause instanceof Error ? cause.toString() : message)
        .replaceAll("\\s+", " ");
  }
}
