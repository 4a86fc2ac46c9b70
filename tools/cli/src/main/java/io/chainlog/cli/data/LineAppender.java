package io.chainlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainlog.cli.support.CommandException;
import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Appends lines without waiting for each result. After a failure it submits nothing more, and waits
 * for the appends in flight so that every acknowledgement is reported.
 *
 * <p>One monitor covers each submission and each result. A line is therefore either submitted
 * before a failure is seen, and the client ends it, or not submitted at all.
 *
 * <p>If a generated client id expires, the refused lines are submitted again under another one.
 */
final class LineAppender {
  /** Far above the window, so that the client never waits for space while the monitor is held. */
  static final int CLIENT_BUFFER_BYTES = 1 << 30;

  private static final int LINE_OVERHEAD_BYTES = 192;

  /** Receives each acknowledgement with the client id that it was sent under. */
  interface AcknowledgementPrinter {
    void printResult(String clientId, AppendResult result);
  }

  private record Line(NewEntry entry, int byteCount, long submitNanos) {}

  private final TopicLayout layout;
  private final LogName log;
  private final long firstRequestId;
  private final EntryExtension extension;

  /** What an append takes beside its line, including the key and the headers. */
  private final int overheadBytes;

  private final AcknowledgementPrinter acknowledgementPrinter;
  private final CompletableFuture<String> completion = new CompletableFuture<>();

  private final AppendWindow window;

  /** A slow consumer of the output must delay only the input, and not the client's event loop. */
  private final Executor outputExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("output").factory());

  /** The lines that were refused because the client id has expired, and their successors. */
  private final List<Line> expiredLines = new ArrayList<>();

  private ChainlogClient client;
  private @Nullable String replacementClientId;

  /** The lines that were acknowledged under the former client id. */
  private long formerLineCount;

  private int inFlightCount;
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
      TopicLayout layout,
      LogName log,
      long firstRequestId,
      EntryExtension extension,
      Duration timeout,
      AcknowledgementPrinter acknowledgementPrinter) {
    this.window = new AppendWindow(timeout);
    this.client = client;
    this.layout = layout;
    this.log = log;
    this.firstRequestId = firstRequestId;
    this.extension = extension;
    var emptyEntry = new NewEntry(log, new byte[0], firstRequestId, extension);
    overheadBytes =
        LINE_OVERHEAD_BYTES + emptyEntry.encodeEntry(client.getClientId().getBytes(UTF_8)).length;
    this.acknowledgementPrinter = acknowledgementPrinter;
  }

  synchronized String getClientId() {
    return client.getClientId();
  }

  /** Must precede {@link #startAppending}. */
  void setReplacementClientId(String clientId) {
    replacementClientId = clientId;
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
    isWaitingForWindow = window.isFull();
    while (isWaitingForWindow || !expiredLines.isEmpty()) {
      wait();
    }
    if (earliestFailure != null) {
      return false;
    }
    long requestId = firstRequestId + submittedCount;
    if (requestId < 0) {
      throw new CommandException("the next request id exceeds " + Long.MAX_VALUE);
    }
    int byteCount = line.length + overheadBytes;
    window.addAppend(byteCount);
    submittedCount++;
    appendLine(
        new Line(new NewEntry(log, line, requestId, extension), byteCount, System.nanoTime()));
    return true;
  }

  private void appendLine(Line line) {
    inFlightCount++;
    client.appendToTopic(layout, line.entry(), result -> handleResult(line, result));
  }

  private synchronized void handleInputEnd(@Nullable Exception failure) {
    inputFailure = failure;
    isInputEnded = true;
    completeIfSettled();
  }

  private synchronized void handleResult(Line line, AppendResult result) {
    inFlightCount--;
    if (replacementClientId != null
        && earliestFailure == null
        && result.status() == AppendResult.Status.REFUSED
        && (result.errorCode() == ErrorCode.REQUEST_UNDECIDABLE || !expiredLines.isEmpty())) {
      expiredLines.add(line);
    } else {
      recordResult(line, result);
    }
    if (inFlightCount == 0 && !expiredLines.isEmpty()) {
      repeatExpiredLines();
    }
  }

  /** After a failure of another kind, such as an unknown outcome, nothing may be appended. */
  private void repeatExpiredLines() {
    List<Line> lines = new ArrayList<>(expiredLines);
    lines.sort(Comparator.comparingLong(line -> line.entry().requestId()));
    expiredLines.clear();
    if (earliestFailure == null) {
      client = client.withClientId(requireNonNull(replacementClientId));
      replacementClientId = null;
      formerLineCount = acknowledgedCount;
      lines.forEach(this::appendLine);
    } else {
      var cause = new ChainlogException(ErrorCode.REQUEST_UNDECIDABLE, "the client id has expired");
      lines.forEach(
          line -> recordResult(line, AppendResult.createRefusal(line.entry().requestId(), cause)));
    }
    notifyAll();
  }

  private void recordResult(Line line, AppendResult result) {
    String clientId = client.getClientId();
    int byteCount = line.byteCount();
    long latencyNanos = System.nanoTime() - line.submitNanos();
    if (result.isAcknowledged()) {
      acknowledgedCount++;
      lowestOffset = Math.min(lowestOffset, result.offset());
      highestOffset = Math.max(highestOffset, result.offset());
    } else if (earliestFailure == null || result.requestId() < earliestFailure.requestId()) {
      earliestFailure = result;
    }
    outputExecutor.execute(
        () -> {
          try {
            if (result.isAcknowledged()) {
              acknowledgementPrinter.printResult(clientId, result);
            }
            finishLine(byteCount, latencyNanos);
          } catch (RuntimeException e) {
            completion.completeExceptionally(e);
          }
        });
  }

  private synchronized void finishLine(int byteCount, long latencyNanos) {
    resultCount++;
    window.removeAppend(byteCount, latencyNanos);
    if (isWaitingForWindow && window.hasFreeQuarter()) {
      isWaitingForWindow = false;
      notifyAll();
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
            ? "; to retry, repeat the input%s with --client-id %s --request-id %d"
                .formatted(
                    formerLineCount == 0
                        ? ""
                        : " without its first %d entries".formatted(formerLineCount),
                    quoteForShell(client.getClientId()),
                    firstRequestId + formerLineCount)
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
