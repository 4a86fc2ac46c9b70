package io.chainlog.cli.data;

import io.chainlog.cli.support.CommandException;
import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends lines without waiting for each result. After a failure it submits nothing more, and waits
 * for the appends in flight so that every acknowledgement is reported.
 *
 * <p>One monitor covers each submission and each result. A line is therefore either submitted
 * before a failure is seen, and the client ends it, or not submitted at all.
 */
final class LineAppender {
  /** Far above the window, so that the client never waits for space while the monitor is held. */
  static final int CLIENT_BUFFER_BYTES = 1 << 30;

  private static final int WINDOW_BYTES = 32 << 20;
  private static final int LINE_OVERHEAD_BYTES = 192;

  private final ChainlogClient client;
  private final LogName log;
  private final long firstRequestId;
  private final EntryExtension extension;
  private final Consumer<AppendResult> acknowledgementPrinter;
  private final CompletableFuture<String> completion = new CompletableFuture<>();

  private long pendingBytes;
  private boolean isWaitingForWindow;
  private long submittedCount;
  private long resultCount;
  private long acknowledgedCount;
  private long lowestOffset = Long.MAX_VALUE;
  private long highestOffset;
  private boolean isInputEnded;
  private @Nullable AppendResult earliestFailure;
  private @Nullable Exception inputFailure;

  LineAppender(
      ChainlogClient client,
      LogName log,
      long firstRequestId,
      EntryExtension extension,
      Consumer<AppendResult> acknowledgementPrinter) {
    this.client = client;
    this.log = log;
    this.firstRequestId = firstRequestId;
    this.extension = extension;
    this.acknowledgementPrinter = acknowledgementPrinter;
  }

  /** Returns a future of the summary line. It can fail while the input is blocked. */
  CompletableFuture<String> startAppending(LineReader lines, boolean skipsEmptyLines) {
    Thread.ofPlatform().daemon().name("input").start(() -> submitLines(lines, skipsEmptyLines));
    return completion;
  }

  private void submitLines(LineReader lines, boolean skipsEmptyLines) {
    Exception failure = null;
    try {
      for (byte[] line = lines.readLine(); line != null; line = lines.readLine()) {
        if (!(skipsEmptyLines && line.length == 0) && !submitLine(line)) {
          break;
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure = e;
    }
    handleInputEnd(failure);
  }

  /** Returns false, without submitting {@code line}, if an earlier line has failed. */
  private synchronized boolean submitLine(byte[] line) throws InterruptedException {
    isWaitingForWindow = pendingBytes >= WINDOW_BYTES;
    while (isWaitingForWindow) {
      wait();
    }
    if (earliestFailure != null) {
      return false;
    }
    long requestId = firstRequestId + submittedCount;
    if (requestId < 0) {
      throw new CommandException("the next request id exceeds " + Long.MAX_VALUE);
    }
    int byteCount = line.length + LINE_OVERHEAD_BYTES;
    pendingBytes += byteCount;
    submittedCount++;
    client.append(
        new NewEntry(log, line, requestId, extension), result -> handleResult(result, byteCount));
    return true;
  }

  private synchronized void handleInputEnd(@Nullable Exception failure) {
    inputFailure = failure;
    isInputEnded = true;
    completeIfSettled();
  }

  private synchronized void handleResult(AppendResult result, int byteCount) {
    resultCount++;
    pendingBytes -= byteCount;
    if (isWaitingForWindow && pendingBytes <= WINDOW_BYTES / 4 * 3) {
      isWaitingForWindow = false;
      notifyAll();
    }
    if (result.status() == AppendResult.Status.ACKNOWLEDGED) {
      acknowledgedCount++;
      lowestOffset = Math.min(lowestOffset, result.offset());
      highestOffset = Math.max(highestOffset, result.offset());
      try {
        acknowledgementPrinter.accept(result);
      } catch (RuntimeException e) {
        completion.completeExceptionally(e);
      }
    } else if (earliestFailure == null || result.requestId() < earliestFailure.requestId()) {
      earliestFailure = result;
    }
    completeIfSettled();
  }

  private void completeIfSettled() {
    if (resultCount < submittedCount) {
      return;
    }
    if (earliestFailure != null) {
      completeWithFailure(
          describeFailure(earliestFailure),
          earliestFailure.status() == AppendResult.Status.UNKNOWN);
    } else if (inputFailure != null) {
      completeWithFailure(String.valueOf(inputFailure.getMessage()), false);
    } else if (isInputEnded) {
      String offsets = ", offsets %d to %d".formatted(lowestOffset, highestOffset);
      completion.complete(
          "%d acknowledged in %s/%d%s"
              .formatted(
                  acknowledgedCount,
                  log.topic(),
                  log.index(),
                  acknowledgedCount == 0 ? "" : offsets));
    }
  }

  private void completeWithFailure(String cause, boolean hasUnknownOutcome) {
    boolean isIdRefused =
        earliestFailure != null
            && (earliestFailure.errorCode() == ErrorCode.REQUEST_ID_REUSED
                || earliestFailure.errorCode() == ErrorCode.REQUEST_EXPIRED
                || earliestFailure.errorCode() == ErrorCode.REQUEST_UNDECIDABLE);
    String advice =
        (hasUnknownOutcome || acknowledgedCount > 0) && !isIdRefused
            ? "; to retry, repeat the input with --client-id %s --request-id %d"
                .formatted(quoteForShell(client.getClientId()), firstRequestId)
            : "";
    completion.completeExceptionally(
        new CommandException("%s%s (%d acknowledged)".formatted(cause, advice, acknowledgedCount)));
  }

  private static String quoteForShell(String text) {
    return text.matches("[\\w.:@/-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private static String describeFailure(AppendResult result) {
    if (result.status() == AppendResult.Status.REFUSED) {
      // A node's refusal already names its code, and the client's own does not.
      String code = result.errorCode() + ": ";
      return "request %d was refused: %s%s"
          .formatted(
              result.requestId(), result.message().contains(code) ? "" : code, result.message());
    }
    return "request %d has an unknown outcome: %s".formatted(result.requestId(), result.message());
  }
}
