package io.chainlog.archive.upload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.Digests;
import io.chainlog.archive.format.EarlierIdPage;
import io.chainlog.archive.format.LogIdMarkers;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectBuilder;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.EarlierIds;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.MarkedObjectStore;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives one log up to the commit offset of a status. It keeps nothing between two jobs, so any
 * number of archivers can run, stop or pause at any point.
 *
 * <ul>
 *   <li>An object is created only if its key is free, so each history has one chain of objects.
 *   <li>An offset is reported only once every object below it has been read back, whoever wrote it.
 *   <li>The controllers confirm the history between the read of entries and their upload, so a
 *       history's objects hold no entries of a later one.
 *   <li>A history is stored after the request ids from before its start, so it implies them.
 * </ul>
 */
public final class LogUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogUploader.class);

  /** The memory that one upload needs, apart from the subscription's buffers. */
  public static final int DEFAULT_OBJECT_BYTES = 16 << 20;

  /** A log with a large backlog then lets the others have a turn. */
  private static final int MAX_OBJECTS_PER_JOB = 64;

  private record BuiltObject(String key, List<byte[]> parts, ChainEnd end) {}

  private final ClusterConnection cluster;
  private final ObjectStore store;
  private final UploadJob job;
  private final ArchivedLogStatus status;
  private final int objectBytes;
  private final Executor uploadExecutor;

  /** The highest archived offset that the controllers are known to have. */
  private long reportedOffset;

  /** Where this job ends. */
  private long targetOffset;

  /** While {@code uploadExecutor} uploads an object, the calling thread builds the next one. */
  public LogUploader(
      ClusterConnection cluster,
      ObjectStore store,
      UploadJob job,
      int objectBytes,
      Executor uploadExecutor) {
    this.cluster = cluster;
    this.store = store;
    this.job = job;
    this.status = job.log();
    this.objectBytes = objectBytes;
    this.uploadExecutor = uploadExecutor;
    this.reportedOffset = status.archivedOffset();
  }

  /** Reports a failure of the store or of an object to the controllers before it throws it. */
  public void uploadLog() {
    try {
      runJob();
    } catch (ArchiveIntegrityException | ObjectStoreException e) {
      try {
        sendReport(
            new AdminRequest.ReportArchiveFailure(
                job.topic().name(),
                status.log(),
                status.historyId(),
                reportedOffset,
                String.valueOf(e.getMessage()),
                e instanceof ArchiveIntegrityException));
      } catch (ChainlogException reportFailure) {
        e.addSuppressed(reportFailure);
      }
      throw e;
    }
  }

  static ArchiveObject verifyObject(ObjectStore store, ArchiveObject object) {
    store.syncObject(object.getName().formatKey());
    object.verifySections();
    return object;
  }

  private void runJob() {
    // A trim of any log then implies that a reader finds the topic.
    if (!status.confirmed() || status.log() == 0) {
      confirmHistory();
      ArchiveWriters.registerCluster(store, job);
      StoredTopic.storeTopic(store, job.topic(), job.timeMs());
    }
    if (job.isOfCheckpoints()) {
      LogIdMarkers.storeMarker(store, job.highestLogId());
    }
    ArchivedLog archive = openHistory();
    ChainEnd end = adoptObjects(archive);
    targetOffset = findTargetOffset();
    try (var stream = new BatchStream(cluster, new LogName(job.topic().name(), status.log()));
        var uploads = new UploadSequence()) {
      for (int count = 0;
          count < MAX_OBJECTS_PER_JOB && end.offset() < targetOffset && !uploads.hasStopped();
          count++) {
        ChainEnd previous = end;
        BuiltObject object = buildObject(stream, previous);
        end = object.end();
        uploads.startUpload(
            () -> uploadObject(archive, previous, object),
            end.offset() < targetOffset ? uploadExecutor : Runnable::run);
      }
    }
  }

  /** The next summary makes up for this one, so an older bad object must not stop the trims. */
  private void summarizeIds(ArchivedLog archive, ChainEnd end) {
    try {
      IdSummarizer.summarizeIds(archive, end.offset());
    } catch (ArchiveIntegrityException e) {
      LOGGER.warn(
          "Cannot summarize the request ids of log {}: {}", job.getLocation(), e.getMessage());
    }
  }

  /**
   * A restore replays a checkpoint log from an object's trim offset, so the object must have the
   * copies that the compaction made before that trim. The status may show the trim before them.
   */
  private long findTrimOffset(long endOffset) {
    if (!ArchiveReference.isServed(job.topic()) && endOffset < targetOffset) {
      return ObjectFooter.UNKNOWN_TRIM_OFFSET;
    }
    return job.limit() == null ? status.trimOffset() : job.limit().trimOffset();
  }

  private long findTargetOffset() {
    if (job.limit() != null) {
      return job.limit().endOffset();
    } else if (ArchiveReference.isServed(job.topic())) {
      return status.commitOffset();
    }
    var log = new LogName(job.topic().name(), status.log());
    return cluster.awaitResult(cluster.getLatestOffset(log), "the end of log " + log);
  }

  private ArchivedLog openHistory() {
    LogLocation location = job.getLocation();
    if (status.confirmed()) {
      return ArchivedLog.openHistory(store, location, status.historyId());
    }
    StoredHistory history = StoredHistory.findHistory(store, location, status.historyId());
    if (history == null) {
      checkConditionalWrites();
      history = new HistoryPlanner(cluster, store, job).planHistory();
      var planned = new ArchivedLog(store, location, history);
      EarlierIds.visitPages(
          planned,
          job.topic().getFirstOffset(),
          (exact, resumeKey) -> archivePage(planned, exact, resumeKey));
      confirmHistory();
      history = history.storeHistory(store, location);
    }
    store.syncObject(StoredHistory.formatKey(location, status.historyId()));
    return new ArchivedLog(store, location, history);
  }

  /** Returns the verified page, which another archiver or an ancestor may have stored. */
  private EarlierIdPage archivePage(ArchivedLog archive, boolean exact, byte[] resumeKey) {
    String key = EarlierIdPage.formatKey(job.getLocation(), status.historyId(), exact, resumeKey);
    try {
      EarlierIdPage page = EarlierIds.readPage(archive, exact, resumeKey);
      store.syncObject(key);
      return page;
    } catch (ArchiveIntegrityException _) {
      var log = new LogName(job.topic().name(), status.log());
      Response.RequestIdPage page =
          cluster.awaitResult(
              cluster.listRequestIds(log, archive.getHistory().startOffset(), exact, resumeKey),
              "the client index of log " + log);
      confirmHistory();
      new EarlierIdPage(page.rows(), page.resumeKey()).storePage(store, key);
      return EarlierIdPage.readPage(store, key);
    }
  }

  /** In a store that ignores the condition, a paused archiver would replace a verified object. */
  private void checkConditionalWrites() {
    String key = MarkedObjectStore.MARKER_KEY;
    List<byte[]> content = List.of(key.getBytes(UTF_8));
    store.createObject(key, content);
    if (store.createObject(key, content)) {
      throw new ObjectStoreException(
          "the store has overwritten %s; it must support If-None-Match"
              .formatted(store.formatUrl(key)),
          null);
    }
  }

  /** Verifies and reports the objects after the archived offset, and returns their end. */
  private ChainEnd adoptObjects(ArchivedLog archive) {
    StoredHistory history = archive.getHistory();
    ArchiveObject last = archive.findLastObject();
    ChainEnd lastEnd =
        last == null ? new ChainEnd(history.startOffset(), Digests.NONE) : last.getEnd();
    // Whoever stored the history has verified the objects below its fork.
    ChainEnd end =
        status.confirmed()
            ? new ChainEnd(status.archivedOffset(), status.digest())
            : new ChainEnd(history.forkOffset(), history.parentDigest());
    if (lastEnd.offset() < end.offset()) {
      throw archive.createMissingFailure(lastEnd.offset());
    }
    if (last != null && !LogComparator.isPrefixOfLog(cluster, job, archive, last)) {
      throw ArchiveIntegrityException.createForeign(
          last.getUrl(), "its entries differ from those of log " + job.getLocation());
    }
    while (end.offset() < lastEnd.offset()) {
      end = verifyObject(store, archive.getSuccessor(end)).getEnd();
    }
    if (!end.digest().equals(lastEnd.digest())) {
      throw ArchiveIntegrityException.createForeign(
          requireNonNull(last).getUrl(), "it does not have the verified digest=" + end.digest());
    }
    if (!status.confirmed()
        || lastEnd.offset() > status.archivedOffset()
        || (!status.failure().isEmpty() && lastEnd.offset() >= status.commitOffset())) {
      reportEnd(lastEnd);
    }
    return lastEnd;
  }

  private BuiltObject buildObject(BatchStream stream, ChainEnd previous) {
    var builder = new ObjectBuilder(job.getLocation(), status.historyId(), previous);
    do {
      stream.transferNext(builder);
    } while (builder.getEndOffset() < targetOffset
        && (builder.getEndOffset() == previous.offset() || !builder.isFull(objectBytes)));
    List<byte[]> parts = builder.finishObject(findTrimOffset(builder.getEndOffset()));
    return new BuiltObject(builder.getName().formatKey(), parts, builder.getEnd());
  }

  /** Returns whether the chain now ends with {@code object}. */
  private boolean uploadObject(ArchivedLog archive, ChainEnd previous, BuiltObject object) {
    confirmHistory();
    if (!store.createObject(object.key(), object.parts())) {
      // Another archiver is working on this log, or else the next job adopts the object.
      return false;
    }
    ChainEnd end = verifyObject(store, archive.getSuccessor(previous)).getEnd();
    reportEnd(end);
    if (IdSummarizer.isDue(end)) {
      summarizeIds(archive, end);
    }
    return end.equals(object.end());
  }

  private void confirmHistory() {
    sendReport(
        new AdminRequest.CheckArchiveHistory(job.topic().name(), status.log(), status.historyId()));
  }

  private void reportEnd(ChainEnd end) {
    sendReport(
        new AdminRequest.ReportArchivedOffset(
            job.topic().name(),
            status.log(),
            status.historyId(),
            end.offset(),
            end.digest(),
            end.timestampMs()));
    reportedOffset = end.offset();
  }

  private void sendReport(AdminRequest request) {
    if (cluster.awaitResult(cluster.sendAdminRequest(request), "the controllers")
        instanceof AdminResponse.Failure failure) {
      throw new ChainlogException(ErrorCode.UNAVAILABLE, failure.message());
    }
  }
}
