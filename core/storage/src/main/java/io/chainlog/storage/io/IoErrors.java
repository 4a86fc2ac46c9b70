package io.chainlog.storage.io;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** Classifies the errors of a {@link StorageDirectory}. */
public final class IoErrors {
  private IoErrors() {}

  /**
   * Returns whether the operation may succeed later and says nothing about stored bytes: the disk
   * is full, or an existing file cannot be opened, as at the descriptor limit.
   */
  public static boolean isTransient(Throwable error) {
    return error instanceof DiskFullException
        || (error instanceof FileSystemException && !(error instanceof NoSuchFileException));
  }

  /** Rethrows {@code error} unless it means that the bytes which were read are lost. */
  public static void rethrowIfTransient(IOException error) throws IOException {
    if (isTransient(error)) {
      throw error;
    }
  }
}
