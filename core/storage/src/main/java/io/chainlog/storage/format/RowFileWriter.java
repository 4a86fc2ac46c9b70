package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes rows of 64-bit values in pages of 4 KiB. A page holds a salted CRC32C of its other bytes,
 * the format version, and as many whole rows as fit.
 *
 * <p>In a hint file each group of pages is followed by their XOR, which restores any one of them.
 * An index needs none, because a scan of one data file rebuilds it; hints need a scan of all logs.
 */
public final class RowFileWriter {
  static final int PAGE_BYTES = 4096;
  static final int HEADER_BYTES = 8;
  private static final int FORMAT_VERSION = 1;

  /** Each group is synced, because a large writeback would delay the syncs of appends. */
  static final int PAGES_PER_GROUP = 128;

  private final StorageDirectory directory;
  private final StoreFile file;
  private final int pageEndIndex;
  private final List<byte[]> pages = new ArrayList<>();
  private long position;
  private int index;

  /** Creates the file, or empties it. */
  public RowFileWriter(StorageDirectory directory, StoreFile file, int columnCount)
      throws IOException {
    this.directory = directory;
    this.file = file;
    this.pageEndIndex = HEADER_BYTES + countRowsPerPage(columnCount) * columnCount * Long.BYTES;
    this.index = pageEndIndex;
    directory.createFile(file.name());
  }

  static int countRowsPerPage(int columnCount) {
    return (PAGE_BYTES - HEADER_BYTES) / (columnCount * Long.BYTES);
  }

  static boolean hasParity(StoreFile file) {
    return file.kind() == StoreFile.Kind.HINTS;
  }

  static void xorPage(byte[] target, byte[] page) {
    for (int index = 0; index < PAGE_BYTES; index++) {
      target[index] ^= page[index];
    }
  }

  /** Adds the value of the next column. */
  public void addValue(long value) throws IOException {
    if (index == pageEndIndex) {
      if (pages.size() == PAGES_PER_GROUP) {
        writePages();
      }
      pages.add(new byte[PAGE_BYTES]);
      index = HEADER_BYTES;
    }
    BigEndian.putLong(pages.getLast(), index, value);
    index += Long.BYTES;
  }

  /** Writes and syncs the remaining rows. */
  public void finishFile() throws IOException {
    writePages();
  }

  private void writePages() throws IOException {
    long pagePosition = position;
    for (byte[] page : pages) {
      BigEndian.putInt(page, 4, FORMAT_VERSION);
      BigEndian.putInt(page, 0, file.computeChecksum(pagePosition, page, 4, PAGE_BYTES - 4));
      pagePosition += PAGE_BYTES;
    }
    if (hasParity(file) && !pages.isEmpty()) {
      var parity = new byte[PAGE_BYTES];
      pages.forEach(page -> xorPage(parity, page));
      pages.add(parity);
      pagePosition += PAGE_BYTES;
    }
    directory.writeFile(file.name(), position, pages);
    directory.syncFile(file.name());
    position = pagePosition;
    pages.clear();
  }
}
