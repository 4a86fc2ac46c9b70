package io.chainlog.archive.format;

import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keys that descend with an offset, so that a listing finds the last one at or below any offset.
 */
public final class OffsetKeys {
  /** The other digits name a directory, which thus has the keys of 2^24 offsets. */
  private static final int DIRECTORY_DIGIT_COUNT = 10;

  private static final Pattern PATH = Pattern.compile("[0-7][0-9a-f]{9}/[0-9a-f]{6}");

  private OffsetKeys() {}

  public static String formatKey(String directory, long offset) {
    var digits = new StringBuilder(HexFormat.of().toHexDigits(Long.MAX_VALUE - offset));
    return directory + digits.insert(DIRECTORY_DIGIT_COUNT, '/');
  }

  /** Returns at most {@code maxCount} offsets, from {@code maxOffset} downwards. */
  public static List<Long> listOffsets(
      ObjectStore store, String directory, long maxOffset, int maxCount) {
    String startAfter = maxOffset == Long.MAX_VALUE ? "" : formatKey(directory, maxOffset + 1);
    return store.listKeys(directory, startAfter, maxCount).stream()
        .map(key -> parseKey(store, directory, key))
        .toList();
  }

  private static long parseKey(ObjectStore store, String directory, String key) {
    String path = key.substring(directory.length());
    if (!PATH.matcher(path).matches()) {
      throw ArchiveIntegrityException.createForeign(
          store.formatUrl(key), "its key does not encode an offset");
    }
    return Long.MAX_VALUE - HexFormat.fromHexDigitsToLong(path.replace("/", ""));
  }
}
