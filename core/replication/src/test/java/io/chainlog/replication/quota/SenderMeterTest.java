package io.chainlog.replication.quota;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.chainlog.cluster.Sender;
import io.chainlog.cluster.SenderRate;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.AppendView;
import org.junit.jupiter.api.Test;

final class SenderMeterTest {
  private final SenderMeter meter = new SenderMeter(0);

  @Test
  void findsTheHeavySendersAmongThousandsOfDevices() {
    for (int index = 0; index < 40_000; index++) {
      recordAppend("device-" + index % 5000, 1000);
      recordAppend(index % 4 == 0 ? "second" : "first", 1000);
    }
    meter.handleTick(SenderMeter.WINDOW_NANOS);

    assertThat(meter.getHeaviestSenders())
        .extracting(SenderRate::sender)
        .containsExactly(new Sender("id", "first"), new Sender("id", "second"));
    assertThat(meter.getHeaviestSenders().getFirst().bytesPerSecond())
        .isCloseTo(15_000_000L, withinPercentage(10));
    meter.handleTick(2 * SenderMeter.WINDOW_NANOS);
    assertThat(meter.getHeaviestSenders()).isEmpty();
  }

  @Test
  void listsAThrottledSenderUntilItsPauseEnds() {
    recordAppend("paused", 100_000);
    meter.recordThrottle(new Sender("id", "paused"), 5 * SenderMeter.WINDOW_NANOS);

    for (int window = 1; window <= 5; window++) {
      meter.handleTick(window * SenderMeter.WINDOW_NANOS);
      assertThat(meter.getHeaviestSenders())
          .extracting(rate -> rate.bytesPerSecond() / 1000)
          .containsExactly(10L);
    }
    meter.handleTick(6 * SenderMeter.WINDOW_NANOS);
    assertThat(meter.getHeaviestSenders()).isEmpty();
  }

  private void recordAppend(String clientId, int payloadBytes) {
    byte[] entry = EntryFormat.encodeEntry(clientId.getBytes(UTF_8), 0, new byte[payloadBytes]);
    meter.recordAppend(new AppendView().wrapEntry(1, 0, -1, entry, 0).setCredentialId("id"));
  }
}
