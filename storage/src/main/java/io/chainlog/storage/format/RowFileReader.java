package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;

/** Reads a file of {@link RowFileWriter}, and keeps its last even page and its last odd page. */
public final class RowFileReader implements RowTable {
  private final StorageDirectory directory;
  private final StoreFile file;
  private final int columnCount;
  private final int rowsPerPage;
  private final byte[][] pages = new byte[2][RowFileWriter.PAGE_BYTES];
  private final long[] pageNumbers = {-1, -1};

  public RowFileReader(StorageDirectory directory, StoreFile file, int columnCount) {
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
      long position = pageNumber * page.length;
      file.readBytes(directory, position, page);
      if (BigEndian.getInt(page, 0) != file.computeChecksum(position, page, 4, page.length - 4)) {
        throw new MalformedDataException(
            "checksum mismatch in file=%s at position=%d".formatted(file.name(), position));
      }
      pageNumbers[slot] = pageNumber;
    }
    int valueIndex = (int) (row - pageNumber * rowsPerPage) * columnCount + column;
    return BigEndian.getLong(page, RowFileWriter.HEADER_BYTES + valueIndex * Long.BYTES);
  }
}
