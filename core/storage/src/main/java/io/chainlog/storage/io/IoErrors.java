package io.chainlog.storage.io;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** Classifies the errors of a {@link StorageDirectory}. */
public final class IoErrors {
  private IoErrors() {}

  /**
   * Returns whether the task must be repeated: the disk is full, a file cannot be opened for a
   * write, or {@link ReadRetryDirectory} has not given up a read yet.
   */
  public static boolean isTransient(Throwable error) {
    return error instanceof DiskFullException
        || error instanceof RetryableReadException
        || (error instanceof FileSystemException && !(error instanceof NoSuchFileException));
  }

  /** Rethrows {@code error} unless it means that the bytes are unreadable for now. */
  public static void rethrowIfTransient(IOException error) throws IOException {
    if (isTransient(error)) {
      throw error;
    }
  }
}
