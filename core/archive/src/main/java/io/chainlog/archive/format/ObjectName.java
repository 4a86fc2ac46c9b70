package io.chainlog.archive.format;

import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The name of an object with entries. Keys descend with the offset, so a listing that starts at the
 * key of any offset returns the object that contains it first.
 */
public record ObjectName(LogLocation log, long historyId, long firstOffset) {
  /** The other digits name a directory, which thus has the objects of 2^24 offsets. */
  private static final int DIRECTORY_DIGIT_COUNT = 10;

  private static final Pattern PATH = Pattern.compile("[0-7][0-9a-f]{9}/[0-9a-f]{6}");

  /** Returns at most {@code maxCount} objects of this history, from this first offset downwards. */
  public List<ObjectName> listDescending(ObjectStore store, int maxCount) {
    String startAfter =
        firstOffset == Long.MAX_VALUE ? "" : withFirstOffset(firstOffset + 1).formatKey();
    return store.listKeys(formatDirectory(), startAfter, maxCount).stream()
        .map(key -> parseKey(store, key))
        .toList();
  }

  public ObjectName withFirstOffset(long offset) {
    return new ObjectName(log, historyId, offset);
  }

  public String formatKey() {
    var digits = new StringBuilder(HexFormat.of().toHexDigits(Long.MAX_VALUE - firstOffset));
    return formatDirectory() + digits.insert(DIRECTORY_DIGIT_COUNT, '/');
  }

  private String formatDirectory() {
    return log.formatDirectory(historyId) + "entries/";
  }

  private ObjectName parseKey(ObjectStore store, String key) {
    String path = key.substring(formatDirectory().length());
    if (!PATH.matcher(path).matches()) {
      throw ArchiveIntegrityException.createForeign(
          store.formatUrl(key), "its key does not encode an offset");
    }
    return withFirstOffset(Long.MAX_VALUE - HexFormat.fromHexDigitsToLong(path.replace("/", "")));
  }
}
