package io.chainlog.launcher;

import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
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
    var text = new StringWriter();
    try {
      properties.store(text, "Written by the chainlog launcher");
      DurableFiles.createPrivateDirectory(Objects.requireNonNull(file.getParent()));
      DurableFiles.writeFile(file, text.toString().getBytes(StandardCharsets.UTF_8));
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
