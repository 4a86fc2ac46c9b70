package io.chainlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.history.WorkerHistory.Duplicate;
import io.chainlog.bench.history.WorkerHistory.LatestAnswer;
import io.chainlog.bench.history.WorkerHistory.PointRead;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import io.chainlog.bench.workload.WorkloadParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad history for each rule, next to good ones that differ as little as possible. */
class HistoryCheckerTest {
  private static final Workload WORKLOAD =
      WorkloadParser.parseWorkload("{\"cluster\": {\"logs\": 1}, \"clients\": {\"count\": 2}}");

  private static final long A0 = EntryIds.createEntryId(0, 0);
  private static final long A1 = EntryIds.createEntryId(0, 1);
  private static final long B0 = EntryIds.createEntryId(1, 0);

  private final WorkerHistory worker = new WorkerHistory();
  private final List<LogImage> images = new ArrayList<>();

  @Test
  void acceptsCorrectHistory() {
    addAppends(A0, 0, B0, 1, A1, 2);
    worker.addDuplicate(new Duplicate(1, 1));
    worker.addDuplicate(new Duplicate(1, AppendHistory.UNKNOWN));
    worker.addLatestAnswer(new LatestAnswer(0, 2, 2));
    worker.addLatestAnswer(new LatestAnswer(0, 2, 3));
    worker.addPointRead(new PointRead(0, 1, EntryIds.ABSENT, B0));
    images.add(createImage(A0, B0));

    assertThat(checkLog(A0, B0, A1)).isEmpty();
  }

  @Test
  void acceptsUnknownOutcomeWhetherOrNotItCommitted() {
    addAppends(A0, 0, B0, AppendHistory.UNKNOWN, A1, AppendHistory.REFUSED);

    assertThat(checkLog(A0)).isEmpty();
    assertThat(checkLog(A0, B0)).isEmpty();
  }

  @Test
  void findsLostAppend() {
    addAppends(A0, 0, A1, 1);

    assertRules(checkLog(A0), Rule.ACKNOWLEDGED_ENTRY_IS_STORED);
    assertThat(checkLog(A0).getFirst().operations().getFirst())
        .contains("client_id=bench-0 request_id=1", "offset 1", "no entry");
  }

  @Test
  void findsAppendThatMovedToAnotherOffset() {
    addAppends(A0, 0, B0, 1);

    assertRules(checkLog(B0, A0), Rule.ACKNOWLEDGED_ENTRY_IS_STORED);
  }

