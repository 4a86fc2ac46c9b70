package io.chainlog.bench.history;

import io.chainlog.bench.traffic.EntryIds;
import java.io.Serializable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The consecutive entries that one reader received from one log, in 8 bytes each. */
public final class LogImage implements Serializable {
  private static final long serialVersionUID = 1;

  private final String readerName;
  private final int log;
  private final long startOffset;
  private final LongList entryIds = new LongList();
  private long nextOffset;
  private @Nullable Anomaly firstAnomaly;

  /** A delivery that was out of sequence, or that differed from an earlier pass. */
  public record Anomaly(long expectedOffset, long offset, long entryId) implements Serializable {}

  public LogImage(String readerName, int log, long startOffset) {
    this.readerName = readerName;
    this.log = log;
    this.startOffset = startOffset;
    this.nextOffset = startOffset;
  }

  /** Records a delivery. The image stops growing at the first anomaly. */
  public void addEntry(long offset, long entryId) {
    if (firstAnomaly == null) {
      if (offset != nextOffset || (offset < getEndOffset() && getEntryId(offset) != entryId)) {
        firstAnomaly = new Anomaly(nextOffset, offset, entryId);
      } else if (offset == getEndOffset()) {
        entryIds.add(entryId);
      }
    }
    nextOffset = offset + 1;
  }

  /** Starts another pass over the log, which is compared with the earlier ones. */
  public void rewindReader() {
    nextOffset = startOffset;
  }

  /** Returns {@link EntryIds#ABSENT} outside the image. */
  public long getEntryId(long offset) {
    return offset >= startOffset && offset < getEndOffset()
        ? entryIds.get((int) (offset - startOffset))
        : EntryIds.ABSENT;
  }

  public LongStream streamEntryIds() {
    return entryIds.stream();
  }

  public String getReaderName() {
    return readerName;
  }

  public int getLog() {
    return log;
  }

  public long getStartOffset() {
    return startOffset;
  }

  /** Exclusive. */
  public long getEndOffset() {
    return startOffset + entryIds.size();
  }

  public long getNextOffset() {
    return nextOffset;
  }

  public @Nullable Anomaly getFirstAnomaly() {
    return firstAnomaly;
  }
}
