package io.chainlog.storage.io;

import java.io.IOException;

/** The part of a directory that an offline reader needs. */
public interface FileSource {
  /** Fills {@code buffer} from {@code position}, and returns fewer bytes only at the file's end. */
  int readFile(String name, long position, byte[] buffer) throws IOException;
}
