package io.chainlog.storage.format;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One page of a tree file. Rows are stored from the page's end downwards, each as a key length
 * (u16), the key and the value. Above level 0, a row is a child's last key and its page number.
 *
 * <pre>
 *  0  u32 salted CRC32C of the other bytes
 *  4  i32 page count of the file, in the root only
 *  8  u16 level
 * 10  u16 row count
 * 12  u16[] position of each row
 * </pre>
 */
final class TreePage {
  static final int BYTES = 4096;
  private static final int PAGE_COUNT_INDEX = 4;
  private static final int LEVEL_INDEX = 8;
  private static final int ROW_COUNT_INDEX = 10;
  private static final int HEADER_BYTES = 12;

  final byte[] bytes = new byte[BYTES];
  private final ByteBuffer buffer = ByteBuffer.wrap(bytes);

  TreePage(int level) {
    buffer.putChar(LEVEL_INDEX, (char) level);
  }

  int getPageCount() {
    return buffer.getInt(PAGE_COUNT_INDEX);
  }

  void setPageCount(int pageCount) {
    buffer.putInt(PAGE_COUNT_INDEX, pageCount);
  }

  int getLevel() {
    return buffer.getChar(LEVEL_INDEX);
  }

  int getRowCount() {
    return buffer.getChar(ROW_COUNT_INDEX);
  }

  /** Returns false, and adds nothing, if {@code row} does not fit. */
  boolean addRow(TreeRow row) {
    int rowCount = getRowCount();
    int position = getRowEnd(rowCount) - Character.BYTES - row.key().length - row.value().length;
    if (position < HEADER_BYTES + Character.BYTES * (rowCount + 1)) {
      return false;
    }
    buffer.position(position).putChar((char) row.key().length).put(row.key()).put(row.value());
    buffer.putChar(HEADER_BYTES + Character.BYTES * rowCount, (char) position);
    buffer.putChar(ROW_COUNT_INDEX, (char) (rowCount + 1));
    return true;
  }

  TreeRow getRow(int rowIndex) {
    int keyEnd = getKeyEnd(rowIndex);
    return new TreeRow(
        Arrays.copyOfRange(bytes, getKeyStart(rowIndex), keyEnd),
        Arrays.copyOfRange(bytes, keyEnd, getRowEnd(rowIndex)));
  }

  /** Returns the row with which a parent refers to this page. */
  TreeRow createParentRow(int pageNumber) {
    return new TreeRow(
        getRow(getRowCount() - 1).key(),
        ByteBuffer.allocate(Integer.BYTES).putInt(pageNumber).array());
  }

  int getChildPageNumber(int rowIndex) {
    return buffer.getInt(getKeyEnd(rowIndex));
  }

  /** Returns the index of the first row whose key is at least {@code key}, or the row count. */
  int findRow(byte[] key) {
    int low = 0;
    int high = getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(bytes, getKeyStart(middle), getKeyEnd(middle), key, 0, key.length);
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getRowStart(int rowIndex) {
    return buffer.getChar(HEADER_BYTES + Character.BYTES * rowIndex);
  }

  private int getKeyStart(int rowIndex) {
    return getRowStart(rowIndex) + Character.BYTES;
  }

  private int getKeyEnd(int rowIndex) {
    return getKeyStart(rowIndex) + buffer.getChar(getRowStart(rowIndex));
  }

  private int getRowEnd(int rowIndex) {
    return rowIndex == 0 ? BYTES : getRowStart(rowIndex - 1);
  }
}
