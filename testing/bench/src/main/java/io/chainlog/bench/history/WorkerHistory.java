package io.chainlog.bench.history;

import java.io.Serializable;
import java.util.stream.Stream;

/** Everything that the clients of one worker sent and got back. */
public final class WorkerHistory implements Serializable {
  private static final long serialVersionUID = 1;

  private final AppendHistory appends = new AppendHistory();
  private final LongTable duplicates = new LongTable(2);
  private final LongTable latestAnswers = new LongTable(3);
  private final LongTable pointReads = new LongTable(4);

  /**
   * An acknowledged append that was sent again.
   *
   * @param result as in {@link AppendHistory#setResult}
   */
  public record Duplicate(int appendIndex, long result) {}

  /**
   * An answer to a latest-offset query.
   *
   * @param knownEndOffset the end of the log that acknowledgements and answers had shown to the
   *     same process before the query started
   */
  public record LatestAnswer(int log, long knownEndOffset, long answer) {}

  /**
   * A read that started after its process had seen an acknowledgement at or above {@code offset}.
   *
   * @param acknowledgedEntryId the append acknowledged at {@code offset}, or {@code ABSENT} if the
   *     worker does not know it
   */
  public record PointRead(int log, long offset, long acknowledgedEntryId, long readEntryId) {}

  public AppendHistory getAppends() {
    return appends;
  }

  public void addDuplicate(Duplicate duplicate) {
    duplicates.addRow(duplicate.appendIndex(), duplicate.result());
  }

  public void addLatestAnswer(LatestAnswer answer) {
    latestAnswers.addRow(answer.log(), answer.knownEndOffset(), answer.answer());
  }

  public void addPointRead(PointRead read) {
    pointReads.addRow(read.log(), read.offset(), read.acknowledgedEntryId(), read.readEntryId());
  }

  public Stream<Duplicate> streamDuplicates() {
    return duplicates.mapRows(row -> new Duplicate((int) row[0], row[1]));
  }

  public Stream<LatestAnswer> streamLatestAnswers() {
    return latestAnswers.mapRows(row -> new LatestAnswer((int) row[0], row[1], row[2]));
  }

  public Stream<PointRead> streamPointReads() {
    return pointReads.mapRows(row -> new PointRead((int) row[0], row[1], row[2], row[3]));
  }
}
