package io.chainlog.client;

import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.Request;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An entry to append, with the optional parts that the short forms of {@code append} lack.
 *
 * @param requestId the request id, or -1 for an automatic one
 */
@SuppressWarnings("ArrayRecordComponent")
public record NewEntry(
    Destination destination, byte[] payload, long requestId, EntryExtension extension) {
  public NewEntry {
    Objects.requireNonNull(destination.topic(), "topic");
    Objects.requireNonNull(payload, "payload");
    if (requestId != Request.NO_REQUEST_ID) {
      Arguments.checkNonNegative("requestId", requestId);
    }
  }

  /** Returns an entry with an automatic request id, and with the key of {@code destination}. */
  public static NewEntry of(Destination destination, byte[] payload) {
    EntryExtension extension =
        destination instanceof Destination.Key key
            ? EntryExtension.EMPTY.withKey(key.key())
            : EntryExtension.EMPTY;
    return new NewEntry(destination, payload, Request.NO_REQUEST_ID, extension);
  }

  /** Returns an entry with a null value, which deletes its key from a compacted topic. */
  public static NewEntry ofTombstone(String topic, byte[] key) {
    return new NewEntry(
        Destination.ofKey(topic, key),
        new byte[0],
        Request.NO_REQUEST_ID,
        new EntryExtension(key.clone(), List.of(), /* hasNullValue= */ true, 0));
  }

  public NewEntry withRequestId(long requestId) {
    Arguments.checkNonNegative("requestId", requestId);
    return new NewEntry(destination, payload, requestId, extension);
  }

  /** Sets the stored key. The destination alone selects the log. */
  public NewEntry withKey(byte @Nullable [] key) {
    return new NewEntry(destination, payload, requestId, extension.withKey(key));
  }

  public NewEntry withHeaders(List<Header> headers) {
    return new NewEntry(destination, payload, requestId, extension.withHeaders(headers));
  }

  /**
   * Sets the time of the event, in milliseconds since 1970. A retry with another value is the same
   * append, and the log keeps the first. Retention and searches use the head's time instead.
   */
  public NewEntry withProducerTimestampMs(long producerTimestampMs) {
    Arguments.checkNonNegative("producerTimestampMs", producerTimestampMs);
    return new NewEntry(
        destination, payload, requestId, extension.withProducerTimestampMs(producerTimestampMs));
  }

  /**
   * Marks the request id as generated, for a tool that uses {@link AutomaticRequestIds} itself. The
   * append is then refused if another producer has used the id, even with an equal payload.
   */
  public NewEntry withProducerId(long producerId) {
    return new NewEntry(destination, payload, requestId, extension.withProducerId(producerId));
  }

  /**
   * Returns the bytes of this entry; see {@link EntryFormat}.
   *
   * @throws ChainlogException if the payload, or the key and headers, exceed the protocol's limit
   */
  public byte[] encodeEntry(byte[] clientId) {
    if (payload.length > EntryFormat.MAX_PAYLOAD_BYTES) {
      throw new ChainlogException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "payloadBytes=%d exceeds the protocol's limit=%d"
              .formatted(payload.length, EntryFormat.MAX_PAYLOAD_BYTES));
    }
    try {
      return EntryFormat.encodeEntry(clientId, requestId, payload, extension);
    } catch (IllegalArgumentException e) {
      throw new ChainlogException(ErrorCode.PAYLOAD_TOO_LARGE, String.valueOf(e.getMessage()), e);
    }
  }
}