  @Test
  void findsRetryThatWasAppendedTwice() {
    addAppends(A0, AppendHistory.UNKNOWN);

    assertRules(checkLog(A0, A0), Rule.ENTRY_IS_UNIQUE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, AppendHistory.REFUSED})
  void findsDuplicateWithAnotherResult(long result) {
    addAppends(A0, 0);
    worker.addDuplicate(new Duplicate(0, result));

    assertRules(checkLog(A0), Rule.DUPLICATE_GETS_ORIGINAL_OFFSET);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void findsReaderThatRepeatsOrSkipsAnOffset(long secondOffset) {
    addAppends(A0, 0, B0, 1, A1, 2);
    images.add(createImage(A0));
    images.getFirst().addEntry(secondOffset, secondOffset == 0 ? A0 : A1);

    assertRules(checkLog(A0, B0, A1), Rule.READS_HAVE_NO_GAPS);
  }

  @Test
  void findsReaderOrMemberWithAnotherEntry() {
    addAppends(A0, 0, B0, 1);
    images.add(createImage(A0, A1));

    assertRules(checkLog(A0, B0), Rule.READERS_AGREE);
  }

  @Test
  void findsReplayThatDiffersFromItsFirstPass() {
    addAppends(A0, 0);
    images.add(createImage(A0));
    images.getFirst().rewindReader();
    images.getFirst().addEntry(0, B0);

    assertRules(checkLog(A0), Rule.READERS_AGREE);
  }

  @Test
  void findsPointReadOfAnotherEntry() {
    addAppends(A0, 0);
    worker.addPointRead(new PointRead(0, 0, A0, EntryIds.INVALID));

    assertRules(checkLog(A0), Rule.READERS_AGREE);
  }

  @Test
  void findsEntryThatNobodySent() {
    addAppends(A0, 0);

    assertRules(checkLog(A0, B0), Rule.ENTRY_WAS_SENT);
    assertRules(checkLog(A0, EntryIds.INVALID), Rule.ENTRY_WAS_SENT);
    assertRules(checkLog(A0, EntryIds.createEntryId(2, 0)), Rule.ENTRY_WAS_SENT);
  }

  @Test
  void findsStaleLatestOffset() {
    addAppends(A0, 0);
    worker.addLatestAnswer(new LatestAnswer(0, 1, 0));

    assertRules(checkLog(A0), Rule.ANSWER_IS_CURRENT);
  }

  @Test
  void findsReadThatMissesAnAcknowledgedAppend() {
    addAppends(A0, 0);
    worker.addPointRead(new PointRead(0, 0, A0, EntryIds.ABSENT));

    assertRules(checkLog(A0), Rule.ANSWER_IS_CURRENT);
  }

  @Test
  void findsLatestOffsetThatCountsAnUncommittedEntry() {
    addAppends(A0, 0);
    worker.addLatestAnswer(new LatestAnswer(0, 1, 2));

    assertRules(checkLog(A0), Rule.ANSWER_IS_COMMITTED);
  }

  @Test
  void findsDeliveryOfAnUncommittedEntry() {
    addAppends(A0, 0, B0, AppendHistory.UNKNOWN);
    images.add(createImage(A0, B0));

    assertRules(checkLog(A0), Rule.ANSWER_IS_COMMITTED);
  }

  @Test
  void findsRefusedAppendInTheLog() {
    addAppends(A0, AppendHistory.REFUSED);

    assertRules(checkLog(A0), Rule.REFUSAL_CHANGES_NOTHING);
  }

  @Test
  void findsTwoHeadsThatAcknowledgedOneOffset() {
    addAppends(A0, 0, B0, 0);

    assertRules(checkLog(A0), Rule.ACKNOWLEDGED_ENTRY_IS_STORED, Rule.OFFSET_IS_ACKNOWLEDGED_ONCE);
  }

  @Test
  void findsReorderedAppendsOfOneClient() {
    addAppends(A0, 1, A1, 0);

    assertRules(checkLog(A1, A0), Rule.OFFSETS_FOLLOW_SUBMISSION);
  }

  @Test
  void digestsShowWhetherAnotherShardsAppendsAreInTheLog() {
    int senderIndex =
        new TrafficPlan(WORKLOAD, new Shard(0, 2)).findShardIndex(EntryIds.getClientIndex(B0));
    var owner = new TrafficPlan(WORKLOAD, new Shard(1 - senderIndex, 2));
    var sender = new TrafficPlan(WORKLOAD, new Shard(senderIndex, 2));
    long marker = EntryIds.createEntryId(EntryIds.FIRST_MARKER_CLIENT + senderIndex, 0);
    addAppends(B0, 1, marker, 2);
    List<LogDigest> acknowledged =
        DigestChecker.digestAcknowledgements(sender, List.of(worker), Set.of());
    Function<LogImage, List<Violation>> compare =
        image ->
            DigestChecker.compareDigests(
                Stream.concat(acknowledged.stream(), DigestChecker.digestLog(owner, image).stream())
                    .toList());

    assertThat(compare.apply(createImage(A0, B0, marker))).isEmpty();
    assertRules(compare.apply(createImage(B0, A0, marker)), Rule.DIGESTS_AGREE);
    assertRules(compare.apply(createImage(A0, A1, marker)), Rule.DIGESTS_AGREE);
    assertRules(compare.apply(createImage(B0, B0, marker)), Rule.DIGESTS_AGREE);
  }

  @Test
  void checksAnswersAboutAnotherShardsLogAgainstOwnAcknowledgements() {
    addAppends(B0, 1, EntryIds.createEntryId(EntryIds.FIRST_MARKER_CLIENT + 1, 0), 2);
    worker.addPointRead(new PointRead(0, 1, B0, A0));
    worker.addLatestAnswer(new LatestAnswer(0, 0, 4));

    assertRules(
        HistoryChecker.checkHistory(
            new TrafficPlan(WORKLOAD, new Shard(1, 2)), List.of(worker), Map.of(), List.of()),
        Rule.READERS_AGREE,
        Rule.ANSWER_IS_COMMITTED);
  }

  /** Takes pairs of an entry id and its result. */
  private void addAppends(long... pairs) {
    for (int index = 0; index < pairs.length; index += 2) {
      AppendHistory appends = worker.getAppends();
      appends.setResult(appends.addAppend(pairs[index], 0, 0), pairs[index + 1], 0);
    }
  }

  private static LogImage createImage(long... entryIds) {
    var image = new LogImage("reader", 0, 0);
    for (long entryId : entryIds) {
      image.addEntry(image.getNextOffset(), entryId);
    }
    return image;
  }

  private List<Violation> checkLog(long... entryIds) {
    return HistoryChecker.checkHistory(
        new TrafficPlan(WORKLOAD, Shard.WHOLE),
        List.of(worker),
        Map.of(0, createImage(entryIds)),
        images);
  }

  private static void assertRules(List<Violation> violations, Rule... expectedRules) {
    assertThat(violations)
        .extracting(violation -> violation.promise() + violation.summary())
        .containsExactlyElementsOf(
            Arrays.stream(expectedRules).map(rule -> rule.promise + rule.summary).toList());
  }
}
