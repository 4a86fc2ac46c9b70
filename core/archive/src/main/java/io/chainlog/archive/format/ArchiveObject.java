package io.chainlog.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored object whose footer has been verified. Every read verifies the sections that it returns,
 * and otherwise throws {@link ArchiveIntegrityException}. Thread-safe.
 */
public final class ArchiveObject {
  private static final int FORMAT_VERSION = 1;

  /** "CLAR" in ASCII. */
  private static final int MAGIC = 0x434c4152;

  private static final int TRAILER_BYTES = Digests.BYTE_COUNT + 3 * Integer.BYTES;
  private static final int MAX_FOOTER_BYTES = 16 << 20;

  /** One request reads adjacent sections up to this size. */
  private static final int MAX_RUN_BYTES = 2 << 20;

  private final ObjectStore store;
  private final ObjectName name;
  private final ObjectFooter footer;
  private final String digest;

  private ArchiveObject(ObjectStore store, ObjectName name, ObjectFooter footer, String digest) {
    this.store = store;
    this.name = name;
    this.footer = footer;
    this.digest = digest;
  }

  static byte[] encodeTrailer(byte[] footer) {
    var output = new FieldWriter();
    Digests.encodeDigest(Digests.computeDigest(footer, 0, footer.length), output);
    output.putInt(footer.length);
    output.putInt(FORMAT_VERSION);
    output.putInt(MAGIC);
    return output.takeBytes();
  }

  public static ArchiveObject openObject(ObjectStore store, ObjectName name) {
    String url = store.formatUrl(name.formatKey());
    ByteBuffer trailer = ByteBuffer.wrap(readSuffix(store, name, TRAILER_BYTES));
    String digest = Digests.decodeDigest(trailer);
    int footerBytes = trailer.getInt();
    int version = trailer.getInt();
    if (trailer.getInt() != MAGIC || footerBytes < 0 || footerBytes > MAX_FOOTER_BYTES) {
      throw ArchiveIntegrityException.createDamaged(url, "it does not end with a trailer");
    }
    if (version != FORMAT_VERSION) {
      throw ArchiveIntegrityException.createDamaged(
          url, "it has version=%d, and this release reads %d".formatted(version, FORMAT_VERSION));
    }
    byte[] bytes = readSuffix(store, name, footerBytes + TRAILER_BYTES);
    if (!Digests.computeDigest(bytes, 0, footerBytes).equals(digest)) {
      throw ArchiveIntegrityException.createDamaged(url, "its footer does not match the digest");
    }
    ObjectFooter footer = decodeFooter(url, ByteBuffer.wrap(bytes, 0, footerBytes));
    var writtenName =
        new ObjectName(
            new LogLocation(name.log().topic(), footer.topicId(), footer.logIndex()),
            footer.historyId(),
            footer.getFirstOffset());
    if (!writtenName.equals(name)) {
      throw ArchiveIntegrityException.createForeign(
          url,
          "it was written for topicId=%d, log=%d, historyId=%d, firstOffset=%d"
              .formatted(
                  footer.topicId(),
                  footer.logIndex(),
                  footer.historyId(),
                  footer.getFirstOffset()));
    }
    return new ArchiveObject(store, name, footer, digest);
  }

  public ObjectName getName() {
    return name;
  }

  public String getUrl() {
    return store.formatUrl(name.formatKey());
  }

  public ObjectFooter getFooter() {
    return footer;
  }

  public ChainEnd getEnd() {
    return new ChainEnd(
        footer.getEndOffset(),
        digest,
        footer.getLastTimestampMs(),
        footer.blocks().getLast().maxProducerTimestampMs());
  }

  /** Returns the indexes of all blocks that have {@code key}, and rarely of another one. */
  public BitSet findBlockIndexes(byte[] key) {
    List<ObjectSection> pages = footer.keyPages();
    if (pages.isEmpty()) {
      return new BitSet();
    }
    long hash = KeyIndex.computeHash(key);
    ObjectSection page = pages.get(KeyIndex.selectPageIndex(hash, pages.size()));
    return KeyIndex.findBlockIndexes(readSections(List.of(page)).getFirst(), hash);
  }

  /** Returns the row with the client's highest request id up to {@code maxRequestId}, or null. */
  public @Nullable RequestRow findRequestRow(ByteBuffer clientId, long maxRequestId) {
    RequestRow found = null;
    for (RequestRow row :
        readRequestRows(findRequestPageIndex(clientId, maxRequestId))
            .getOrDefault(clientId, List.of())) {
      found = row.requestId() <= maxRequestId ? row : found;
    }
    return found;
  }

