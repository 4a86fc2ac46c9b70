package io.chainlog.storage.io;

/** A buffer for the bytes at one position of a file. */
public final class FileRange {
  public final long position;
  public final byte[] bytes;

  public FileRange(long position, int length) {
    this.position = position;
    this.bytes = new byte[length];
  }

  long getEndPosition() {
    return position + bytes.length;
  }
}
