package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes rows in ascending order of key as an immutable B+ tree, to a file and to its mirror. The
 * root is page 0. Memory use does not depend on the number of rows.
 */
public final class TreeFileWriter {
  /** Each group is synced, because a large writeback would delay the syncs of appends. */
  private static final int PAGES_PER_GROUP = 512;

  private final StorageDirectory directory;
  private final List<StoreFile> copies;

  /** The page of each level that is being filled, leaves first. */
  private final List<TreePage> openPages = new ArrayList<>(List.of(new TreePage(0)));

  private final List<TreePage> unwrittenPages = new ArrayList<>();
  private int pageCount = 1;

  /** Creates both files, or empties them. */
  public TreeFileWriter(StorageDirectory directory, StoreFile file) throws IOException {
    this.directory = directory;
    this.copies = List.of(file, file.getCompanion());
    for (StoreFile copy : copies) {
      directory.createFile(copy.name());
    }
  }

  /** Adds a row of at most 1 KiB. */
  public void addRow(TreeRow row) throws IOException {
    addRowToLevel(0, row);
    if (unwrittenPages.size() >= PAGES_PER_GROUP) {
      writeClosedPages();
      syncCopies();
    }
  }

  /** Writes and syncs the remaining pages, and returns the size of one copy. */
  public long finishFile() throws IOException {
    for (int level = 0; level < openPages.size() - 1; level++) {
      closePage(level);
    }
    TreePage root = openPages.getLast();
    root.setPageCount(pageCount);
    writePages(0, List.of(root));
    writeClosedPages();
    syncCopies();
    return (long) pageCount * TreePage.BYTES;
  }

  private void addRowToLevel(int level, TreeRow row) {
    if (level == openPages.size()) {
      openPages.add(new TreePage(level));
    }
    while (!openPages.get(level).addRow(row)) {
      closePage(level);
    }
  }

  private void closePage(int level) {
    TreePage page = openPages.set(level, new TreePage(level));
    unwrittenPages.add(page);
    addRowToLevel(level + 1, page.createParentRow(pageCount++));
  }

  private void writeClosedPages() throws IOException {
    if (!unwrittenPages.isEmpty()) {
      writePages(pageCount - unwrittenPages.size(), unwrittenPages);
      unwrittenPages.clear();
    }
  }

  private void writePages(long firstPageNumber, List<TreePage> pages) throws IOException {
    for (StoreFile copy : copies) {
      var parts = new ArrayList<byte[]>();
      for (TreePage page : pages) {
        long position = (firstPageNumber + parts.size()) * TreePage.BYTES;
        byte[] bytes = page.bytes.clone();
        BigEndian.putInt(bytes, 0, copy.computeChecksum(position, bytes, 4, bytes.length - 4));
        parts.add(bytes);
      }
      directory.writeFile(copy.name(), firstPageNumber * TreePage.BYTES, parts);
    }
  }

  private void syncCopies() throws IOException {
    for (StoreFile copy : copies) {
      directory.syncFile(copy.name());
    }
  }
}
