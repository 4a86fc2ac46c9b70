package io.chainlog.cli.support;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Aligns rows in columns. */
public final class TextTable {
  private static final List<String> SIZE_UNITS = List.of("kB", "MB", "GB", "TB", "PB");

  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  public void addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).toList());
  }

  public List<String> formatLines() {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    return rows.stream().map(row -> formatRow(row, widths)).toList();
  }

  public static String formatBytes(long byteCount) {
    if (byteCount < 1000) {
      return byteCount + " B";
    }
    int exponent = Math.min((int) Math.log10((double) byteCount) / 3, SIZE_UNITS.size());
    return String.format(
        Locale.ROOT, "%.1f %s", byteCount / Math.pow(1000, exponent), SIZE_UNITS.get(exponent - 1));
  }

  private static String formatRow(List<String> row, int[] widths) {
    var line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
    }
    return line.toString().stripTrailing();
  }
}
