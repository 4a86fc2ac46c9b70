package io.chainlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RangeReaderTest {
  private static final String FILE_NAME = "file.data";

  private final byte[] content = new byte[(4 << 20) + 123];
  @TempDir Path path;

  @BeforeEach
  void writeFile() throws IOException {
    new Random(1).nextBytes(content);
    Files.write(path.resolve(FILE_NAME), content);
  }

  @Test
  void readsRangesOfAnySizeAndOrderOnManyThreads() throws Exception {
    try (var directory = DiskDirectory.openDirectory(path);
        var pool = Executors.newFixedThreadPool(8)) {
      var tasks = new ArrayList<Callable<List<FileRange>>>();
      for (int seed = 0; seed < 24; seed++) {
        List<FileRange> ranges = createRanges(new Random(seed), 21);
        tasks.add(
            () -> {
              directory.readRanges(FILE_NAME, ranges);
              return ranges;
            });
      }
      for (Future<List<FileRange>> result : pool.invokeAll(tasks)) {
        assertContent(result.get());
      }
    }
  }

  @Test
  void readsDistantRangesConcurrently() throws IOException {
    var startedReads = new CountDownLatch(2);
    RangeReader.SpanSource source =
        (_, _) -> {
          startedReads.countDown();
          assertThatCode(() -> assertThat(startedReads.await(1, TimeUnit.MINUTES)).isTrue())
              .doesNotThrowAnyException();
        };

    try (var reader = new RangeReader(source)) {
      reader.readRanges(FILE_NAME, List.of(new FileRange(0, 10), new FileRange(1 << 20, 10)));
    }

    assertThat(startedReads.getCount()).isZero();
  }

  @Test
  void reportsDeletedFile() throws IOException {
    try (var directory = DiskDirectory.openDirectory(path)) {
      directory.deleteFile(FILE_NAME);

      assertThatThrownBy(() -> directory.readRanges(FILE_NAME, createRanges(new Random(1), 17)))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  /** Returns ascending ranges up to one past the end of the file, and then one at its start. */
  private List<FileRange> createRanges(Random random, int maxLengthBits) {
    var ranges = new ArrayList<FileRange>();
    for (long position = 0; position < content.length; ) {
      ranges.add(new FileRange(position, 1 + random.nextInt(1 << random.nextInt(maxLengthBits))));
      position = ranges.getLast().getEndPosition() + random.nextInt(1 << random.nextInt(18));
    }
    ranges.add(new FileRange(content.length - 5, 9000));
    ranges.add(new FileRange(7, 100));
    return ranges;
  }

  private void assertContent(List<FileRange> ranges) {
    for (FileRange range : ranges) {
      byte[] expected =
          Arrays.copyOfRange(content, (int) range.position, (int) range.getEndPosition());
      assertThat(Arrays.mismatch(range.bytes, expected))
          .as("position=%d", range.position)
          .isEqualTo(-1);
    }
  }

  @Test
  void reportsExhaustedMemoryAsError() {
    try (var reader =
        new RangeReader(
            (_, _) -> {
              throw new OutOfMemoryError("direct memory");
            })) {
      assertThatThrownBy(
              () -> reader.readRanges("a", List.of(new FileRange(0, 1), new FileRange(1 << 20, 1))))
          .isInstanceOf(OutOfMemoryError.class);
    }
  }
}
