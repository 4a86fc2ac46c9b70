package io.chainlog.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.DroppedAppends.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AppendRefusalsTest {
  private static final int CORRELATION_ID = 7;
  private static final int LOG_ID = 1;

  private final RecordingConnection connection = new RecordingConnection();

  @ParameterizedTest
  @EnumSource
  void recordsDropForEveryCode(ErrorCode code) {
    refuseAppend(LOG_ID, code);

    assertThat(connection.lastResponse)
        .isEqualTo(new Response.Refused(CORRELATION_ID, code, "cause", null));
    assertThat(checkLinkedAppend(LOG_ID, "truck")).isTrue();
  }

  @Test
  void recordsDropOfAbandonedAppend() {
    var route = new LogRoute(LOG_ID, 2, List.of());
    AppendRefusals.abandonAppend(connection, CORRELATION_ID, "truck", route);

    assertThat(connection.lastResponse)
        .isEqualTo(new Response.OutcomeUnknown(CORRELATION_ID, route));
    assertThat(checkLinkedAppend(LOG_ID, "truck")).isTrue();
  }

  @Test
  void blocksOnlyDroppedStreamUntilItsUnlinkedAppend() {
    AppendRefusals.deferRefusal(connection, createAppend(LOG_ID, "truck", 0), Stage.ARRIVAL);

    assertThat(checkLinkedAppend(LOG_ID, "van")).isFalse();
    assertThat(checkLinkedAppend(LOG_ID + 1, "truck")).isFalse();
    assertThat(checkLinkedAppend(LOG_ID, "truck")).isTrue();
    assertThat(checkUnlinkedAppend()).isFalse();
    assertThat(checkLinkedAppend(LOG_ID, "truck")).isFalse();
  }

  @Test
  void keepsStreamBlockedAfterGroupOfItsClient() {
    refuseAppend(LOG_ID, ErrorCode.OVERLOADED);
    byte[] entries = EntryFormat.encodeEntry("truck".getBytes(UTF_8), 9, new byte[0]);
    AppendView group =
        AppendView.wrapGroup(new Request.AppendGroup(8, LOG_ID, Request.NO_REQUEST_ID, entries));

    assertThat(connection.drops.checkFollowsDrop(Stage.ARRIVAL, group)).isFalse();
    assertThat(checkLinkedAppend(LOG_ID, "truck")).isTrue();
  }

  @Test
  void blocksEveryLinkedAppendAfterOverflow() {
    for (int logId = 0; logId < DroppedAppends.MAX_STREAM_COUNT; logId++) {
      refuseAppend(logId, ErrorCode.NOT_HEAD);
    }
    assertThat(checkLinkedAppend(LOG_ID, "van")).isFalse();

    refuseAppend(DroppedAppends.MAX_STREAM_COUNT, ErrorCode.NOT_HEAD);
    refuseAppend(LOG_ID, ErrorCode.NOT_HEAD);

    assertThat(checkLinkedAppend(0, "truck")).isTrue();
    assertThat(checkLinkedAppend(DroppedAppends.MAX_STREAM_COUNT, "truck")).isTrue();
    assertThat(checkLinkedAppend(LOG_ID, "van")).isTrue();
    assertThat(checkUnlinkedAppend()).isFalse();
    assertThat(checkLinkedAppend(LOG_ID, "truck")).isTrue();
  }

  @Test
  void boundsTheStreamsOfAllConnectionsAndSparesSmallOnes() {
    var budget = new DroppedAppends.Budget(100_000);
    DroppedAppends first = dropStreams(budget, 800);

    assertThat(first.hasOverflowed()).isFalse();
    assertThat(dropStreams(budget, 800).hasOverflowed()).isTrue();
    for (int index = 0; index < 20; index++) {
      assertThat(dropStreams(budget, 4).hasOverflowed()).isFalse();
    }
    first.releaseBudget();
    assertThat(dropStreams(budget, 700).hasOverflowed()).isFalse();
  }

  private static DroppedAppends dropStreams(DroppedAppends.Budget budget, int streamCount) {
    var drops = new DroppedAppends(budget);
    for (int logId = 0; logId < streamCount; logId++) {
      drops.recordDrop(Stage.ARRIVAL, logId, "truck");
    }
    return drops;
  }

  private void refuseAppend(int logId, ErrorCode code) {
    AppendRefusals.refuseAppend(
        connection, createAppend(logId, "truck", 0), Stage.ARRIVAL, code, "cause", null);
  }

  private boolean checkLinkedAppend(int logId, String clientId) {
    return connection.drops.checkFollowsDrop(Stage.ARRIVAL, createAppend(logId, clientId, 0));
  }

  private boolean checkUnlinkedAppend() {
    return connection.drops.checkFollowsDrop(
        Stage.ARRIVAL, createAppend(LOG_ID, "truck", Request.NO_REQUEST_ID));
  }

  private static AppendView createAppend(int logId, String clientId, long previousRequestId) {
    byte[] entry = EntryFormat.encodeEntry(clientId.getBytes(UTF_8), 1, new byte[0]);
    return new AppendView().wrapEntry(CORRELATION_ID, logId, previousRequestId, entry, 0);
  }
}
