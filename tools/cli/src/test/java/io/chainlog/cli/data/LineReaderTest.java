package io.chainlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LineReaderTest {
  private static final int MAX_LINE_BYTES = 1 << 20;

  @Test
  void keepsEmptyLinesAndUnterminatedLastLine() throws IOException {
    assertThat(readLines("a\n\nb", false)).containsExactly("a", "", "b");
    assertThat(readLines("", false)).isEmpty();
  }

  @Test
  void dropsByteOrderMarkAndCarriageReturnsUnlessRaw() throws IOException {
    assertThat(readLines("\uFEFFa\r\n\uFEFFb\r\n", false)).containsExactly("a", "b");
    assertThat(readLines("\uFEFF", false)).isEmpty();
    assertThat(readLines("\uFEFFa\r\n", true)).containsExactly("\uFEFFa\r");
  }

  @Test
  void splitsAtCarriageReturnsWithoutLineFeedsUnlessRaw() throws IOException {
    assertThat(readLines("\uFEFFa\r\rb\r", false)).containsExactly("a", "", "b");
    assertThat(readLines("a\rb", false)).containsExactly("a", "b");
    assertThat(readLines("row\r".repeat(MAX_LINE_BYTES) + "\n", false))
        .hasSize(MAX_LINE_BYTES)
        .allMatch("row"::equals);
    assertThat(readLines("a\rb", true)).containsExactly("a\rb");
  }

  @Test
  void refusesMixedLineEndings() {
    assertThatThrownBy(() -> readLines("a\nb\rc\nd\n", false)).hasMessageContaining("line 2");
    assertThatThrownBy(() -> readLines("a\rb\rc\n", false))
        .hasMessageContainingAll("line 1", "--raw");
    assertThatThrownBy(() -> readLines("a\nb\rc\r", false))
        .hasMessageContainingAll("line 2", "--raw");
  }

  @Test
  void refusesUtf16() {
    var reader = new LineReader(new ByteArrayInputStream("a\n".getBytes(UTF_16)), 10, false);

    assertThatThrownBy(reader::readLine).hasMessageContaining("UTF-16");
  }

  @Test
  void joinsLinesAcrossReadsOfAnySize() throws IOException {
    var random = new Random(1);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      expected.add(index + "x".repeat(random.nextInt(1 << random.nextInt(20))));
    }
    expected.add("x".repeat(MAX_LINE_BYTES));

    assertThat(readLines(String.join("\r\n", expected) + "\r\n", false)).isEqualTo(expected);
  }

  @Test
  void refusesEndlessLineAtLimit() {
    var endless =
        new InputStream() {
          @Override
          public int read() {
            return 0;
          }

          @Override
          public int read(byte[] buffer, int index, int length) {
            return length;
          }
        };

    assertThatThrownBy(new LineReader(endless, MAX_LINE_BYTES, false)::readLine)
        .hasMessageContainingAll("line 1", "1048576");
  }

  private static List<String> readLines(String text, boolean isRaw) throws IOException {
    var random = new Random(2);
    var input =
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int index, int length) {
            return super.read(
                buffer, index, Math.min(length, 1 + random.nextInt(1 << random.nextInt(20))));
          }
        };
    var reader = new LineReader(input, MAX_LINE_BYTES, isRaw);
    List<String> lines = new ArrayList<>();
    for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
      lines.add(new String(line, UTF_8));
    }
    return lines;
  }
}
