package io.chainlog.bench.history;

import java.io.Serializable;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows with a fixed number of {@code long} columns. */
final class LongTable implements Serializable {
  private static final long serialVersionUID = 1;

  private final LongList values = new LongList();
  private final int columnCount;

  LongTable(int columnCount) {
    this.columnCount = columnCount;
  }

  void addRow(long... row) {
    for (long value : row) {
      values.add(value);
    }
  }

  <T> Stream<T> mapRows(Function<long[], T> mapper) {
    return IntStream.range(0, values.size() / columnCount)
        .mapToObj(
            rowIndex -> {
              var row = new long[columnCount];
              Arrays.setAll(row, column -> values.get(rowIndex * columnCount + column));
              return mapper.apply(row);
            });
  }
}
