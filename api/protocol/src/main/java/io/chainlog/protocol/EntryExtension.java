package io.chainlog.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of an entry. {@link ExtensionFormat} has their encoding.
 *
 * @param hasNullValue the empty payload stands for a null value, which Kafka clients distinguish
 * @param producerId the random identity of the process or queue that chose the request id, or 0 if
 *     the application chose it
 */
@SuppressWarnings("ArrayRecordComponent")
public record EntryExtension(
    byte @Nullable [] key, List<Header> headers, boolean hasNullValue, long producerId) {
  public static final EntryExtension EMPTY = new EntryExtension(null, List.of(), false, 0);

  // A compact constructor would lose the nullness annotation of the array.
  public EntryExtension(
      byte @Nullable [] key, List<Header> headers, boolean hasNullValue, long producerId) {
    this.key = key;
    this.headers = List.copyOf(headers);
    this.hasNullValue = hasNullValue;
    this.producerId = producerId;
  }

  public EntryExtension withKey(byte @Nullable [] key) {
    return new EntryExtension(key, headers, hasNullValue, producerId);
  }

  public EntryExtension withHeaders(List<Header> headers) {
    return new EntryExtension(key, headers, hasNullValue, producerId);
  }

  public EntryExtension withProducerId(long producerId) {
    return new EntryExtension(key, headers, hasNullValue, producerId);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntryExtension extension
        && Arrays.equals(key, extension.key)
        && headers.equals(extension.headers)
        && hasNullValue == extension.hasNullValue
        && producerId == extension.producerId;
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(key), headers, hasNullValue, producerId);
  }
}
