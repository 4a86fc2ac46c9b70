package io.chainlog.controllerserver.raft;

import io.chainlog.linux.PageCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** A disk can return wrong bytes without an error, so one read does not prove damage. */
final class RepeatedReads {
  /** The reads that must all fail a check before the bytes count as damaged. */
  static final int MAX_READ_COUNT = 16;

  private RepeatedReads() {}

  /** Returns the first content that passes {@code isIntact}, or else one that does not. */
  static byte[] readFile(Path file, Predicate<byte[]> isIntact) throws IOException {
    return readLongestPrefix(file, content -> isIntact.test(content) ? content.length : -1);
  }

  /** Reads until all of {@code file} is intact, or returns the content of which most is. */
  static byte[] readLongestPrefix(Path file, ToIntFunction<byte[]> findIntactLength)
      throws IOException {
    byte[] best = Files.readAllBytes(file);
    int bestLength = findIntactLength.applyAsInt(best);
    for (int readCount = 1; readCount < MAX_READ_COUNT && bestLength < best.length; readCount++) {
      byte[] content = readFromDisk(file);
      int length = findIntactLength.applyAsInt(content);
      if (length > bestLength) {
        best = content;
        bestLength = length;
      }
    }
    return best;
  }

  static byte[] readFromDisk(Path file) throws IOException {
    PageCache.tryEvictPages(file);
    return Files.readAllBytes(file);
  }
}
