package io.chainlog.transport.security;

import io.chainlog.platform.SecurityFileReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last valid contents of some files. Any thread may read it, and one at a time reloads it. */
final class ReloadableValue<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadableValue.class);

  interface Loader<T> {
    T loadValue() throws IOException;
  }

  interface Validator<T> {
    void checkValue(T value) throws IOException;
  }

  private final List<Path> files;
  private final Loader<T> loader;
  private volatile T value;
  private List<String> fileVersions;
  private volatile @Nullable String lastFailure;

  ReloadableValue(Loader<T> loader, Path... files) throws IOException {
    this.files = List.of(files);
    this.loader = loader;
    fileVersions = readFileVersions();
    value = loader.loadValue();
  }

  boolean hasFailure() {
    return lastFailure != null;
  }

  T getValue() {
    return value;
  }

  /**
   * Returns whether the value was replaced. A failure is retried, because its remedy, such as a
   * corrected clock, may leave the versions unchanged.
   */
  boolean reloadIfChanged(Validator<T> validator) {
    List<String> versions = readFileVersions();
    boolean changed = !versions.equals(fileVersions);
    if (!changed && lastFailure == null) {
      return false;
    }
    fileVersions = versions;
    try {
      T loaded = loader.loadValue();
      validator.checkValue(loaded);
      value = loaded;
      lastFailure = null;
      LOGGER.info("Reloaded {}", files);
      return true;
    } catch (IOException | RuntimeException exception) {
      String failure = String.valueOf(exception.getMessage());
      if (changed || !failure.equals(lastFailure)) {
        LOGGER.warn("Keeping the previous contents of {}: {}", files, failure);
      }
      lastFailure = failure;
      return false;
    }
  }

  private List<String> readFileVersions() {
    return files.stream().map(ReloadableValue::readVersion).toList();
  }

  /**
   * A replaced file may have the same size and timestamp. The timestamp reveals a file that was
   * written again with the same contents while the loader read it.
   */
  private static String readVersion(Path file) {
    try {
      FileTime time = Files.getLastModifiedTime(file);
      String text = SecurityFileReader.readString(file, StandardCharsets.ISO_8859_1);
      // A digest, so that the heap holds only one large file at a time.
      return time + "/" + UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.ISO_8859_1));
    } catch (IOException exception) {
      return exception.toString();
    }
  }
}
