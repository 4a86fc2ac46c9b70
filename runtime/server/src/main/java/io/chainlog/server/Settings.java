package io.chainlog.server;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The settings of one process. A source that is added later overrides the earlier ones. */
public final class Settings {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Properties would keep these in the value, and a node would use a wrong data directory. */
  private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^[\"']|\\s#");

  private record Value(String text, String source) {}

  private final List<Setting> knownSettings;
  private final String environmentPrefix;
  private final Map<String, Value> values = new HashMap<>();

  Settings(List<Setting> knownSettings, String environmentPrefix) {
    this.knownSettings = knownSettings;
    this.environmentPrefix = environmentPrefix;
  }

  public List<Setting> getKnownSettings() {
    return knownSettings;
  }

  /** Adds a UTF-8 file in the format of {@link Properties}. A key may occur only once. */
  public Settings addFile(Path file) {
    var properties =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            addValue(key.toString(), value.toString(), file.toString());
            if (super.put(key, value) != null) {
              throw new ConfigurationException("%s: key '%s' is set twice".formatted(file, key));
            }
            return null;
          }
        };
    try {
      String text = Files.readString(file);
      properties.load(
          new StringReader(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text));
    } catch (NoSuchFileException e) {
      throw new ConfigurationException("configuration file " + file + " does not exist");
    } catch (CharacterCodingException e) {
      throw new ConfigurationException("configuration file " + file + " is not UTF-8 text");
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException("cannot read configuration file " + file + ": " + e);
    }
    return this;
  }

  /** Adds every variable with this role's prefix: {@code CHAINLOG_NODE_DATA_DIR} is data-dir. */
  public Settings addEnvironment(Map<String, String> environment) {
    environment.forEach(
        (name, text) -> {
          if (name.startsWith(environmentPrefix)) {
            String suffix = name.substring(environmentPrefix.length());
            addValue(suffix.toLowerCase(Locale.ROOT).replace('_', '-'), text, name);
          }
        });
    return this;
  }

  public void addFlag(String key, String text) {
    addValue(key, text, "--" + key);
  }

  /** Returns the parsed value, or nothing if the key is absent or its value is empty. */
  <T> Optional<T> findValue(Setting setting, Function<String, T> parser) {
    Value value = values.get(setting.key());
    if (value == null || value.text().isEmpty()) {
      return Optional.empty();
    }
    try {
      if (QUOTE_OR_COMMENT.matcher(value.text()).find()) {
        throw new IllegalArgumentException(
            "a value takes no quotes, and a comment needs its own line");
      }
      return Optional.of(parser.apply(value.text()));
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "%s: invalid %s='%s': %s"
              .formatted(value.source(), setting.key(), value.text(), e.getMessage()));
    }
  }

  <T> T getValue(Setting setting, Function<String, T> parser) {
    return findValue(setting, parser)
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "%s is not set; use --%1$s, %s or the configuration file"
                        .formatted(setting.key(), getVariableName(setting))));
  }

  boolean isEnabled(Setting setting) {
    return findValue(setting, Settings::parseBoolean).orElse(false);
  }

  /** Returns a parser of comma-separated values. */
  static <T> Function<String, List<T>> createListParser(Function<String, T> elementParser) {
    return text -> Arrays.stream(text.split(",")).map(String::strip).map(elementParser).toList();
  }

  static int parseInteger(String text) {
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected a 32-bit integer", e);
    }
  }

  static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private String getVariableName(Setting setting) {
    return environmentPrefix + setting.key().toUpperCase(Locale.ROOT).replace('-', '_');
  }

  private void addValue(String key, String text, String source) {
    List<String> keys = knownSettings.stream().map(Setting::key).toList();
    if (!keys.contains(key)) {
      throw new ConfigurationException(
          "%s: unknown key '%s' with value '%s'; the keys are %s"
              .formatted(source, key, text, String.join(", ", keys)));
    }
    values.put(key, new Value(text.strip(), source));
  }
}
