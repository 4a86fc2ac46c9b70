package io.chainlog.replication.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.RecordingConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class AdmissionQueueTest {
  private static final AppendView APPEND = createAppend("", "a", 0, 0);

  private final AdmissionQueue queue = new AdmissionQueue();

  @Test
  void dropsOnlyTheAppendsOfClosedConnections() {
    addAppends(3, 10).getAppendLoad().markClosed();
    RecordingConnection open = addAppends(1, 10);
    var dropped = new ArrayList<HeldAppend>();
    queue.removeAbandonedAppends(dropped::add);
    assertThat(dropped).hasSize(3);
    assertThat(queue.pollAppend(_ -> true).connection).isSameAs(open);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void servesSparseConnectionBeforeAnEarlierBacklog() {
    RecordingConnection heavy = addAppends(1000, 1000);
    heavy.getAppendLoad().addBytes(APPEND, 1 << 20);
    RecordingConnection light = addAppends(1, 1000);

    assertThat(queue.pollAppend(_ -> false).connection).isSameAs(light);
    assertThat(queue.pollAppend(_ -> false)).isNull();
    for (int requestId = 0; requestId < 1000; requestId++) {
      assertThat(queue.pollAppend(_ -> true).append.getRequestId()).isEqualTo(requestId);
    }
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void servesOlderBacklogBeforeSparseConnectionWhileTheBulkWindowHasCapacity() {
    RecordingConnection device = addAppends(2, 1000, 0);
    device.getAppendLoad().addBytes(APPEND, 8000);
    RecordingConnection light = addAppends(1, 1000, 1);

    assertThat(queue.pollAppend(_ -> true).connection).isSameAs(device);
    assertThat(queue.pollAppend(_ -> true).connection).isSameAs(device);
    assertThat(queue.pollAppend(_ -> true).connection).isSameAs(light);
  }

  @Test
  void givesBulkSendersEqualBytes() {
    RecordingConnection large = addAppends(100, 100_000);
    addAppends(1000, 10_000);

    int largeCount = 0;
    for (int index = 0; index < 550; index++) {
      largeCount += queue.pollAppend(_ -> true).connection.equals(large) ? 1 : 0;
    }

    assertThat(largeCount).isBetween(49, 52);
  }

  @Test
  void measuresTheDelayOfEachConnectionSeparately() {
    RecordingConnection heavy = addAppends(10, 1000);
    long lateNanos = AdmissionQueue.MAX_BULK_DELAY_NANOS + 1;

    assertThat(queue.isBulk(heavy, APPEND)).isTrue();
    assertThat(queue.exceedsBulkDelay(heavy, APPEND, lateNanos - 1)).isFalse();
    assertThat(queue.exceedsBulkDelay(heavy, APPEND, lateNanos)).isTrue();
    assertThat(queue.exceedsBulkDelay(new RecordingConnection(), APPEND, lateNanos)).isFalse();
  }

  @Test
  void servesABackloggedDeviceAgainWhenItsAppendsHaveCommitted() {
    RecordingConnection device = addAppends(20, 1000);
    AppendLoad.ClientLoad load = device.getAppendLoad().addBytes(APPEND, 8000);
    queue.promoteSparseFlows();
    assertThat(queue.pollAppend(_ -> false)).isNull();

    load.releaseBytes(8000);
    queue.promoteSparseFlows();

    assertThat(queue.pollAppend(_ -> false).connection).isSameAs(device);
  }

  @Test
  void servesADeviceBeforeTheBacklogOfAnotherOnTheSameConnection() {
    RecordingConnection relay = addAppends(1000, 1000);
    relay.getAppendLoad().addBytes(APPEND, 1 << 20);
    AppendView light = createAppend("", "light", 0, 1000);

    assertThat(queue.isBulk(relay, light)).isFalse();
    queue.addAppend(new HeldAppend(relay, light), 0);
    assertThat(queue.pollAppend(_ -> false).append.getClientId()).isEqualTo("light");
  }

  @Test
  void givesACredentialNoMoreForFurtherClientIds() {
    var relay = new RecordingConnection();
    for (int requestId = 0; requestId < 400; requestId++) {
      queue.addAppend(
          new HeldAppend(relay, createAppend("many", "id-" + requestId % 20, requestId, 10_000)),
          0);
      queue.addAppend(new HeldAppend(relay, createAppend("one", "id-00", requestId, 10_000)), 0);
    }

    int oneCount = 0;
    for (int index = 0; index < 400; index++) {
      oneCount +=
          queue.pollAppend(_ -> true).append.getSender().credentialId().equals("one") ? 1 : 0;
    }
    assertThat(oneCount).isBetween(195, 205);
  }

  private static AppendView createAppend(
      String credentialId, String clientId, long requestId, int payloadBytes) {
    byte[] entry =
        EntryFormat.encodeEntry(
            clientId.getBytes(StandardCharsets.UTF_8), requestId, new byte[payloadBytes]);
    return new AppendView().wrapEntry(1, 0, -1, entry, 0).setCredentialId(credentialId);
  }

  private RecordingConnection addAppends(int appendCount, int payloadBytes) {
    return addAppends(appendCount, payloadBytes, 0);
  }

  private RecordingConnection addAppends(int appendCount, int payloadBytes, long arrivalNanos) {
    var connection = new RecordingConnection();
    for (int requestId = 0; requestId < appendCount; requestId++) {
      queue.addAppend(
          new HeldAppend(connection, createAppend("", "a", requestId, payloadBytes)), arrivalNanos);
    }
    return connection;
  }
}
