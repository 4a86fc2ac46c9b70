package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.FileVerifier;
import io.chainlog.storage.format.RowFileReader;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hint file of two full groups of pages and a short one. */
final class HintParityTest {
  private static final int PAGE_BYTES = 4096;
  private static final int ROW_COUNT = 511 * 258 + 1;
  private static final StoreFile FILE = StoreFile.createIdentity(1, StoreFile.Kind.HINTS, 1);

  private final MemoryDirectory directory = new MemoryDirectory();

  @BeforeEach
  void writeRows() throws IOException {
    var writer = new RowFileWriter(directory, FILE, 1);
    for (int row = 0; row < ROW_COUNT; row++) {
      writer.addValue(31L * row);
    }
    writer.finishFile();
    assertThat(directory.getFileSize(FILE.name())).isEqualTo((259L + 3) * PAGE_BYTES);
    verifyFile();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 127, 128, 129, 257, 258, 260, 261})
  void readsEveryRowAndReportsDamageAfterLossOfOnePage(int pageIndex) throws IOException {
    erasePage(pageIndex);

    readAllRows();
    assertThatExceptionOfType(MalformedDataException.class).isThrownBy(this::verifyFile);
  }

  @Test
  void restoresOnePageOfEachGroupButNotTwoOfOne() throws IOException {
    erasePage(5);
    erasePage(200);
    readAllRows();

    erasePage(6);

    assertThatExceptionOfType(MalformedDataException.class).isThrownBy(this::readAllRows);
  }

  private void erasePage(long pageIndex) throws IOException {
    directory.writeFile(FILE.name(), pageIndex * PAGE_BYTES, List.of(new byte[PAGE_BYTES]));
  }

  private void readAllRows() throws IOException {
    var reader = new RowFileReader(directory, FILE, 1);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(reader.getValue(row, 0)).isEqualTo(31L * row);
    }
  }

  private void verifyFile() throws IOException {
    FileVerifier.createRowVerifier(directory, FILE, 1, ROW_COUNT).verifyBytes(Integer.MAX_VALUE);
  }
}
