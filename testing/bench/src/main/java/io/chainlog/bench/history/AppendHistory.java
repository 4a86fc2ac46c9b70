package io.chainlog.bench.history;

import java.io.Serializable;

/**
 * The appends of one worker in submission order, in 40 bytes each. A client belongs to one worker.
 * Times count from the start of the first phase.
 */
public final class AppendHistory implements Serializable {
  /** In place of an offset: no result arrived, or the client reported an unknown outcome. */
  public static final long UNKNOWN = -1;

  /** In place of an offset: the client reported that the append changed nothing. */
  public static final long REFUSED = -2;

  /** The intended time of appends outside the phases: preloaded entries and finish markers. */
  public static final long UNTIMED = -1;

  private static final long serialVersionUID = 1;

  private final LongList entryIds = new LongList();
  private final LongList intendedTimes = new LongList();
  private final LongList resultTimes = new LongList();
  private final LongList results = new LongList();
  private final LongList logs = new LongList();

  /** Returns the index of the new append. */
  public int addAppend(long entryId, int log, long intendedNanos) {
    entryIds.add(entryId);
    intendedTimes.add(intendedNanos);
    resultTimes.add(Long.MAX_VALUE);
    results.add(UNKNOWN);
    logs.add(log);
    return entryIds.size() - 1;
  }

  /** Records an offset, {@link #UNKNOWN} or {@link #REFUSED}. */
  public void setResult(int index, long result, long timeNanos) {
    results.set(index, result);
    resultTimes.set(index, timeNanos);
  }

  /** Gives every append without an acknowledgement the time at which the worker stopped waiting. */
  public void closeHistory(long timeNanos) {
    for (int index = 0; index < size(); index++) {
      if (!isAcknowledged(index)) {
        resultTimes.set(index, timeNanos);
      }
    }
  }

  public int size() {
    return entryIds.size();
  }

  public long getEntryId(int index) {
    return entryIds.get(index);
  }

  public int getLog(int index) {
    return (int) logs.get(index);
  }

  public long getIntendedNanos(int index) {
    return intendedTimes.get(index);
  }

  public long getResultNanos(int index) {
    return resultTimes.get(index);
  }

  public long getResult(int index) {
    return results.get(index);
  }

  public boolean isAcknowledged(int index) {
    return results.get(index) >= 0;
  }
}
