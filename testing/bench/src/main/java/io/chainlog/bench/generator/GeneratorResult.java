package io.chainlog.bench.generator;

import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.LongList;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.report.Measurements;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What one generator process recorded.
 *
 * @param resendSamples pairs of a time and the resends since the previous sample
 * @param failures why an append was not acknowledged or a reader stopped
 */
public record GeneratorResult(
    List<WorkerHistory> workers,
    List<LogImage> images,
    Measurements measurements,
    LongList resendSamples,
    List<String> failures)
    implements Serializable {

  private static final ObjectInputFilter FILTER =
      ObjectInputFilter.Config.createFilter(
          "io.chainlog.bench.**;org.HdrHistogram.*;java.util.*;java.lang.*;!*");

  void writeResult(Path file) throws IOException {
    try (var output =
        new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 20))) {
      output.writeObject(this);
    }
  }

  static GeneratorResult readResult(Path file) {
    try (var input =
        new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20))) {
      input.setObjectInputFilter(FILTER);
      return (GeneratorResult) input.readObject();
    } catch (IOException | ClassNotFoundException exception) {
      throw new IllegalStateException("cannot read " + file + ": " + exception, exception);
    }
  }
}
