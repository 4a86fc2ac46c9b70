package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor in a file of {@link TreeFileWriter}. It keeps one page of each level, and reads each
 * page from the first copy that is intact. If none is, it throws {@link MalformedDataException}.
 */
public final class TreeFileReader {
  private static final class PathStep {
    final TreePage page = new TreePage(0);
    int pageNumber = -1;
    int rowIndex;
  }

  private final StorageDirectory directory;
  private final List<StoreFile> copies;

  /** From the root to the leaf of the next row. */
  private final List<PathStep> path = new ArrayList<>();

  private boolean atEnd = true;
  private boolean hasReadError;

  /** Creates a reader of {@code copies}: a file and its mirror, or one of them to verify it. */
  TreeFileReader(StorageDirectory directory, List<StoreFile> copies) {
    this.directory = directory;
    this.copies = copies;
  }

  public static TreeFileReader openFile(StorageDirectory directory, StoreFile file) {
    return new TreeFileReader(directory, List.of(file, file.getCompanion()));
  }

  /** Moves to the first row whose key is at least {@code key}. */
  public void seekKey(byte[] key) throws IOException {
    descendToLeaf(0, 0, key);
  }

  /** Returns the next row, or null after the last one. */
  public @Nullable TreeRow readRow() throws IOException {
    if (!atEnd && path.getLast().rowIndex == path.getLast().page.getRowCount()) {
      moveToNextLeaf();
    }
    return atEnd ? null : path.getLast().page.getRow(path.getLast().rowIndex++);
  }

  /** Verifies a page and returns true, or returns false if the file ends before it. */
  boolean verifyPage(int pageNumber) throws IOException {
    boolean exists = pageNumber < loadPage(0, 0).page.getPageCount();
    if (exists) {
      loadPage(1, pageNumber);
    }
    return exists;
  }

  private void descendToLeaf(int firstDepth, int firstPageNumber, byte[] key) throws IOException {
    int pageNumber = firstPageNumber;
    for (int depth = firstDepth; ; depth++) {
      PathStep step = loadPage(depth, pageNumber);
      step.rowIndex = step.page.findRow(key);
      atEnd = step.rowIndex == step.page.getRowCount();
      if (atEnd || step.page.getLevel() == 0) {
        return;
      }
      pageNumber = step.page.getChildPageNumber(step.rowIndex);
    }
  }

  private void moveToNextLeaf() throws IOException {
    for (int depth = path.size() - 2; depth >= 0; depth--) {
      PathStep step = path.get(depth);
      if (step.rowIndex + 1 < step.page.getRowCount()) {
        descendToLeaf(depth + 1, step.page.getChildPageNumber(++step.rowIndex), new byte[0]);
        return;
      }
    }
    atEnd = true;
  }

  private PathStep loadPage(int depth, int pageNumber) throws IOException {
    if (depth == path.size()) {
      path.add(new PathStep());
    }
    PathStep step = path.get(depth);
    if (step.pageNumber != pageNumber) {
      step.pageNumber = -1;
      readPage((long) pageNumber * TreePage.BYTES, step.page.bytes);
      step.pageNumber = pageNumber;
    }
    return step;
  }

  /** Returns whether the last page that failed may be intact, because a copy was unreadable. */
  public boolean hasReadError() {
    return hasReadError;
  }

  private int readFile(String name, long position, byte[] buffer) throws IOException {
    try {
      return directory.readFile(name, position, buffer);
    } catch (IOException e) {
      hasReadError |= !(e instanceof NoSuchFileException);
      throw e;
    }
  }

  private static boolean isIntact(StoreFile copy, long position, byte[] page) {
    return BigEndian.getInt(page, 0) == copy.computeChecksum(position, page, 4, page.length - 4);
  }

  private void readPage(long position, byte[] page) throws IOException {
    hasReadError = false;
    for (StoreFile copy : copies) {
      copy.readBytes(this::readFile, position, page);
      if (isIntact(copy, position, page)) {
        return;
      }
    }
    for (StoreFile copy : copies) {
      byte[] intactPage =
          copy.repeatRead(
              this::readFile,
              position,
              page.length,
              bytes -> isIntact(copy, position, bytes) ? bytes : null);
      if (intactPage != null) {
        System.arraycopy(intactPage, 0, page, 0, page.length);
        return;
      }
    }
    throw new MalformedDataException(
        "checksum mismatch in file=%s at position=%d".formatted(copies.get(0).name(), position));
  }
}
