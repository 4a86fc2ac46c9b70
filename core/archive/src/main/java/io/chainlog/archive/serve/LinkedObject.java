package io.chainlog.archive.serve;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.archive.ArchiveReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An object whose link to a neighbour holds, so that it can be served.
 *
 * @param successor null if the next object is absent or unreadable
 * @param runs the object's blocks, in the groups that one request reads
 */
record LinkedObject(
    ArchiveReference reference,
    ArchivedLog log,
    ArchiveObject object,
    @Nullable ArchiveObject successor,
    List<List<EntryBlock>> runs) {

  /** Checks the link to the successor. Without one, it checks that to the predecessor. */
  static LinkedObject linkObject(
      ArchiveReference reference, ArchivedLog log, ArchiveObject object) {
    ChainEnd end = object.getEnd();
    ArchiveObject successor;
    try {
      successor = ArchiveObject.openObject(log.getStore(), log.getName(end.offset()));
    } catch (ArchiveIntegrityException _) {
      successor = null;
    }
    if (successor != null) {
      log.checkLink(end, successor);
    } else {
      log.checkPredecessor(object);
    }
    return new LinkedObject(
        reference, log, object, successor, ArchiveObject.splitBlocks(object.getFooter().blocks()));
  }

  long getEndOffset() {
    return object.getFooter().getEndOffset();
  }

  boolean containsOffset(long offset) {
    return object.getName().firstOffset() <= offset && offset < getEndOffset();
  }

  List<EntryBlock> findRun(long offset) {
    return runs.stream()
        .filter(run -> run.getLast().endOffset() > offset)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the offsets around {@code offset} that have no entries, or null if it has one. */
  @Nullable OffsetRange findGap(long offset) {
    OffsetRange lost = log.findLostRange(offset);
    EntryBlock block = object.getFooter().findBlock(offset);
    return lost == null && block.isGap()
        ? new OffsetRange(block.firstOffset(), block.endOffset())
        : lost;
  }
}
