package io.chainlog.launcher;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Properties;

/** Reads and atomically replaces the launcher's files. */
final class PropertiesFiles {
  private PropertiesFiles() {}

  static Properties readProperties(Path file) {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException e) {
      throw new LauncherException("cannot read " + file, e);
    }
    return properties;
  }

  static void writeProperties(Path file, Map<String, String> values) {
    var properties = new Properties();
    properties.putAll(values);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.createDirectories(file.getParent());
      try (Writer writer = Files.newBufferedWriter(temporaryFile)) {
        properties.store(writer, "Written by the chainlog launcher");
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new LauncherException("cannot write " + file, e);
    }
  }

  static int getInt(Properties properties, String key, Path file) {
    String value = properties.getProperty(key, "");
    try {
      return Integer.parseInt(value);
    } catch (NumberFormatException e) {
      throw new LauncherException("%s: %s='%s' is not an integer".formatted(file, key, value), e);
    }
  }
}
