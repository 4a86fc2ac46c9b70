package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.Digests;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.store.ArchiveIntegrityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Reads every object of a history and its ancestors, and collects all problems. */
public final class ArchiveVerifier {
  private static final int MAX_PENDING_OBJECTS = 8;

  /** {@code problems} has one sentence for each missing, damaged or foreign object. */
  public record Report(
      long historyId, long startOffset, long endOffset, long objectCount, List<String> problems) {}

  private ArchiveVerifier() {}

  /** Skips the objects whose entries are all older than {@code fromTimeMs}. */
  public static Report verifyLog(ArchivedLog log, long fromTimeMs, Executor executor) {
    ObjectName last = fromTimeMs > 0 ? log.findLastName() : null;
    long startOffset =
        last == null
            ? log.getStartOffset()
            : log.getObject(log.findOffsetByTime(fromTimeMs, last)).getName().firstOffset();
    List<ObjectName> names = log.listNames(startOffset, Long.MAX_VALUE);
    var objects =
        new OrderedPrefetcher<>(
            names.stream()
                .<Supplier<ArchiveObject>>map(name -> () -> verifyObject(log, name))
                .iterator(),
            executor,
            MAX_PENDING_OBJECTS);
    var problems = new ArrayList<String>();
    long endOffset = startOffset;
    // Null after an object whose end is unknown.
    ChainEnd previous =
        startOffset == log.getHistory().startOffset()
            ? new ChainEnd(startOffset, Digests.NONE)
            : null;
    while (objects.hasNext()) {
      ChainEnd expected = previous;
      previous = null;
      try {
        ArchiveObject object = objects.next();
        previous = object.getEnd();
        endOffset = previous.offset();
        if (expected != null) {
          log.checkLink(expected, object);
        }
        if (endOffset == log.getHistory().forkOffset()) {
          log.checkFork(object);
        }
      } catch (ArchiveIntegrityException e) {
        problems.add(e.getMessage());
      }
    }
    if (previous != null && endOffset < log.getHistory().forkOffset()) {
      problems.add(log.createMissingFailure(endOffset).getMessage());
    }
    ArchivedRequestIds.findSummaryProblem(log).ifPresent(problems::add);
    return new Report(log.getHistory().historyId(), startOffset, endOffset, names.size(), problems);
  }

  /** Checks the object that the controllers record as the last verified one. */
  public static Optional<String> findEndProblem(ArchivedLog log, long endOffset, String digest) {
    try {
      ArchiveObject object = endOffset > log.getStartOffset() ? log.getObject(endOffset - 1) : null;
      if (object != null && !object.getEnd().digest().equals(digest)) {
        throw ArchiveIntegrityException.createForeign(
            object.getUrl(), "it does not have the verified digest=" + digest);
      }
      return Optional.empty();
    } catch (ArchiveIntegrityException e) {
      return Optional.of(e.getMessage());
    }
  }

  private static ArchiveObject verifyObject(ArchivedLog log, ObjectName name) {
    ArchiveObject object = ArchiveObject.openObject(log.getStore(), name);
    object.verifyIndexes();
    return object;
  }
}
