package io.chainlog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.upload.ClusterConnection;
import io.chainlog.archive.upload.LogUploader;
import io.chainlog.archive.upload.UploadJob;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** One log with its controllers' record, which answers at once. */
final class ModelLog implements ClusterConnection {
  static final LogLocation LOCATION = new LogLocation("events", 7, 0);

  final List<RecordBatch> batches = new ArrayList<>();
  String topicName = LOCATION.topic();
  long clusterId = 1;
  int highestLogId;
  boolean isActive = true;
  long historyId = 1;
  long trimOffset;
  long archiveStartOffset;
  long archiveTimeMs;
  long archivedOffset;
  long nextRequestId;
  String digest = "";
  String failure = "";
  List<OffsetRange> lostRanges = List.of();
  int objectBytes = 20_000;
  Executor uploadExecutor = Runnable::run;
  long producerTimestampMs = EntryExtension.NO_TIMESTAMP;

  /** Runs before each answer of the controllers. */
  Consumer<AdminRequest> requestObserver = _ -> {};

  private long reportedHistoryId;
  private long timeMs = 1_000_000;

  /** Returns a restored backup of this log, in another history. */
  ModelLog copyLog(long copyHistoryId) {
    var copy = new ModelLog();
    copy.batches.addAll(batches);
    copy.historyId = copyHistoryId;
    copy.trimOffset = trimOffset;
    copy.archivedOffset = archivedOffset;
    copy.digest = digest;
    copy.timeMs = timeMs + 1_000_000 * copyHistoryId;
    return copy;
  }