  /** Returns the only page that can have the request, or -1. */
  public int findRequestPageIndex(ByteBuffer clientId, long requestId) {
    List<ObjectFooter.RequestIdPage> pages = footer.requestIdPages();
    int index = pages.size() - 1;
    while (index >= 0
        && RequestIdRun.compareRows(
                pages.get(index).clientId(), pages.get(index).requestId(), clientId, requestId)
            > 0) {
      index--;
    }
    return index;
  }

  /** Returns each client's ascending rows in a page, and none for the index -1. */
  public Map<ByteBuffer, List<RequestRow>> readRequestRows(int pageIndex) {
    return pageIndex < 0
        ? Map.of()
        : RequestIdRun.decodePage(
            readSections(List.of(footer.requestIdPages().get(pageIndex).section())).getFirst());
  }

  /** Adds the request ids of the entries in {@code ranges}, without reading a block. */
  public void collectRequestIds(List<OffsetRange> ranges, RequestIdSet ids) {
    List<ObjectSection> pages =
        footer.requestIdPages().stream().map(ObjectFooter.RequestIdPage::section).toList();
    for (List<ObjectSection> run : splitIntoRuns(pages, Function.identity())) {
      readSections(run).forEach(page -> RequestIdRun.collectIds(page, ranges, ids));
    }
  }

  /** Splits ascending {@code blocks} into runs for {@link #readBlocks}. */
  public static List<List<EntryBlock>> splitBlocks(List<EntryBlock> blocks) {
    return splitIntoRuns(blocks, EntryBlock::section);
  }

  /** Returns the batches of each block of {@code run}. A gap has none. */
  public List<List<RecordBatch>> readBlocks(List<EntryBlock> run) {
    List<byte[]> contents = readSections(run.stream().map(EntryBlock::section).toList());
    return IntStream.range(0, run.size())
        .mapToObj(index -> parseBlock(run.get(index), contents.get(index)))
        .toList();
  }

