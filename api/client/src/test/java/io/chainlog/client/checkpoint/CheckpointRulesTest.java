package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.LogName;
import io.chainlog.protocol.EntryFormat;
import org.junit.jupiter.api.Test;

class CheckpointRulesTest {
  private static final String REGISTER = "billing:default:1:7";
  private static final int LOG_COUNT = 3;
  private static final int LOG_INDEX = CheckpointTopic.selectLogIndex(REGISTER, LOG_COUNT);

  @Test
  void admitsSavesRegistrationsAndMemberships() {
    assertThat(findViolation(REGISTER, 0, -1, "12", LOG_INDEX, LOG_COUNT)).isNull();
    assertThat(findViolation(REGISTER, 0, -1, "", 0, LOG_COUNT)).isNull();
    assertThat(findViolation("billing:group", 0, -1, "{}", 0, 1)).isNull();
    assertThat(findViolation(REGISTER, (1L << 62) + 1, 1L << 62, "12", 0, 1)).isNull();
  }

  @Test
  void refusesEntriesThatWouldStopCompactionOrListing() {
    assertThat(findViolation("truck-7", 0, -1, "12", LOG_INDEX, LOG_COUNT))
        .contains("names no checkpoint");
    assertThat(findViolation(REGISTER, 0, -1, "12", LOG_COUNT - LOG_INDEX, LOG_COUNT))
        .contains("belongs to log " + LOG_INDEX);
    assertThat(findViolation(REGISTER, 0, -1, "", 0, 1)).contains("decimal offset");
    assertThat(findViolation(REGISTER, Long.MAX_VALUE, -1, "12", 0, 1)).contains("request id");
  }

  @Test
  void reservesTheLastIdOfEachBlockForDeletions() {
    long endId = RegisterDeletion.findEndId(5);
    byte[] tombstone = RegisterDeletion.encodeTombstone(new LogName("t", 0), REGISTER, endId);

    assertThat(CheckpointRules.findViolation(tombstone, 0, -1, LOG_INDEX, LOG_COUNT)).isNull();
    assertThat(CheckpointRules.isTombstone(tombstone, 0)).isTrue();
    assertThat(findViolation(REGISTER, endId, -1, "12", LOG_INDEX, LOG_COUNT)).contains("reserved");
  }

  private static String findViolation(
      String clientId,
      long requestId,
      long previousId,
      String payload,
      int logIndex,
      int logCount) {
    byte[] entry =
        EntryFormat.encodeEntry(clientId.getBytes(UTF_8), requestId, payload.getBytes(UTF_8));
    return CheckpointRules.findViolation(entry, 0, previousId, logIndex, logCount);
  }
}
