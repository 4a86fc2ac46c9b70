package io.chainlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataCorruptionTest {
  @TempDir private Path directory;

  @Test
  void changesOnlyWrittenBytesOfADataFile() throws IOException {
    var content = new byte[1 << 20];
    Arrays.fill(content, 0, 20_000, (byte) 1);
    Path file = Files.write(directory.resolve("1.stream.data"), content);
    Path otherFile = Files.write(directory.resolve("identity"), content);

    DataCorruption.corruptData(directory, new SplittableRandom(1));

    byte[] corrupted = Files.readAllBytes(file);
    assertThat(
            IntStream.range(0, content.length).filter(index -> corrupted[index] != content[index]))
        .hasSize(4)
        .allMatch(index -> index < 20_000);
    assertThat(otherFile).hasBinaryContent(content);
  }

  @Test
  void failsWithoutStoredData() throws IOException {
    Files.write(directory.resolve("1.stream.data"), new byte[20_000]);

    assertThatThrownBy(() -> DataCorruption.corruptData(directory, new SplittableRandom(1)))
        .hasMessageContaining("no stored log data");
  }
}
