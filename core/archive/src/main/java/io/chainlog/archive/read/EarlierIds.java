package io.chainlog.archive.read;

import io.chainlog.archive.format.EarlierIdPage;
import io.chainlog.archive.store.ArchiveIntegrityException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Reads the {@link EarlierIdPage}s of a history. The client index only grows, so the pages of a
 * sequence may come from different times, replicas and ancestors.
 */
public final class EarlierIds {
  private EarlierIds() {}

  /** Returns the intact page of the history or of its nearest ancestor. */
  public static EarlierIdPage readPage(ArchivedLog log, boolean exact, byte[] resumeKey) {
    try {
      return EarlierIdPage.readPage(
          log.getStore(),
          EarlierIdPage.formatKey(
              log.getLocation(), log.getHistory().historyId(), exact, resumeKey));
    } catch (ArchiveIntegrityException e) {
      if (!log.hasParent()) {
        throw e;
      }
      return readPage(log.getParent(), exact, resumeKey);
    }
  }

  /** Returns why the pages are incomplete, for a topic whose logs begin at {@code firstOffset}. */
  public static Optional<String> findProblem(ArchivedLog log, long firstOffset) {
    try {
      visitPages(log, firstOffset, (exact, resumeKey) -> readPage(log, exact, resumeKey));
      return Optional.empty();
    } catch (ArchiveIntegrityException e) {
      return Optional.of(e.getMessage());
    }
  }

  /**
   * Calls {@code pageSource} for each page of the highest ids, and then of the exact ones. A
   * history that starts at the topic's {@code firstOffset} has none.
   */
  public static void visitPages(
      ArchivedLog log, long firstOffset, BiFunction<Boolean, byte[], EarlierIdPage> pageSource) {
    if (log.getHistory().startOffset() <= firstOffset) {
      return;
    }
    for (boolean exact : List.of(false, true)) {
      var resumeKey = new byte[0];
      do {
        resumeKey = pageSource.apply(exact, resumeKey).resumeKey();
      } while (resumeKey.length > 0);
    }
  }
}