  /** Appends batches of three entries, 10 ms apart, whose keys repeat every 50 offsets. */
  void appendBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      appendBatch(3, offset -> "key-" + offset % 50, 100);
    }
  }

  void appendBatch(int entryCount, LongFunction<String> keys, int payloadBytes) {
    var output = new ByteArrayOutputStream();
    output.writeBytes(new byte[RecordBatch.HEADER_BYTES]);
    long firstOffset = getEndOffset();
    for (long offset = firstOffset; offset < firstOffset + entryCount; offset++) {
      var payload = new byte[payloadBytes];
      new SplittableRandom(offset).nextBytes(payload);
      var extension =
          new EntryExtension(
                  keys.apply(offset).getBytes(UTF_8),
                  List.of(Header.ofText("depot", "7")),
                  false,
                  0)
              .withProducerTimestampMs(producerTimestampMs);
      output.writeBytes(
          EntryFormat.encodeEntry(
              ("client-" + offset % 3).getBytes(UTF_8), nextRequestId++, payload, extension));
    }
    timeMs += 10;
    batches.add(
        RecordBatch.sealBatch(output.toByteArray(), entryCount, historyId, firstOffset, timeMs));
  }

  void appendGap(int offsetCount) {
    batches.add(RecordBatch.createGap(offsetCount, historyId, getEndOffset(), timeMs));
  }

  long getEndOffset() {
    return batches.isEmpty() ? 0 : batches.getLast().getEndOffset();
  }

  List<LogEntry> listEntries() {
    return batches.stream()
        .filter(batch -> !batch.isGap())
        .flatMap(ModelLog::streamEntries)
        .toList();
  }

  UploadJob createJob() {
    var topic =
        new TopicDescriptor(topicName, LOCATION.topicId(), List.of(0), 3, 2, 0, 0)
            .withArchive(
                new ArchiveSettings(
                    "s3://bucket",
                    1,
                    archiveTimeMs,
                    List.of(archiveStartOffset),
                    List.of(),
                    false));
    boolean isConfirmed = reportedHistoryId == historyId;
    return new UploadJob(
        clusterId,
        highestLogId,
        topic,
        timeMs++,
        new ArchivedLogStatus(
            0,
            historyId,
            trimOffset,
            archivedOffset,
            getEndOffset(),
            digest,
            isConfirmed,
            0,
            failure,
            lostRanges),
        isActive,
        null);
  }

  void runJob(ObjectStore store, UploadJob job) {
    new LogUploader(this, store, job, objectBytes, uploadExecutor).uploadLog();
  }

  void uploadAll(ObjectStore store) {
    do {
      runJob(store, createJob());
    } while (archivedOffset < getEndOffset());
  }

  @Override
  public CompletableFuture<ReadResult> readEntries(LogName log, long fromOffset, int maxEntries) {
    ChainlogException refusal = findRefusal(fromOffset);
    return refusal != null
        ? CompletableFuture.failedFuture(refusal)
        : CompletableFuture.completedFuture(
            new ReadResult(findEntry(fromOffset).stream().toList(), getEndOffset()));
  }

  @Override
  public CompletableFuture<Long> getLatestOffset(LogName log) {
    return CompletableFuture.completedFuture(getEndOffset());
  }

  /** Each section of the index has three pages, whose rows are their number. */
  @Override
  public CompletableFuture<Response.RequestIdPage> listRequestIds(
      LogName log, long endOffset, boolean exact, byte[] resumeKey) {
    byte[] rows = {(byte) resumeKey.length};
    return CompletableFuture.completedFuture(
        new Response.RequestIdPage(0, rows, new byte[(resumeKey.length + 1) % 3]));
  }

  @Override
  public Subscription subscribeToLog(LogName log, long fromOffset, SubscriptionListener listener) {
    for (RecordBatch batch : batches) {
      if (batch.getEndOffset() > fromOffset) {
        ChainlogException refusal = findRefusal(Math.max(fromOffset, batch.getFirstOffset()));
        if (refusal != null) {
          listener.handleError(refusal);
          break;
        }
        streamEntries(batch)
            .filter(entry -> entry.getOffset() >= fromOffset)
            .forEach(listener::handleEntry);
      }
    }
    return new Subscription() {
      @Override
      public void pauseDelivery() {}

      @Override
      public void resumeDelivery() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public CompletableFuture<AdminResponse> sendAdminRequest(AdminRequest request) {
    requestObserver.accept(request);
    if (((AdminRequest.ArchiverRequest) request).historyId() != historyId) {
      return CompletableFuture.completedFuture(
          new AdminResponse.Failure(AdminResponse.Code.FAILED_PRECONDITION, "stale history"));
    } else if (request instanceof AdminRequest.ReportArchivedOffset report) {
      reportedHistoryId = historyId;
      archivedOffset = report.offset();
      digest = report.digest();
      failure = "";
    } else if (request instanceof AdminRequest.ReportArchiveFailure report) {
      failure = report.message();
    }
    return CompletableFuture.completedFuture(new AdminResponse.Result(true, List.of()));
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future, String operation) {
    assertThat(future).as(operation).isDone();
    try {
      return future.join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  private Optional<RecordBatch> findBatch(long offset) {
    return batches.stream().filter(batch -> batch.getEndOffset() > offset).findFirst();
  }

  private Optional<LogEntry> findEntry(long offset) {
    return findBatch(offset)
        .filter(batch -> !batch.isGap())
        .map(batch -> new LogEntry(batch, batch.findEntryIndex(offset), offset));
  }

  private ChainlogException findRefusal(long offset) {
    if (offset < trimOffset) {
      long fingerprint =
          findEntry(offset)
              .filter(_ -> offset == trimOffset - 1)
              .map(entry -> entry.getNextPosition().fingerprint())
              .orElse(EntryFingerprints.UNKNOWN);
      return new ChainlogException(
          ErrorCode.OFFSET_TRIMMED, EntryFingerprints.addToMessage("trimmed", fingerprint));
    } else if (offset > getEndOffset()) {
      return new ChainlogException(ErrorCode.OFFSET_OUT_OF_RANGE, "past the end");
    }
    return findBatch(offset)
        .filter(RecordBatch::isGap)
        .map(gap -> LostRangeMessage.formatMessage(gap.getFirstOffset(), gap.getEndOffset()))
        .map(message -> new ChainlogException(ErrorCode.OFFSET_LOST, message))
        .orElse(null);
  }

  private static Stream<LogEntry> streamEntries(RecordBatch batch) {
    return new LogEntry(batch, RecordBatch.HEADER_BYTES, batch.getFirstOffset())
        .listBatchEntries().stream();
  }
}
