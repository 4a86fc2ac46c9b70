package io.chainlog.storage.dedup;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.dedup.ClientKey.Kind;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.TreeRow;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;

/**
 * The pages in which one section of a replica's index reaches another replica. A page is a sequence
 * of rows, each a key and a value that follow their lengths (u16).
 *
 * <p>The sets only grow, so the pages of one transfer need no common snapshot or source. Each page
 * continues after the last key of the previous one.
 */
public final class ClientPageCodec {
  /**
   * One page.
   *
   * @param resumeKey the key after which the next page starts, or empty in the last page
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record EncodedPage(byte[] rows, byte[] resumeKey) {}

  private ClientPageCodec() {}

  /** Returns whether {@code resumeKey} is empty or can be a result of {@link #encodePage}. */
  public static boolean isValidResumeKey(boolean exact, byte[] resumeKey) {
    try {
      return resumeKey.length == 0
          || (exact == ClientKey.decodeRowKey(resumeKey).getKind().isInExactSection()
              && ClientKey.decodeLastId(resumeKey) >= 0);
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Reads rows from {@code resumeKey} on, or from the first if it is empty. It blocks. */
  public static EncodedPage encodePage(
      ClientRunReader reader, int indexId, boolean exact, byte[] resumeKey, int maxBytes)
      throws IOException {
    ClientKey startKey = ClientKey.createSectionStart(indexId, exact ? Kind.EXACT : Kind.HIGHEST);
    long sentId = 0;
    if (resumeKey.length > 0) {
      ClientKey sentKey = ClientKey.decodeRowKey(resumeKey);
      startKey = sentKey.deriveKey(indexId, sentKey.getKind());
      sentId = ClientKey.decodeLastId(resumeKey);
    }
    var rows = new IdRowEncoder(openRangesAfter(reader, startKey, sentId));
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    for (TreeRow row; (row = rows.encodeRow()) != null; ) {
      output.writeChar(row.key().length);
      output.write(row.key());
      output.writeChar(row.value().length);
      output.write(row.value());
      if (bytes.size() >= maxBytes) {
        return new EncodedPage(bytes.toByteArray(), row.key());
      }
    }
    return new EncodedPage(bytes.toByteArray(), new byte[0]);
  }

  /**
   * Prepares a run of a page's rows. Its steps throw {@link MalformedDataException} for a bad one.
   */
  public static ClientRunWriter prepareImport(
      StoreFile file, int indexId, boolean exact, byte[] rows) {
    Kind kind = exact ? Kind.EXACT : Kind.IMPORTED_HIGHEST;
    return new ClientRunWriter(
        file,
        () -> {
          IdRowDecoder ranges = decodeRows(rows);
          return () -> {
            IdRange range = ranges.readRange();
            if (range == null) {
              return null;
            }
            boolean isUndecidable = exact && range.key().getKind() == Kind.UNDECIDABLE;
            return range.deriveRange(indexId, isUndecidable ? Kind.UNDECIDABLE : kind);
          };
        });
  }

  /** Like {@link #prepareImport} for exact ids, all of which become undecidable. */
  public static ClientRunWriter prepareUndecidableImport(StoreFile file, int indexId, byte[] rows) {
    return new ClientRunWriter(
        file,
        () -> {
          IdRowDecoder decoder = decodeRows(rows);
          var ranges = new ArrayList<IdRange>();
          for (IdRange range; (range = decoder.readRange()) != null; ) {
            ranges.add(range.deriveRange(indexId, Kind.UNDECIDABLE));
          }
          Collections.sort(ranges);
          return IdRange.openSource(ranges);
        });
  }

  private static IdRowDecoder decodeRows(byte[] rows) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(rows);
    return new IdRowDecoder(
        () -> input.hasRemaining() ? new TreeRow(readField(input), readField(input)) : null);
  }

  private static IdRange.Source openRangesAfter(ClientRunReader reader, ClientKey key, long sentId)
      throws IOException {
    reader.seekRange(key, sentId);
    return () -> {
      IdRange range;
      do {
        range = reader.readRangeInSection(key);
      } while (range != null && range.lastId() <= sentId && range.key().equals(key));
      return range;
    };
  }

  private static byte[] readField(ByteBuffer input) {
    int length = input.remaining() < Character.BYTES ? Integer.MAX_VALUE : input.getChar();
    if (length > input.remaining()) {
      throw new MalformedDataException("incomplete client row at position=" + input.position());
    }
    var field = new byte[length];
    input.get(field);
    return field;
  }
}
