package io.chainlog.storage.io;

import java.io.IOException;
import java.util.List;

/** The part of a directory that an offline reader needs. */
public interface FileSource {
  /** Fills {@code buffer} from {@code position}, and returns fewer bytes only at the file's end. */
  int readFile(String name, long position, byte[] buffer) throws IOException;

  /** Fills each range, except for its bytes past the file's end. Ascending order is fastest. */
  default void readRanges(String name, List<FileRange> ranges) throws IOException {
    for (FileRange range : ranges) {
      readFile(name, range.position, range.bytes);
    }
  }

  /** Makes the next read of the synced bytes of a file reach the disk. */
  default void evictCachedPages(String name) {}
}
