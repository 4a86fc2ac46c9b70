package io.chainlog.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchWindowTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int DURATION_SECONDS = 30;

  private record Fetch(long startNanos, long replyNanos, int byteCount) {}

  private final FetchWindow window = new FetchWindow();

  @ParameterizedTest
  @CsvSource({"12, 1", "100, 1", "1000, 1", "100, 30"})
  void fillsLinkAndKeepsItsQueueShort(long megabytesPerSecond, long roundTripMs) {
    var fetches = new ArrayDeque<Fetch>();
    long linkIdleNanos = 0;
    long maxQueueNanos = 0;
    long copiedBytes = 0;
    for (long nowNanos = 0; nowNanos < DURATION_SECONDS * 1000 * MILLISECOND_NANOS; ) {
      while (window.hasCapacity(nowNanos)) {
        int byteCount = window.getFetchBytes();
        maxQueueNanos = Math.max(maxQueueNanos, linkIdleNanos - nowNanos);
        linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + byteCount * 1000L / megabytesPerSecond;
        fetches.add(
            new Fetch(nowNanos, linkIdleNanos + roundTripMs * MILLISECOND_NANOS, byteCount));
        window.recordFetch(nowNanos);
      }
      Fetch fetch = fetches.remove();
      nowNanos = fetch.replyNanos;
      copiedBytes += fetch.byteCount;
      window.recordReply(fetch.startNanos, nowNanos, fetch.byteCount);
    }

    assertThat(copiedBytes / DURATION_SECONDS).isGreaterThan(megabytesPerSecond * 900_000);
    // The minimum window alone takes 26 ms at 12 MB/s.
    assertThat(maxQueueNanos / MILLISECOND_NANOS).isLessThan(roundTripMs + 30);
  }

  @Test
  void stopsCountingUnansweredFetch() {
    window.recordFetch(0);

    assertThat(window.hasCapacity(MILLISECOND_NANOS)).isFalse();
    assertThat(window.hasCapacity(300 * MILLISECOND_NANOS)).isTrue();
  }

  @Test
  void growsToMinimumRateWhileFetchesAreSlow() {
    window.setPathState(MILLISECOND_NANOS, 32e6);
    window.recordReply(0, MILLISECOND_NANOS, window.getFetchBytes());

    for (int count = 0; count < 1000; count++) {
      while (window.hasCapacity(0)) {
        window.recordFetch(0);
      }
      window.recordReply(0, 100 * MILLISECOND_NANOS, window.getFetchBytes());
    }

    assertThat(window.getFetchBytes()).isEqualTo(BulkPacer.CHUNK_BYTES);
  }
}
