package io.chainlog.client.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.BigEndian;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class QueuedEventFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    byte[] oversizedTopic =
        QueuedEvent.encodeEvent(7, NewEntry.of(new LogName("t", 0), new byte[0]).withRequestId(1));
    oversizedTopic[25] = 100;
    return Stream.of(
            QueuedEvent.encodeEvent(
                7, NewEntry.of(new LogName("parcels", 3), new byte[5]).withRequestId(1)),
            QueuedEvent.encodeEvent(
                7, NewEntry.of(Destination.ofKey("t", "key"), new byte[5]).withRequestId(1)),
            oversizedTopic)
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes == null) {
      return;
    } // A correct checksum exposes the rest of the parser.
    byte[] record = bytes.clone();
    if (record.length >= 4) {
      BigEndian.putInt(record, 0, BigEndian.computeCrc32c(record, 4, record.length - 4));
    }
    QueuedEvent event = QueuedEvent.decodeEvent(ByteBuffer.wrap(record), 7, 8);
    if (event != null) {
      assertThat(event.getEndPosition()).isBetween(8L, 7L + record.length);
    }
  }
}
