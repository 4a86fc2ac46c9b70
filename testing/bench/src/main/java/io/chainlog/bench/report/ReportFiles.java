package io.chainlog.bench.report;

import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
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
    writeBytes(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
  }

  public static void writeJsonLine(Path file, Object value) {
    writeBytes(file, MAPPER.writeValueAsBytes(value));
  }

  /** Whether a rename may replace {@code file}, unlike a link, a pipe or a device. */
  public static boolean isReplaceable(Path file) {
    return Files.isWritable(file.resolveSibling("."))
        && (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)
            || Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS));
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

  /** Atomic where possible, so that a kill during the write leaves the previous content. */
  private static void writeBytes(Path file, byte[] content) {
    try {
      if (isReplaceable(file)) {
        DurableFiles.writeFile(file, content);
      } else {
        Files.write(file, content);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot write " + file + ": " + exception, exception);
    }
  }
}
