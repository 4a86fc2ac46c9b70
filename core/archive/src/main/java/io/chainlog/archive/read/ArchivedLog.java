package io.chainlog.archive.read;

import static java.util.Objects.requireNonNull;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.ExpiryMarkers;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One history of an archived log: its own objects, and those of its ancestors below each fork. The
 * methods that return objects throw {@link ArchiveIntegrityException} instead of skipping one.
 */
public final class ArchivedLog {
  private static final int FIRST_PAGE_SIZE = 16;
  private static final int MAX_PAGE_SIZE = 1000;

  private final ObjectStore store;
  private final LogLocation location;
  private final StoredHistory history;

  /** Null until it is needed. */
  private @Nullable ArchivedLog parent;

  /** Negative until it is needed. */
  private volatile long expiredOffset = -1;

  public ArchivedLog(ObjectStore store, LogLocation location, StoredHistory history) {
    this.store = store;
    this.location = location;
    this.history = history;
  }

  public static ArchivedLog openHistory(ObjectStore store, LogLocation location, long historyId) {
    return new ArchivedLog(store, location, StoredHistory.readHistory(store, location, historyId));
  }

  public ObjectStore getStore() {
    return store;
  }

  public LogLocation getLocation() {
    return location;
  }

  public StoredHistory getHistory() {
    return history;
  }

  /** Returns the first offset whose entry has not expired. */
  public long getStartOffset() {
    if (expiredOffset < 0) {
      expiredOffset = ExpiryMarkers.readExpiredOffset(store, location);
    }
    return Math.max(history.startOffset(), expiredOffset);
  }

  /** Applies an expiry that the controllers have committed, and whose marker may not exist yet. */
  public ArchivedLog raiseStartOffset(long offset) {
    expiredOffset = Math.max(getStartOffset(), offset);
    return this;
  }

  /** Returns the range around {@code offset} whose entries must not be served, if there is one. */
  public @Nullable OffsetRange findLostRange(long offset) {
    return OffsetRanges.findRange(history.lostRanges(), offset);
  }

  /** Returns the last object of this history itself that starts at or below {@code offset}. */
  public @Nullable ObjectName findOwnName(long offset) {
    List<ObjectName> names =
        offset < history.forkOffset() ? List.of() : createName(offset).listDescending(store, 1);
    return names.isEmpty() ? null : names.getFirst();
  }

  /** Returns the last object that starts at or below {@code offset}, whichever history owns it. */
  public @Nullable ObjectName findName(long offset) {
    ArchivedLog owner = findOwner(offset);
    ObjectName name = owner.findOwnName(offset);
    return name != null || !owner.hasParent() ? name : findName(owner.history.forkOffset() - 1);
  }

  /** Like {@link #findLastObject}, but does not depend on that object being intact. */
  public @Nullable ObjectName findLastName() {
    ObjectName name = findOwnName(Long.MAX_VALUE);
    return name != null || !hasParent() ? name : requireNonNull(findLastObject()).getName();
  }

  /** Returns the last object, or null if there is none. A missing last object is not detected. */
  public @Nullable ArchiveObject findLastObject() {
    ObjectName name = findOwnName(Long.MAX_VALUE);
    if (name != null) {
      return ArchiveObject.openObject(store, name);
    }
    if (!hasParent()) {
      return null;
    }
    ArchiveObject last = getObject(history.forkOffset() - 1);
    checkFork(last);
    return last;
  }

  /** Returns the object that contains {@code offset}, which is at least the start offset. */
  public ArchiveObject getObject(long offset) {
    ArchivedLog owner = findOwner(offset);
    ObjectName name = owner.findOwnName(offset);
    if (name == null) {
      throw createMissingFailure(owner.history.forkOffset());
    }
    ArchiveObject object = ArchiveObject.openObject(store, name);
    if (object.getEnd().offset() <= offset) {
      throw createMissingFailure(object.getEnd().offset());
    }
    return object;
  }

  /** Returns the object that continues {@code previous}. */
  public ArchiveObject getSuccessor(ChainEnd previous) {
    ArchiveObject next = ArchiveObject.openObject(store, getName(previous.offset()));
    checkLink(previous, next);
    return next;
  }

  /**
   * Returns the name of the object that starts at {@code firstOffset}, whether or not it exists.
   */
  public ObjectName getName(long firstOffset) {
    return findOwner(firstOffset).createName(firstOffset);
  }

  public ArchiveIntegrityException createMissingFailure(long firstOffset) {
    return ArchiveObject.createMissingFailure(store, getName(firstOffset));
  }

  /** Requires that {@code next} was written as the successor of the object at {@code previous}. */
  public void checkLink(ChainEnd previous, ArchiveObject next) {
    if (next.getName().firstOffset() > previous.offset()) {
      throw createMissingFailure(previous.offset());
    }
    if (next.getName().firstOffset() < previous.offset()
        || !next.getFooter().previousDigest().equals(previous.digest())) {
      ObjectName name =
          findOwner(previous.offset() - 1).findOwnName(next.getName().firstOffset() - 1);
      throw ArchiveIntegrityException.createForeign(
          name == null ? next.getUrl() : next.getUrl() + " or " + store.formatUrl(name.formatKey()),
          "the hash chain breaks at offset=" + next.getName().firstOffset());
    }
  }

