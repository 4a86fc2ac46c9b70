package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.archive.ArchivedIds;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The request ids of a series of objects, which outlast their expiry and spare a restore from
 * reading each one.
 *
 * @param exact all ids from the end of an earlier summary, or from the start of the history
 * @param highest each client's highest id from the start of the history, or null if the clients
 *     were too many
 */
public record IdSummary(ArchivedIds exact, @Nullable ArchivedIds highest) {
  public static String formatDirectory(LogLocation log, long historyId) {
    return log.formatDirectory(historyId) + "ids/";
  }

  public long getEndOffset() {
    return exact.range().toOffset();
  }

  /** Does nothing if {@code key} exists. */
  public void storeSummary(ObjectStore store, String key) {
    var output = new FieldWriter();
    output.putList(
        Stream.of(exact, highest).filter(Objects::nonNull).toList(), ids -> encodeIds(ids, output));
    SealedObjects.storeContent(store, key, output.takeBytes());
  }

  public static IdSummary readSummary(ObjectStore store, String key) {
    ByteBuffer input = SealedObjects.readContent(store, key);
    boolean hasHighest = input.getInt() > 1;
    return new IdSummary(decodeIds(input, true), hasHighest ? decodeIds(input, false) : null);
  }

  private static void encodeIds(ArchivedIds ids, FieldWriter output) {
    encodeRange(ids.range(), output);
    output.putList(ids.gapRanges(), range -> encodeRange(range, output));
    output.putLong(ids.lastEntry().epoch());
    output.putLong(ids.lastEntry().offset());
    output.putList(
        ids.clients(),
        client -> {
          output.putClientId(ByteBuffer.wrap(client.clientId()));
          output.putInt(client.bounds().length);
          long previous = 0;
          for (long bound : client.bounds()) {
            output.putLong(bound - previous);
            previous = bound;
          }
        });
  }

  private static ArchivedIds decodeIds(ByteBuffer input, boolean isExact) {
    return new ArchivedIds(
        decodeRange(input),
        ObjectFooter.decodeList(input, () -> decodeRange(input)),
        List.of(),
        new LogPosition(input.getLong(), input.getLong()),
        isExact,
        ObjectFooter.decodeList(input, () -> decodeClient(input)));
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each client id wraps a whole array.
  private static ArchivedIds.ClientIds decodeClient(ByteBuffer input) {
    byte[] clientId = ObjectFooter.decodeClientId(input).array();
    var bounds = new long[input.getInt()];
    long bound = 0;
    for (int index = 0; index < bounds.length; index++) {
      bound += input.getLong();
      bounds[index] = bound;
    }
    return new ArchivedIds.ClientIds(clientId, bounds);
  }

  private static void encodeRange(OffsetRange range, FieldWriter output) {
    output.putLong(range.fromOffset());
    output.putLong(range.toOffset());
  }

  private static OffsetRange decodeRange(ByteBuffer input) {
    return new OffsetRange(input.getLong(), input.getLong());
  }
}
