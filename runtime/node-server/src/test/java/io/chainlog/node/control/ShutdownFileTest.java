package io.chainlog.node.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.storage.io.ReservedSpaceDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShutdownFileTest {
  private static final ShutdownRecord RECORD = new ShutdownRecord(1, List.of(2L), Map.of());
  private static final int RESERVE_BYTES = 1 << 20;

  @TempDir Path dataDirectory;

  @Test
  void releasesAPartOfTheReserveOnlyAfterAFailedWrite() throws IOException {
    Path reserve = dataDirectory.resolve(ReservedSpaceDirectory.FILE_NAME);
    Files.write(reserve, new byte[RESERVE_BYTES]);
    ShutdownFile.writeRecord(dataDirectory, RECORD);
    assertThat(ShutdownFile.readRecord(dataDirectory)).isEqualTo(RECORD.encodeRecord());
    assertThat(reserve).hasSize(RESERVE_BYTES);

    Files.createDirectories(dataDirectory.resolve(ShutdownRecord.FILE_NAME + ".tmp/blocker"));
    ShutdownFile.writeRecord(dataDirectory, RECORD);

    assertThat(Files.size(reserve)).isBetween(1L, RESERVE_BYTES - 1L);
  }
}
