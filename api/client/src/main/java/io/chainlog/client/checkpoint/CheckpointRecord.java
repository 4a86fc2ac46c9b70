package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.NewEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * One save of a checkpoint. Its payload is the offset in decimal, which is all that a client of
 * release 1.0.0 reads and writes. The other fields are headers.
 *
 * @param generation rises at each reset and each move backwards
 * @param metadata the application's text, or empty
 * @param epoch that of the entry before {@code position}, or 0 if it is unknown. If {@code
 *     position} has no fingerprint, or that entry was removed before the save, it is an upper
 *     bound.
 */
public record CheckpointRecord(
    long requestId, ReadPosition position, long generation, String metadata, long epoch) {
  private static final String EPOCH = "epoch";
  private static final String FINGERPRINT = "fingerprint";
  private static final String GENERATION = "generation";
  private static final String METADATA = "metadata";

  public CheckpointRecord(long requestId, ReadPosition position, long generation, String metadata) {
    this(requestId, position, generation, metadata, 0);
  }

  static CheckpointRecord decodeRecord(NewEntry entry) {
    var headers = new HashMap<String, String>();
    for (Header header : entry.extension().headers()) {
      if (header.value() != null) {
        headers.put(header.name(), new String(header.value(), UTF_8));
      }
    }
    String suffix = headers.containsKey(FINGERPRINT) ? "-" + headers.get(FINGERPRINT) : "";
    try {
      return new CheckpointRecord(
          entry.requestId(),
          ReadPosition.parsePosition(new String(entry.payload(), UTF_8) + suffix),
          Long.parseLong(headers.getOrDefault(GENERATION, "0")),
          headers.getOrDefault(METADATA, ""),
          Long.parseLong(headers.getOrDefault(EPOCH, "0")));
    } catch (IllegalArgumentException e) {
      throw new ChainlogException(
          ErrorCode.INVALID_ARGUMENT,
          "requestId=%d in log %s is not a checkpoint"
              .formatted(entry.requestId(), entry.destination()),
          e);
    }
  }

  /** Returns empty for an invalid value, which must not fail a listing of other readers. */
  static Optional<CheckpointRecord> decodeIfValid(NewEntry entry) {
    try {
      return Optional.of(decodeRecord(entry));
    } catch (ChainlogException e) {
      return Optional.empty();
    }
  }

  CheckpointRecord removeMetadata() {
    return new CheckpointRecord(requestId, position, generation, "", epoch);
  }

  byte[] encodePayload() {
    return Long.toString(position.offset()).getBytes(UTF_8);
  }

  List<Header> encodeHeaders() {
    var headers = new ArrayList<Header>();
    if (position.hasFingerprint()) {
      headers.add(Header.ofText(FINGERPRINT, HexFormat.of().toHexDigits(position.fingerprint())));
    }
    if (generation > 0) {
      headers.add(Header.ofText(GENERATION, Long.toString(generation)));
    }
    if (!metadata.isEmpty()) {
      headers.add(Header.ofText(METADATA, metadata));
    }
    if (epoch > 0) {
      headers.add(Header.ofText(EPOCH, Long.toString(epoch)));
    }
    return headers;
  }
}
