package io.chainlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaComparisonTest {
  @ParameterizedTest
  @CsvSource({"1,oslo,true", "2,oslo,false", "1,rome,false"})
  void comparesKeysAndHeaders(byte key, String site, boolean expected) {
    var copies = List.of(createCopy((byte) 1, "oslo"), createCopy(key, site));
    assertThat(ReplicaComparison.areIdentical(copies, 0)).isEqualTo(expected);
  }

  private static List<LogEntry> createCopy(byte key, String site) {
    byte[] entry =
        NewEntry.of(new LogName("parcels", 0), new byte[1])
            .withRequestId(1)
            .withKey(new byte[] {key})
            .withHeaders(List.of(Header.ofText("site", site)))
            .encodeEntry(new byte[] {'t'});
    byte[] bytes =
        ByteBuffer.allocate(RecordBatch.HEADER_BYTES + entry.length)
            .put(RecordBatch.HEADER_BYTES, entry)
            .array();
    return List.of(
        new LogEntry(RecordBatch.sealBatch(bytes, 1, 1, 0, 0), RecordBatch.HEADER_BYTES, 0));
  }
}
