package io.chainlog.storage.io;

import java.io.IOException;

/** A creation or a write found no free space. Unlike other write errors, it may be retried. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  public DiskFullException(String fileName) {
    super("no space left on the device for file=" + fileName);
  }
}