  /** Returns the fingerprint of an entry of this object, which is unknown within a gap. */
  public long readFingerprint(long offset) {
    if (offset == footer.getEndOffset() - 1) {
      return footer.lastFingerprint();
    }
    return readBlocks(List.of(footer.findBlock(offset))).getFirst().stream()
        .filter(batch -> batch.getEndOffset() > offset)
        .findFirst()
        .map(batch -> EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(offset)))
        .orElse(EntryFingerprints.UNKNOWN);
  }

  /** Reads every section, and checks the batches' checksums and offsets. */
  public void verifySections() {
    for (List<EntryBlock> run :
        splitIntoRuns(footer.blocks(), EntryBlock::section, ObjectSection::storedBytes)) {
      Iterator<byte[]> contents =
          streamSections(run.stream().map(EntryBlock::section).toList()).iterator();
      run.forEach(block -> parseBlock(block, contents.next()));
    }
    splitIntoRuns(footer.listIndexSections(), Function.identity()).forEach(this::readSections);
  }

  /** Like {@link #verifySections}, but also derives the indexes again and compares them. */
  public void verifyIndexes() {
    var indexer = new ObjectIndexer();
    int blockIndex = 0;
    for (List<EntryBlock> run : splitBlocks(footer.blocks())) {
      for (List<RecordBatch> batches : readBlocks(run)) {
        long firstOffset = footer.blocks().get(blockIndex).firstOffset();
        for (RecordBatch batch : batches) {
          indexer.addBatch(batch, Math.max(firstOffset, batch.getFirstOffset()), blockIndex);
        }
        blockIndex++;
      }
    }
    var expectedPages = new ArrayList<>(indexer.keys.encodePages(indexer.keys.getPageCount()));
    indexer.requestIds.encodePages(page -> expectedPages.add(page.bytes()));
    Object[] storedPages =
        splitIntoRuns(footer.listIndexSections(), Function.identity()).stream()
            .flatMap(run -> readSections(run).stream())
            .toArray();
    if (!Arrays.deepEquals(storedPages, expectedPages.toArray())
        || !indexer.epochs.equals(footer.epochs())) {
      throw ArchiveIntegrityException.createDamaged(
          getUrl(), "its indexes do not match its entries");
    }
  }

  private static ObjectFooter decodeFooter(String url, ByteBuffer input) {
    try {
      ObjectFooter footer = ObjectFooter.decodeFooter(input);
      if (footer.blocks().isEmpty() || footer.getEndOffset() <= footer.getFirstOffset()) {
        throw ArchiveIntegrityException.createDamaged(url, "its footer has no offsets");
      }
      return footer;
    } catch (BufferUnderflowException | NoSuchElementException _) {
      throw ArchiveIntegrityException.createDamaged(url, "its footer is incomplete");
    }
  }

  private static <T> List<List<T>> splitIntoRuns(
      List<T> elements, Function<T, ObjectSection> sectionGetter) {
    return splitIntoRuns(elements, sectionGetter, ObjectSection::rawBytes);
  }

  /** {@code sizeGetter} returns the bytes of a section that the reader of a run holds at once. */
  private static <T> List<List<T>> splitIntoRuns(
      List<T> elements,
      Function<T, ObjectSection> sectionGetter,
      ToIntFunction<ObjectSection> sizeGetter) {
    var runs = new ArrayList<List<T>>();
    long endPosition = -1;
    long runBytes = 0;
    for (T element : elements) {
      ObjectSection section = sectionGetter.apply(element);
      if (section.position() != endPosition || runBytes >= MAX_RUN_BYTES) {
        runs.add(new ArrayList<>());
        runBytes = 0;
      }
      runs.getLast().add(element);
      endPosition = section.getEndPosition();
      runBytes += sizeGetter.applyAsInt(section);
    }
    return runs;
  }

  private List<byte[]> readSections(List<ObjectSection> run) {
    return streamSections(run).toList();
  }

  /** Decompresses each section only when it is consumed. */
  private Stream<byte[]> streamSections(List<ObjectSection> run) {
    long position = run.getFirst().position();
    int byteCount = Math.toIntExact(run.getLast().getEndPosition() - position);
    byte[] bytes =
        byteCount == 0
            ? new byte[0]
            : checkLength(
                store, name, store.readRange(name.formatKey(), position, byteCount), byteCount);
    return run.stream()
        .map(section -> decompressSection(section, bytes, (int) (section.position() - position)));
  }

  private byte[] decompressSection(ObjectSection section, byte[] bytes, int index) {
    var raw = new byte[section.rawBytes()];
    if (section.storedBytes() == 0) {
      return raw;
    }
    if (!Digests.computeDigest(bytes, index, section.storedBytes()).equals(section.digest())) {
      throw createSectionFailure(section, "does not match its digest");
    }
    try {
      if (Zstd.decompressByteArray(raw, 0, raw.length, bytes, index, section.storedBytes())
          != raw.length) {
        throw createSectionFailure(section, "does not have rawBytes=" + raw.length);
      }
    } catch (ZstdException e) {
      throw createSectionFailure(section, "cannot be decompressed: " + e.getMessage());
    }
    return raw;
  }

  private List<RecordBatch> parseBlock(EntryBlock block, byte[] raw) {
    var batches = new ArrayList<RecordBatch>();
    long offset = block.firstOffset();
    try {
      for (ByteBuffer input = ByteBuffer.wrap(raw); input.hasRemaining(); ) {
        int length = input.remaining() < Integer.BYTES ? 0 : input.getInt(input.position());
        var bytes = new byte[Math.clamp(length, 0, input.remaining())];
        input.get(bytes);
        RecordBatch batch = RecordBatch.parseBatch(bytes);
        if (batch.getFirstOffset() > offset || batch.getEndOffset() <= offset) {
          throw createSectionFailure(
              block.section(), "has %s at offset=%d".formatted(batch, offset));
        }
        batches.add(batch);
        offset = batch.getEndOffset();
      }
    } catch (MalformedDataException e) {
      throw createSectionFailure(block.section(), "is invalid: " + e.getMessage());
    }
    if (!block.isGap() && offset != block.endOffset()) {
      throw createSectionFailure(block.section(), "ends at offset=" + offset);
    }
    return batches;
  }

  private ArchiveIntegrityException createSectionFailure(ObjectSection section, String detail) {
    return ArchiveIntegrityException.createDamaged(
        getUrl(), "the section at position=%d %s".formatted(section.position(), detail));
  }

  private static byte[] readSuffix(ObjectStore store, ObjectName name, int byteCount) {
    return checkLength(store, name, store.readSuffix(name.formatKey(), byteCount), byteCount);
  }

  private static byte[] checkLength(
      ObjectStore store, ObjectName name, byte @Nullable [] bytes, int expectedCount) {
    if (bytes == null) {
      throw createMissingFailure(store, name);
    }
    if (bytes.length != expectedCount) {
      throw ArchiveIntegrityException.createDamaged(
          store.formatUrl(name.formatKey()), "it is truncated");
    }
    return bytes;
  }

  public static ArchiveIntegrityException createMissingFailure(ObjectStore store, ObjectName name) {
    return ArchiveIntegrityException.createMissing(
        store.formatUrl(name.formatKey()),
        "it has the entries of log %s from offset=%d".formatted(name.log(), name.firstOffset()));
  }
}
