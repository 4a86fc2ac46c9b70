package io.chainlog.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Response;
import io.chainlog.replication.DroppedAppends.Stage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestRefuserTest {
  @ParameterizedTest
  @CsvSource({
    "checkpoints,3,,REQUEST_EXPIRED",
    "checkpoints,7,,REQUEST_UNDECIDABLE",
    "checkpoints,3,not a register,REQUEST_UNDECIDABLE",
    "parcels,3,,REQUEST_UNDECIDABLE"
  })
  void reportsUndecidableRegisterWriteOfEarlierClientAsExpired(
      String topic, int optionBits, String violation, ErrorCode expectedCode) {
    var table = new ChainTable();
    var topics = List.of(new TopicDescriptor(topic, 1, List.of(0), 3, 2, 0, 0));
    table.applyUpdate(
        new TableUpdate(0, 1, List.of(), topics, List.of(), List.of(), 0, 0, List.of(), null));
    var connection = new RecordingConnection();
    connection.options = new ProtocolOptions(optionBits);
    byte[] entry = EntryFormat.encodeEntry("billing:group".getBytes(UTF_8), 1, new byte[0]);
    AppendView append =
        new AppendView()
            .wrapEntry(7, 0, 0, entry, 0)
            .setViolation(
                violation == null
                    ? null
                    : new AppendView.Violation(ErrorCode.INVALID_ARGUMENT, violation));

    new RequestRefuser("head", table, 0)
        .refuseAppend(connection, append, Stage.ADMISSION, ErrorCode.REQUEST_UNDECIDABLE, "cause");

    assertThat(connection.lastResponse)
        .isEqualTo(new Response.Refused(7, expectedCode, "cause", null));
  }
}
