package io.chainlog.replication.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.RecordingConnection;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class AdmissionQueueTest {
  private final AdmissionQueue queue = new AdmissionQueue();

  @Test
  void dropsOnlyTheAppendsOfClosedConnections() {
    addAppends(3, 10).getAppendLoad().markClosed();
    RecordingConnection open = addAppends(1, 10);
    var dropped = new ArrayList<HeldAppend>();
    queue.removeAbandonedAppends(dropped::add);
    assertThat(dropped).hasSize(3);
    assertThat(queue.pollAppend(true).connection).isSameAs(open);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void servesSparseConnectionBeforeAnEarlierBacklog() {
    RecordingConnection heavy = addAppends(1000, 1000);
    heavy.getAppendLoad().addBytes(1 << 20);
    RecordingConnection light = addAppends(1, 1000);

    assertThat(queue.pollAppend(false).connection).isSameAs(light);
    assertThat(queue.pollAppend(false)).isNull();
    for (int requestId = 0; requestId < 1000; requestId++) {
      assertThat(queue.pollAppend(true).append.getRequestId()).isEqualTo(requestId);
    }
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void servesOlderBacklogBeforeSparseConnectionWhileTheBulkWindowHasCapacity() {
    RecordingConnection device = addAppends(2, 1000, 0);
    device.getAppendLoad().addBytes(8000);
    RecordingConnection light = addAppends(1, 1000, 1);

    assertThat(queue.pollAppend(true).connection).isSameAs(device);
    assertThat(queue.pollAppend(true).connection).isSameAs(device);
    assertThat(queue.pollAppend(true).connection).isSameAs(light);
  }

  @Test
  void givesBulkSendersEqualBytes() {
    RecordingConnection large = addAppends(100, 100_000);
    addAppends(1000, 10_000);

    int largeCount = 0;
    for (int index = 0; index < 550; index++) {
      largeCount += queue.pollAppend(true).connection.equals(large) ? 1 : 0;
    }

    assertThat(largeCount).isBetween(49, 52);
  }

  @Test
  void measuresTheDelayOfEachConnectionSeparately() {
    RecordingConnection heavy = addAppends(10, 1000);
    long lateNanos = AdmissionQueue.MAX_BULK_DELAY_NANOS + 1;

    assertThat(queue.isBulk(heavy, 1)).isTrue();
    assertThat(queue.exceedsBulkDelay(heavy, lateNanos - 1)).isFalse();
    assertThat(queue.exceedsBulkDelay(heavy, lateNanos)).isTrue();
    assertThat(queue.exceedsBulkDelay(new RecordingConnection(), lateNanos)).isFalse();
  }

  @Test
  void servesABackloggedDeviceAgainWhenItsAppendsHaveCommitted() {
    RecordingConnection device = addAppends(20, 1000);
    device.getAppendLoad().addBytes(8000);
    queue.promoteSparseFlows();
    assertThat(queue.pollAppend(false)).isNull();

    device.getAppendLoad().addBytes(-8000);
    queue.promoteSparseFlows();

    assertThat(queue.pollAppend(false).connection).isSameAs(device);
  }

  private RecordingConnection addAppends(int appendCount, int payloadBytes) {
    return addAppends(appendCount, payloadBytes, 0);
  }

  private RecordingConnection addAppends(int appendCount, int payloadBytes, long arrivalNanos) {
    var connection = new RecordingConnection();
    for (int requestId = 0; requestId < appendCount; requestId++) {
      byte[] entry = EntryFormat.encodeEntry(new byte[] {'a'}, requestId, new byte[payloadBytes]);
      queue.addAppend(
          new HeldAppend(connection, new AppendView().wrapEntry(1, 0, -1, entry, 0)), arrivalNanos);
    }
    return connection;
  }
}
