package io.chainlog.cli.data;

import io.chainlog.cli.support.CommandException;
import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends lines without waiting for each result. After a failure it submits nothing more, and waits
 * for the appends in flight so that every acknowledgement is reported.
 */
final class AppendPipeline {
  private final ChainlogClient client;
  private final LogName log;
  private final long firstRequestId;
  private final Consumer<AppendResult> acknowledgementPrinter;
  private final CompletableFuture<String> completion = new CompletableFuture<>();

  private long submittedCount;
  private long resultCount;
  private long acknowledgedCount;
  private long lowestOffset = Long.MAX_VALUE;
  private long highestOffset;
  private boolean isInputEnded;
  private @Nullable AppendResult earliestFailure;
  private @Nullable Exception inputFailure;

  AppendPipeline(
      ChainlogClient client,
      LogName log,
      long firstRequestId,
      Consumer<AppendResult> acknowledgementPrinter) {
    this.client = client;
    this.log = log;
    this.firstRequestId = firstRequestId;
    this.acknowledgementPrinter = acknowledgementPrinter;
  }

  /** Returns a future of the summary line. It can fail while the input is blocked. */
  CompletableFuture<String> startAppending(LineReader lines, boolean skipsEmptyLines) {
    Thread.ofPlatform().daemon().name("input").start(() -> submitLines(lines, skipsEmptyLines));
    return completion;
  }

  private void submitLines(LineReader lines, boolean skipsEmptyLines) {
    Consumer<AppendResult> resultHandler = this::handleResult;
    long lineCount = 0;
    Exception failure = null;
    try {
      for (byte[] line = lines.readLine(); line != null; line = lines.readLine()) {
        if (skipsEmptyLines && line.length == 0) {
          continue;
        }
        long requestId = firstRequestId + lineCount;
        if (requestId < 0) {
          throw new CommandException("the next request id exceeds " + Long.MAX_VALUE);
        }
        if (!beginSubmission()) {
          break;
        }
        client.append(log, requestId, line, resultHandler);
        lineCount++;
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    handleInputEnd(lineCount, failure);
  }

  private synchronized boolean beginSubmission() {
    if (earliestFailure != null) {
      return false;
    }
    submittedCount++;
    return true;
  }

  private synchronized void handleInputEnd(long lineCount, @Nullable Exception failure) {
    // A submission that threw has no result to wait for.
    submittedCount = lineCount;
    inputFailure = failure;
    isInputEnded = true;
    completeIfSettled();
  }

  private synchronized void handleResult(AppendResult result) {
    resultCount++;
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
      completeWithFailure(describeFailure(earliestFailure));
    } else if (inputFailure != null) {
      completeWithFailure(String.valueOf(inputFailure.getMessage()));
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

  private void completeWithFailure(String cause) {
    completion.completeExceptionally(
        new CommandException("%s (%d acknowledged)".formatted(cause, acknowledgedCount)));
  }

  private String describeFailure(AppendResult result) {
    if (result.status() == AppendResult.Status.REFUSED) {
      // A node's refusal already names its code, and the client's own does not.
      String code = result.errorCode() + ": ";
      return "request %d was refused: %s%s"
          .formatted(
              result.requestId(), result.message().contains(code) ? "" : code, result.message());
    }
    return "request %d has an unknown outcome: %s; to retry, repeat the input with --client-id %s --request-id %d"
        .formatted(result.requestId(), result.message(), client.getClientId(), firstRequestId);
  }
}
