package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Reads of entries that are only on disk, while many large reads wait for the pacer. */
class ReadPacingScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 3;
  private static final int PAYLOAD_BYTES = 64 << 10;
  private static final int LARGE_ENTRY_COUNT = 8;
  private static final int QUEUED_READ_COUNT = 4000;

  private final List<List<Response>> queuedReads = new ArrayList<>();

  @BeforeEach
  void queueLargeReads() {
    startChain(2);
    for (int index = 0; index < LARGE_ENTRY_COUNT; index++) {
      byte[] entry =
          EntryFormat.encodeEntry(
              CLIENT_ID.getBytes(UTF_8), createRequestId(), new byte[PAYLOAD_BYTES]);
      waitForResponse(sendEntry(nodeA, entry));
    }
    runFor(100);
    for (int index = 0; index < QUEUED_READ_COUNT; index++) {
      queuedReads.add(sendRead(1 << 20));
    }
  }

  @RepeatedTest(REPETITION_COUNT)
  void answersPointReadBeforeQueuedLargeReads() {
    assertThat(waitForResponse(sendRead(1))).isInstanceOf(Response.Entries.class);

    assertMostReadsStillWait();
    assertThat(waitForResponse(queuedReads.getFirst())).isInstanceOf(Response.Entries.class);
  }

  @RepeatedTest(REPETITION_COUNT)
  void letsRecentSubscriptionCatchUpBeforeQueuedLargeReads() {
    List<Response> responses =
        client.sendRequest(nodeB, id -> new Request.Subscribe(id, LOG_ID, 0, 4 << 20));
    long endOffset = log.getCommitOffset();

    while (findEndOffset(responses) < endOffset) {
      appendEntries(1);
      assertMostReadsStillWait();
    }
  }

  private List<Response> sendRead(int maxBytes) {
    return client.sendRequest(
        nodeB, id -> new Request.Read(id, LOG_ID, 0, LARGE_ENTRY_COUNT, maxBytes));
  }

  private void assertMostReadsStillWait() {
    assertThat(queuedReads.stream().filter(List::isEmpty).count())
        .isGreaterThan(QUEUED_READ_COUNT * 9 / 10);
  }

  private static long findEndOffset(List<Response> responses) {
    long endOffset = 0;
    for (Response response : responses) {
      if (response instanceof Response.Entries entries && !entries.batches().isEmpty()) {
        endOffset = entries.batches().getLast().getEndOffset();
      }
    }
    return endOffset;
  }
}
