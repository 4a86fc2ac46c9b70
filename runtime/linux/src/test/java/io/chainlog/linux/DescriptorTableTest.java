package io.chainlog.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
  @Test
  void growsTheTableAndLeavesNoDescriptorOpen() throws IOException {
    long expectedSize = Math.min(DescriptorTable.getLimit(), 1 << 17);

    DescriptorTable.reserveCapacity();

    String sizeLine =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("FDSize:"))
            .findFirst()
            .orElseThrow();
    assertThat(Long.parseLong(sizeLine.replaceAll("\\D", ""))).isGreaterThanOrEqualTo(expectedSize);
    assertThat(Path.of("/proc/self/fd/" + (expectedSize - 1))).doesNotExist();
  }
}
