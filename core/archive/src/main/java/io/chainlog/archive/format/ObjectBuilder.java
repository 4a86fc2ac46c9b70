package io.chainlog.archive.format;

import com.github.luben.zstd.Zstd;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Compresses and indexes consecutive batches and gaps into one object, in memory. */
public final class ObjectBuilder {
  /** A search for a key reads one block for each hit. */
  private static final int BLOCK_BYTES = 256 << 10;

  private static final int COMPRESSION_LEVEL = 1;

  /** Bounds the size of the footer, and the time to verify an object that compresses well. */
  private static final int MAX_BLOCK_COUNT = 1024;

  private final ObjectName name;
  private final String previousDigest;
  private final List<byte[]> parts = new ArrayList<>();
  private final List<EntryBlock> blocks = new ArrayList<>();
  private final FieldWriter openBlock = new FieldWriter();
  private final ObjectIndexer indexer = new ObjectIndexer();
  private byte[] compressed = new byte[0];
  private String digest = Digests.NONE;
  private long storedBytes;
  private long endOffset;
  private long lastTimestampMs;
  private long lastFingerprint = EntryFingerprints.UNKNOWN;

  public ObjectBuilder(LogLocation log, long historyId, ChainEnd previous) {
    name = new ObjectName(log, historyId, previous.offset());
    previousDigest = previous.digest();
    endOffset = previous.offset();
    lastTimestampMs = previous.timestampMs();
    indexer.maxProducerTimestampMs = previous.maxProducerTimestampMs();
  }

  public ObjectName getName() {
    return name;
  }

  public long getEndOffset() {
    return endOffset;
  }

  /** Returns whether the object and its indexes occupy {@code maxBytes} of memory. */
  public boolean isFull(long maxBytes) {
    long indexBytes = indexer.keys.estimateHeapBytes() + indexer.requestIds.estimateHeapBytes();
    return storedBytes + openBlock.getByteCount() + indexBytes >= maxBytes
        || blocks.size() >= MAX_BLOCK_COUNT;
  }

  /** Adds a batch that contains {@link #getEndOffset}. */
  public void addBatch(RecordBatch batch) {
    if (batch.isGap() || batch.getFirstOffset() > endOffset || batch.getEndOffset() <= endOffset) {
      throw new IllegalArgumentException(
          "%s has no entry at offset=%d".formatted(batch, endOffset));
    }
    indexer.addBatch(batch, endOffset, blocks.size());
    openBlock.putBytes(batch.getBytes());
    endOffset = batch.getEndOffset();
    lastTimestampMs = Math.max(lastTimestampMs, batch.getTimestampMs());
    lastFingerprint =
        EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(endOffset - 1));
    if (openBlock.getByteCount() >= BLOCK_BYTES) {
      closeBlock();
    }
  }

  /** Records that the offsets from {@link #getEndOffset} to {@code nextOffset} have no entries. */
  public void addGap(long nextOffset) {
    if (nextOffset <= endOffset) {
      throw new IllegalArgumentException(
          "nextOffset=%d is not above endOffset=%d".formatted(nextOffset, endOffset));
    }
    closeBlock();
    blocks.add(
        new EntryBlock(
            endOffset,
            nextOffset,
            lastTimestampMs,
            ObjectSection.createEmpty(storedBytes),
            indexer.maxProducerTimestampMs));
    endOffset = nextOffset;
    lastFingerprint = EntryFingerprints.UNKNOWN;
  }

  /** Returns the object's bytes. It needs at least one batch or gap, and may be called once. */
  public List<byte[]> finishObject(long trimOffset) {
    closeBlock();
    var keyPages = new ArrayList<ObjectSection>();
    for (byte[] page : indexer.keys.encodePages(indexer.keys.getPageCount())) {
      keyPages.add(addSection(ByteBuffer.wrap(page)));
    }
    var requestIdPages = new ArrayList<ObjectFooter.RequestIdPage>();
    indexer.requestIds.encodePages(
        page ->
            requestIdPages.add(
                new ObjectFooter.RequestIdPage(
                    page.clientId(), page.requestId(), addSection(ByteBuffer.wrap(page.bytes())))));
    byte[] footer =
        new ObjectFooter(
                name.log().topicId(),
                name.log().logIndex(),
                name.historyId(),
                previousDigest,
                trimOffset,
                lastFingerprint,
                indexer.keylessCount,
                blocks,
                indexer.epochs,
                keyPages,
                requestIdPages)
            .encodeFooter();
    digest = Digests.computeDigest(footer, 0, footer.length);
    parts.add(footer);
    parts.add(ArchiveObject.encodeTrailer(footer));
    return parts;
  }

  /** Follows {@link #finishObject}. */
  public ChainEnd getEnd() {
    return new ChainEnd(endOffset, digest, lastTimestampMs, indexer.maxProducerTimestampMs);
  }

  private void closeBlock() {
    if (openBlock.getByteCount() > 0) {
      long firstOffset = blocks.isEmpty() ? name.firstOffset() : blocks.getLast().endOffset();
      blocks.add(
          new EntryBlock(
              firstOffset,
              endOffset,
              lastTimestampMs,
              addSection(openBlock.takeView()),
              indexer.maxProducerTimestampMs));
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each view starts at index 0 of its array.
  private ObjectSection addSection(ByteBuffer raw) {
    int maxBytes = (int) Zstd.compressBound(raw.limit());
    if (compressed.length < maxBytes) {
      compressed = new byte[maxBytes + maxBytes / 4];
    }
    long byteCount =
        Zstd.compressByteArray(
            compressed, 0, maxBytes, raw.array(), 0, raw.limit(), COMPRESSION_LEVEL);
    byte[] stored = Arrays.copyOf(compressed, (int) byteCount);
    var section =
        new ObjectSection(
            storedBytes,
            stored.length,
            raw.limit(),
            Digests.computeDigest(stored, 0, stored.length));
    parts.add(stored);
    storedBytes += stored.length;
    return section;
  }
}
