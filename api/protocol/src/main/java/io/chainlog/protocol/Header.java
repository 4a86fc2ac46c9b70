package io.chainlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A named value that is stored with an entry. An entry's headers keep their order and may repeat.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Header(String name, byte @Nullable [] value) {
  public Header(String name, byte @Nullable [] value) {
    this.name = Objects.requireNonNull(name, "name");
    this.value = value;
  }

  /** Returns a header whose value is the UTF-8 encoding of {@code value}. */
  public static Header ofText(String name, String value) {
    return new Header(name, value.getBytes(UTF_8));
  }

  /** Parses {@code NAME=VALUE}, or {@code NAME} for a header without a value. */
  public static Header parseHeader(String text) {
    int index = text.indexOf('=');
    return index < 0
        ? new Header(text, null)
        : ofText(text.substring(0, index), text.substring(index + 1));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Header header
        && name.equals(header.name)
        && Arrays.equals(value, header.value);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return name + "=" + (value == null ? "null" : new String(value, UTF_8));
  }
}
