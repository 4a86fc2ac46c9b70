package io.chainlog.storage.format;

import static io.chainlog.storage.format.RowFileWriter.PAGES_PER_GROUP;
import static io.chainlog.storage.format.RowFileWriter.PAGE_BYTES;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.io.FileSource;
import java.io.IOException;
import java.util.Arrays;

/** Reads a file of {@link RowFileWriter}, and keeps its last even page and its last odd page. */
public final class RowFileReader implements RowTable {
  private final FileSource directory;
  private final StoreFile file;
  private final int columnCount;
  private final int rowsPerPage;
  private final byte[][] pages = new byte[2][PAGE_BYTES];
  private final long[] pageNumbers = {-1, -1};

  public RowFileReader(FileSource directory, StoreFile file, int columnCount) {
    this.directory = directory;
    this.file = file;
    this.columnCount = columnCount;
    this.rowsPerPage = RowFileWriter.countRowsPerPage(columnCount);
  }

  @Override
  public long getValue(long row, int column) throws IOException {
    long pageNumber = row / rowsPerPage;
    int slot = (int) (pageNumber & 1);
    byte[] page = pages[slot];
    if (pageNumbers[slot] != pageNumber) {
      pageNumbers[slot] = -1;
      long position = computePosition(pageNumber);
      file.readBytes(directory, position, page);
      if (!isIntact(position, page)) {
        if (RowFileWriter.hasParity(file)) {
          restorePage(position, page);
        }
        checkPage(position, page);
      }
      pageNumbers[slot] = pageNumber;
    }
    int valueIndex = (int) (row - pageNumber * rowsPerPage) * columnCount + column;
    return BigEndian.getLong(page, RowFileWriter.HEADER_BYTES + valueIndex * Long.BYTES);
  }

  /** Verifies a page as it is stored, and with the first page of a group also its parity. */
  void verifyPage(long pageNumber) throws IOException {
    var page = new byte[PAGE_BYTES];
    long position = computePosition(pageNumber);
    file.readBytes(directory, position, page);
    checkPage(position, page);
    if (RowFileWriter.hasParity(file) && pageNumber % PAGES_PER_GROUP == 0) {
      restorePage(position, page);
      checkPage(position, page);
    }
  }

  private long computePosition(long pageNumber) {
    return PAGE_BYTES
        * (pageNumber + (RowFileWriter.hasParity(file) ? pageNumber / PAGES_PER_GROUP : 0));
  }

  /** The last group may be short: pages past the end of the file read as zeros. */
  private void restorePage(long position, byte[] page) throws IOException {
    long groupBytes = (PAGES_PER_GROUP + 1L) * PAGE_BYTES;
    long groupPosition = position / groupBytes * groupBytes;
    var other = new byte[PAGE_BYTES];
    Arrays.fill(page, (byte) 0);
    for (long start = groupPosition; start < groupPosition + groupBytes; start += PAGE_BYTES) {
      if (start != position) {
        file.readBytes(directory, start, other);
        RowFileWriter.xorPage(page, other);
      }
    }
  }

  private boolean isIntact(long position, byte[] page) {
    return BigEndian.getInt(page, 0) == file.computeChecksum(position, page, 4, PAGE_BYTES - 4);
  }

  private void checkPage(long position, byte[] page) {
    if (!isIntact(position, page)) {
      throw new MalformedDataException(
          "checksum mismatch in file=%s at position=%d".formatted(file.name(), position));
    }
  }
}
