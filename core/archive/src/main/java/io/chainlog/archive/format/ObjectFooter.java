package io.chainlog.archive.format;

import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.EntryFingerprints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The index of an object. It has the digests of all sections and of the previous object's footer,
 * so its own digest identifies the log up to the object's end.
 *
 * @param trimOffset the log's at the upload. Up to this object's end, a checkpoint log has no
 *     current value below it, or else it is {@link #UNKNOWN_TRIM_OFFSET}.
 * @param lastFingerprint that of the last entry, or {@link EntryFingerprints#UNKNOWN} after a gap
 * @param blocks consecutive, and at least one
 * @param epochs the first offset of each epoch that has entries in this object
 */
public record ObjectFooter(
    long topicId,
    int logIndex,
    long historyId,
    String previousDigest,
    long trimOffset,
    long lastFingerprint,
    int keylessCount,
    List<EntryBlock> blocks,
    List<LogPosition> epochs,
    List<ObjectSection> keyPages,
    List<RequestIdPage> requestIdPages) {
  public static final long UNKNOWN_TRIM_OFFSET = -1;

  /** A page of the {@link RequestIdRun}, with its first row. */
  public record RequestIdPage(ByteBuffer clientId, long requestId, ObjectSection section) {}

  public long getFirstOffset() {
    return blocks.getFirst().firstOffset();
  }

  public long getEndOffset() {
    return blocks.getLast().endOffset();
  }

  public long getLastTimestampMs() {
    return blocks.getLast().lastTimestampMs();
  }

  /** Returns the block with {@code offset}, which is inside the object. */
  public EntryBlock findBlock(long offset) {
    return blocks.stream().filter(block -> block.endOffset() > offset).findFirst().orElseThrow();
  }

  /** Returns the epoch of the entry at {@code offset}, which is inside the object. */
  public long findEpoch(long offset) {
    return epochs.stream()
        .filter(start -> start.offset() <= offset)
        .mapToLong(LogPosition::epoch)
        .max()
        .orElseThrow();
  }

  /** Returns the sections after the blocks, in their stored order. */
  List<ObjectSection> listIndexSections() {
    return Stream.concat(keyPages.stream(), requestIdPages.stream().map(RequestIdPage::section))
        .toList();
  }

  byte[] encodeFooter() {
    var output = new FieldWriter();
    output.putLong(topicId);
    output.putInt(logIndex);
    output.putLong(historyId);
    Digests.encodeDigest(previousDigest, output);
    output.putLong(trimOffset);
    output.putLong(lastFingerprint);
    output.putInt(keylessCount);
    output.putList(
        blocks,
        block -> {
          output.putLong(block.firstOffset());
          output.putLong(block.endOffset());
          output.putLong(block.lastTimestampMs());
          block.section().encodeSection(output);
        });
    output.putList(
        epochs,
        marker -> {
          output.putLong(marker.epoch());
          output.putLong(marker.offset());
        });
    output.putList(keyPages, page -> page.encodeSection(output));
    output.putList(
        requestIdPages,
        page -> {
          output.putClientId(page.clientId());
          output.putLong(page.requestId());
          page.section().encodeSection(output);
        });
    output.putList(blocks, block -> output.putLong(block.maxProducerTimestampMs()));
    return output.takeBytes();
  }

  /** Ignores trailing bytes, which a later release may define. */
  static ObjectFooter decodeFooter(ByteBuffer input) {
    var footer =
        new ObjectFooter(
            input.getLong(),
            input.getInt(),
            input.getLong(),
            Digests.decodeDigest(input),
            input.getLong(),
            input.getLong(),
            input.getInt(),
            decodeList(
                input,
                () ->
                    new EntryBlock(
                        input.getLong(),
                        input.getLong(),
                        input.getLong(),
                        ObjectSection.decodeSection(input),
                        0)),
            decodeList(input, () -> new LogPosition(input.getLong(), input.getLong())),
            decodeList(input, () -> ObjectSection.decodeSection(input)),
            decodeList(
                input,
                () ->
                    new RequestIdPage(
                        decodeClientId(input),
                        input.getLong(),
                        ObjectSection.decodeSection(input))));
    if (input.hasRemaining()) {
      Iterator<Long> timestamps = decodeList(input, input::getLong).iterator();
      footer.blocks.replaceAll(
          block ->
              new EntryBlock(
                  block.firstOffset(),
                  block.endOffset(),
                  block.lastTimestampMs(),
                  block.section(),
                  timestamps.next()));
    }
    return footer;
  }

  static ByteBuffer decodeClientId(ByteBuffer input) {
    var clientId = new byte[Byte.toUnsignedInt(input.get())];
    input.get(clientId);
    return ByteBuffer.wrap(clientId);
  }

  static <T> List<T> decodeList(ByteBuffer input, Supplier<T> decoder) {
    var elements = new ArrayList<T>();
    for (int count = input.getInt(); count > 0; count--) {
      elements.add(decoder.get());
    }
    return elements;
  }
}
