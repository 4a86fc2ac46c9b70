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
 * @param producerTimestampMs the time of the event according to its producer, in milliseconds since
 *     1970, or {@link #NO_TIMESTAMP}
 */
@SuppressWarnings("ArrayRecordComponent")
public record EntryExtension(
    byte @Nullable [] key,
    List<Header> headers,
    boolean hasNullValue,
    long producerId,
    long producerTimestampMs) {
  public static final long NO_TIMESTAMP = -1;
  public static final EntryExtension EMPTY = new EntryExtension(null, List.of(), false, 0);

  // A compact constructor would lose the nullness annotation of the array.
  public EntryExtension(
      byte @Nullable [] key,
      List<Header> headers,
      boolean hasNullValue,
      long producerId,
      long producerTimestampMs) {
    if (producerTimestampMs < NO_TIMESTAMP) {
      throw new IllegalArgumentException(
          "producerTimestampMs=" + producerTimestampMs + " is negative");
    }
    this.key = key;
    this.headers = List.copyOf(headers);
    this.hasNullValue = hasNullValue;
    this.producerId = producerId;
    this.producerTimestampMs = producerTimestampMs;
  }

  public EntryExtension(
      byte @Nullable [] key, List<Header> headers, boolean hasNullValue, long producerId) {
    this(key, headers, hasNullValue, producerId, NO_TIMESTAMP);
  }

  public boolean hasProducerTimestamp() {
    return producerTimestampMs != NO_TIMESTAMP;
  }

  public EntryExtension withKey(byte @Nullable [] key) {
    return new EntryExtension(key, headers, hasNullValue, producerId, producerTimestampMs);
  }

  public EntryExtension withHeaders(List<Header> headers) {
    return new EntryExtension(key, headers, hasNullValue, producerId, producerTimestampMs);
  }

  public EntryExtension withProducerId(long producerId) {
    return new EntryExtension(key, headers, hasNullValue, producerId, producerTimestampMs);
  }

  public EntryExtension withProducerTimestampMs(long producerTimestampMs) {
    return new EntryExtension(key, headers, hasNullValue, producerId, producerTimestampMs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntryExtension extension
        && Arrays.equals(key, extension.key)
        && headers.equals(extension.headers)
        && hasNullValue == extension.hasNullValue
        && producerId == extension.producerId
        && producerTimestampMs == extension.producerTimestampMs;
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        Arrays.hashCode(key), headers, hasNullValue, producerId, producerTimestampMs);
  }
}
