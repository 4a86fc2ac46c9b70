package io.chainlog.archive.upload;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.Digests;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import java.util.ArrayList;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the object from which a new history continues: the last one, of any earlier history, up to
 * which the archive equals the log and is intact. The controllers may have been restored, so their
 * record only saves the verification of objects that it vouches for.
 */
final class HistoryPlanner {
  private record Candidate(ArchivedLog archive, ArchiveObject last) {}

  private final ClusterConnection cluster;
  private final ObjectStore store;
  private final UploadJob job;
  private final ArchivedLogStatus status;

  /** Why the last rejected object was not usable. */
  private @Nullable ArchiveIntegrityException failure;

  HistoryPlanner(ClusterConnection cluster, ObjectStore store, UploadJob job) {
    this.cluster = cluster;
    this.store = store;
    this.job = job;
    this.status = job.log();
  }

  StoredHistory planHistory() {
    var candidates = new ArrayList<Candidate>();
    for (long historyId : job.getLocation().listHistoryIds(store)) {
      try {
        StoredHistory history = StoredHistory.findHistory(store, job.getLocation(), historyId);
        if (history != null && history.startOffset() <= status.trimOffset()) {
          var archive = new ArchivedLog(store, job.getLocation(), history);
          ArchiveObject last = findLastSharedObject(archive);
          if (last != null) {
            candidates.add(new Candidate(archive, last));
          }
        }
      } catch (ArchiveIntegrityException e) {
        failure = e;
      }
    }
    candidates.sort(Comparator.comparingLong(candidate -> -candidate.last().getEnd().offset()));
    StoredHistory best = null;
    for (Candidate candidate : candidates) {
      if (best != null && best.forkOffset() >= candidate.last().getEnd().offset()) {
        break;
      }
      ArchiveObject parent = findLastIntactObject(candidate);
      if (parent != null && (best == null || parent.getEnd().offset() > best.forkOffset())) {
        best =
            new StoredHistory(
                status.historyId(),
                job.timeMs(),
                candidate.archive().getHistory().startOffset(),
                parent.getEnd().offset(),
                parent.getName().historyId(),
                parent.getEnd().digest(),
                status.lostRanges());
      }
    }
    return best != null ? best : planRootHistory();
  }

  private StoredHistory planRootHistory() {
    long trimOffset = status.trimOffset();
    if (trimOffset > job.topic().archive().startOffsets().get(status.log())) {
      throw failure != null
          ? failure
          : ArchiveIntegrityException.createMissing(
              store.formatUrl(job.getLocation().formatDirectory() + "*"),
              "no history has the entries of log %s that were trimmed below offset=%d"
                  .formatted(job.getLocation(), trimOffset));
    }
    return new StoredHistory(
        status.historyId(),
        job.timeMs(),
        trimOffset,
        trimOffset,
        0,
        Digests.NONE,
        status.lostRanges());
  }

  /** Considers the history's own objects that reach the trim offset. */
  private @Nullable ArchiveObject findLastSharedObject(ArchivedLog archive) {
    for (ObjectName name = archive.findOwnName(Long.MAX_VALUE);
        name != null;
        name = archive.findOwnName(name.firstOffset() - 1)) {
      try {
        ArchiveObject object = ArchiveObject.openObject(store, name);
        if (object.getEnd().offset() < status.trimOffset()) {
          return null;
        }
        if (LogComparator.isPrefixOfLog(cluster, job, archive, object)) {
          return object;
        }
      } catch (ArchiveIntegrityException e) {
        failure = e;
      }
    }
    return null;
  }

  /** Verifies the objects whose entries the log could trim once the new history is reported. */
  private @Nullable ArchiveObject findLastIntactObject(Candidate candidate) {
    ArchivedLog archive = candidate.archive();
    long endOffset = candidate.last().getEnd().offset();
    ArchiveObject intact = findReportedObject(archive, endOffset);
    try {
      if (intact == null) {
        // An object that straddles the trim offset cannot be replaced, so it must be intact.
        ArchiveObject first =
            archive.getObject(Math.max(status.trimOffset() - 1, archive.getStartOffset()));
        intact = LogUploader.verifyObject(store, first);
      }
      while (intact.getEnd().offset() < endOffset) {
        intact = LogUploader.verifyObject(store, archive.getSuccessor(intact.getEnd()));
      }
    } catch (ArchiveIntegrityException e) {
      failure = e;
    }
    return intact;
  }

  private @Nullable ArchiveObject findReportedObject(ArchivedLog archive, long endOffset) {
    long offset = status.archivedOffset();
    if (offset > endOffset || offset <= archive.getStartOffset() || offset < status.trimOffset()) {
      return null;
    }
    try {
      ArchiveObject object = archive.getObject(offset - 1);
      return object.getEnd().digest().equals(status.digest()) ? object : null;
    } catch (ArchiveIntegrityException e) {
      failure = e;
      return null;
    }
  }
}
