package io.chainlog.bench.report;

import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON form of reports, shard results and generator settings. Keys are in snake case. */
public final class ReportFiles {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private ReportFiles() {}

  /** Fails before a run, and not after it, if {@code file} cannot be written. */
  public static void checkWritable(Path file) {
    Path parent = file.toAbsolutePath().getParent();
    if (Files.isDirectory(file) || parent == null || !Files.isDirectory(parent)) {
      throw new IllegalArgumentException(
          "cannot write " + file + ": expected a file in an existing directory");
    }
    if (!Files.isWritable(Files.exists(file) ? file : parent)) {
      throw new IllegalArgumentException("cannot write " + file + ": permission denied");
    }
  }

  public static void writeJson(Path file, Object value) {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file, value);
  }

  public static String formatJsonLine(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  public static <T> T readJson(Path file, Class<T> type) {
    try {
      return MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(file);
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(
          "cannot read %s as a %s: %s"
              .formatted(file, type.getSimpleName(), exception.getOriginalMessage()),
          exception);
    }
  }
}