  /**
   * Checks the link of an object that has no successor to vouch for it. An unreadable predecessor
   * proves nothing.
   */
  public void checkPredecessor(ArchiveObject object) {
    long firstOffset = object.getName().firstOffset();
    if (firstOffset <= getStartOffset()) {
      return;
    }
    ArchiveObject previous;
    try {
      previous = getObject(firstOffset - 1);
    } catch (ArchiveIntegrityException _) {
      return;
    }
    checkLink(previous.getEnd(), object);
  }

  /** Returns the objects that start from {@code fromOffset} to {@code toOffset} (exclusive). */
  public List<ObjectName> listNames(long fromOffset, long toOffset) {
    var names = new ArrayList<ObjectName>();
    int pageSize = FIRST_PAGE_SIZE;
    for (long offset = toOffset - 1; offset >= Math.max(fromOffset, getStartOffset()); ) {
      ArchivedLog owner = findOwner(offset);
      List<ObjectName> page = owner.createName(offset).listDescending(store, pageSize);
      page.stream().filter(name -> name.firstOffset() >= fromOffset).forEach(names::add);
      offset =
          (page.size() < pageSize ? owner.history.forkOffset() : page.getLast().firstOffset()) - 1;
      pageSize = Math.min(4 * pageSize, MAX_PAGE_SIZE);
    }
    return names.reversed();
  }

  /**
   * Returns an offset below which every entry is older than {@code timestampMs}. It is that of the
   * first block with a later entry, or at most that of {@code last}, or of the gaps just before it.
   */
  public long findOffsetByTime(long timestampMs, ObjectName last) {
    return findFirstOffset(block -> block.lastTimestampMs() < timestampMs, last);
  }

  /** Like {@link #findOffsetByTime}. {@code isOlder} holds for all blocks up to some offset. */
  public long findFirstOffset(Predicate<EntryBlock> isOlder, ObjectName last) {
    long lowOffset = getStartOffset();
    long highOffset = last.firstOffset();
    // Offline objects are the oldest. The result is certain once a later block is older too.
    ObjectStoreException offlineFailure = null;
    while (lowOffset < highOffset) {
      long offset = lowOffset + (highOffset - lowOffset) / 2;
      ObjectFooter footer;
      try {
        footer = getObject(offset).getFooter();
      } catch (ObjectStoreException e) {
        if (!e.isOffline()) {
          throw e;
        }
        offlineFailure = e;
        lowOffset = offset + 1;
        continue;
      }
      long olderEndOffset =
          footer.blocks().stream()
              .filter(isOlder)
              .mapToLong(EntryBlock::endOffset)
              .max()
              .orElse(footer.getFirstOffset());
      if (olderEndOffset > footer.getFirstOffset()) {
        lowOffset = olderEndOffset;
        offlineFailure = null;
      }
      highOffset = olderEndOffset < footer.getEndOffset() ? olderEndOffset : highOffset;
    }
    if (offlineFailure != null) {
      throw offlineFailure;
    }
    return skipGapsBackwards(highOffset);
  }

  /** Returns whether this history shares exactly the objects below {@code offset} with another. */
  boolean forksFrom(long historyId, long offset) {
    return hasParent()
        && (history.parentId() == historyId
            ? history.forkOffset() > offset
            : getParent().forksFrom(historyId, offset));
  }

  /** Requires that {@code last} is the object from which this history continues. */
  void checkFork(ArchiveObject last) {
    if (!last.getEnd().digest().equals(history.parentDigest())) {
      throw ArchiveIntegrityException.createForeign(
          last.getUrl(), "historyId=%d continues another object".formatted(history.historyId()));
    }
  }

  boolean hasParent() {
    return history.forkOffset() > history.startOffset();
  }

  /** The lost entries of a gap can have any time up to that of the next entry. */
  private long skipGapsBackwards(long endOffset) {
    long offset = endOffset;
    while (offset > getStartOffset()) {
      EntryBlock block = getObject(offset - 1).getFooter().findBlock(offset - 1);
      if (!block.isGap()) {
        break;
      }
      offset = block.firstOffset();
    }
    return offset;
  }

  private ArchivedLog findOwner(long offset) {
    ArchivedLog owner = this;
    while (offset < owner.history.forkOffset() && owner.hasParent()) {
      owner = owner.getParent();
    }
    return owner;
  }

  synchronized ArchivedLog getParent() {
    if (parent == null) {
      parent = openHistory(store, location, history.parentId());
    }
    return parent;
  }

  private ObjectName createName(long firstOffset) {
    return new ObjectName(location, history.historyId(), firstOffset);
  }
}
