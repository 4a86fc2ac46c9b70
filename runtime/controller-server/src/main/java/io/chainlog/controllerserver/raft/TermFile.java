package io.chainlog.controllerserver.raft;

import io.chainlog.platform.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Properties;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/**
 * The file in which Ratis stores the term and the vote. After a failed write, Ratis renames its
 * empty temporary file over it and continues, so a hard link retains the last synced version.
 */
final class TermFile {
  private static final long NO_TERM = -1;

  private final Path file;
  private final Path retainedFile;

  /** All threads that wait for one version share its sync, or an election would wait for each. */
  private byte[] syncedContent = new byte[0];

  TermFile(Path logDirectory) {
    file = logDirectory.resolve("raft-meta");
    retainedFile = logDirectory.resolve("raft-meta.retained");
  }

  /**
   * Returns the stored term, or -1 if the file is absent or malformed. A term below {@code minTerm}
   * may be a wrong read, and is read again.
   */
  long readTerm(long minTerm) throws IOException {
    return readTerm(file, minTerm);
  }

  /** Makes a version with at least {@code term} durable, or throws if Ratis has not written one. */
  synchronized void syncTerm(long term) throws IOException {
    Path link = file.resolveSibling("raft-meta.link");
    // Ratis raises the term before it writes the file, and a candidate holds no lock meanwhile.
    // Counting iterations keeps a pause of the process from expiring the timeout.
    byte[] content;
    for (long idleMs = 0; ; ) {
      Files.deleteIfExists(link);
      DurableFiles.linkOrCopyFile(file, link);
      content = Files.readAllBytes(link);
      if (parseTerm(content) >= term) {
        break;
      }
      idleMs = DurableFiles.isPresent(file.resolveSibling("raft-meta.tmp")) ? 0 : idleMs + 1;
      if (Files.size(link) == 0 || idleMs > RaftSettings.REQUEST_TIMEOUT_MS) {
        throw new IOException("the write of term=%d to %s has failed".formatted(term, file));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
    Files.move(link, retainedFile, StandardCopyOption.ATOMIC_MOVE);
    // rename(2) keeps both names if they are links to one inode.
    Files.deleteIfExists(link);
    if (!Arrays.equals(content, syncedContent)) {
      DurableFiles.syncPath(file.resolveSibling(""));
      syncedContent = content;
    }
  }

  /**
   * Undoes a failed write. No reply has depended on a version after the retained one. Earlier
   * releases retained none, and their directories get {@code lastEntryTerm}, like an old disk. The
   * vote counts as cast, for an id that no controller can have.
   */
  void repairEmptyFile(long lastEntryTerm) throws IOException {
    if (isEmpty()) {
      String content =
          "term="
              + Math.max(readTerm(retainedFile, lastEntryTerm), lastEntryTerm)
              + "\nvotedFor=-\n";
      DurableFiles.writeFile(file, content.getBytes(StandardCharsets.US_ASCII));
    }
  }

  boolean isEmpty() throws IOException {
    return DurableFiles.isPresent(file) && Files.size(file) == 0;
  }

  private static long readTerm(Path path, long minTerm) throws IOException {
    return DurableFiles.isPresent(path)
        ? parseTerm(RepeatedReads.readFile(path, content -> parseTerm(content) >= minTerm))
        : NO_TERM;
  }

  private static long parseTerm(byte[] content) {
    var properties = new Properties();
    try {
      properties.load(new ByteArrayInputStream(content));
      return properties.containsKey("votedFor")
          ? Long.parseLong(properties.getProperty("term", ""))
          : NO_TERM;
    } catch (IOException | IllegalArgumentException _) {
      return NO_TERM;
    }
  }
}
