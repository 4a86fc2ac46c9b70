package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;

/**
 * The files of Ratis, with the verification and the syncs that it lacks.
 *
 * <pre>
 * GROUP/current/raft-meta        term and vote
 * GROUP/current/raft-meta.conf   member list; rebuilt from the snapshot at every start
 * GROUP/current/log_*            segments with a checksum on each entry
 * GROUP/sm/snapshot.TERM_INDEX   see {@link SnapshotFile}
 * </pre>
 */
final class RaftFiles {
  /** Ratis's name for the group. It is the same in every cluster; the group id tells them apart. */
  static final RaftGroupId RATIS_GROUP =
      RaftGroupId.valueOf(UUID.fromString("63686169-6e6c-6f67-0000-000000000001"));

  private final Path root;
  private final Path logDirectory;
  private final Path snapshotDirectory;

  RaftFiles(Path root) {
    this.root = root;
    Path groupDirectory = root.resolve(RATIS_GROUP.getUuid().toString());
    logDirectory = groupDirectory.resolve("current");
    snapshotDirectory = groupDirectory.resolve("sm");
  }

  Path getRoot() {
    return root;
  }

  /** Makes the latest term and vote durable: Ratis renames their file and syncs no directory. */
  void syncMetadata() throws IOException {
    DurableFiles.syncPath(logDirectory);
  }

  /** Makes a received snapshot durable. Ratis does not sync it, and deletes the log before it. */
  void syncSnapshots() throws IOException {
    for (Path file : listFiles(snapshotDirectory)) {
      DurableFiles.syncPath(file);
    }
    syncDirectories();
  }

  /** Syncs the directories, which exist once Ratis has started. */
  void syncDirectories() throws IOException {
    for (Path directory :
        List.of(
            logDirectory,
            snapshotDirectory,
            logDirectory.resolve(".."),
            root,
            root.resolve(".."))) {
      DurableFiles.syncPath(directory);
    }
  }

  /**
   * Reads every file that Ratis will need, and returns the last entry.
   *
   * <p>A bad entry in the last segment only ends the log. {@link #findDamagedSegment} tells whether
   * it is more than a torn write.
   */
  EntryId verifyFiles() throws IOException {
    try {
      EntryId snapshotEntry = EntryId.NONE;
      Optional<Path> snapshotFile = findLatestSnapshot();
      if (snapshotFile.isPresent()) {
        var _ = SnapshotFile.readSnapshot(snapshotFile.get());
        snapshotEntry = getSnapshotEntry(snapshotFile.get());
      }
      List<EntryId> entries = readEntries();
      if (!entries.isEmpty() && entries.getFirst().index() > snapshotEntry.index() + 1) {
        throw new IOException(
            "the log starts at index=%d and the snapshot ends at index=%d"
                .formatted(entries.getFirst().index(), snapshotEntry.index()));
      }
      EntryId lastEntry = endsBefore(entries, snapshotEntry) ? snapshotEntry : entries.getLast();
      if (snapshotFile.isPresent() || !listFiles(logDirectory).isEmpty()) {
        verifyTerm(lastEntry);
      }
      return lastEntry;
    } catch (RuntimeException exception) {
      // Ratis reports several kinds of damage as failed preconditions.
      throw new IOException(exception.toString(), exception);
    }
  }

  /** Returns the damage to the last segment that a power loss cannot have caused. */
  Optional<SegmentDamage> findDamagedSegment() throws IOException {
    List<LogSegmentPath> segments = listSegments();
    return segments.isEmpty()
        ? Optional.empty()
        : SegmentDamage.findDamage(segments.getLast().getPath());
  }

  /** Ratis keeps every snapshot that it has rejected or received in part. */
  void deletePartialSnapshots() throws IOException {
    FileUtils.deleteFully(logDirectory.resolveSibling("tmp"));
  }

  /**
   * Replaces the files that have no checksum, and drops a torn write and a log that the snapshot
   * supersedes. The last segment must have no {@linkplain #findDamagedSegment damage}.
   */
  void prepareStart() throws IOException {
    Files.createDirectories(logDirectory);
    Files.createDirectories(snapshotDirectory);
    deletePartialSnapshots();
    for (LogSegmentPath segment : listSegments()) {
      if (isOpen(segment)) {
        SegmentDamage.truncateTornSuffix(segment.getPath());
      }
    }
    Path membersFile = logDirectory.resolve("raft-meta.conf");
    Files.deleteIfExists(membersFile);
    Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
    Optional<Path> snapshotFile = findLatestSnapshot();
    for (Path file : listFiles(snapshotDirectory)) {
      // Ratis ignores all snapshots if the checksum file of an older one does not parse.
      if (snapshotFile.isEmpty() || !file.toString().startsWith(snapshotFile.get().toString())) {
        Files.delete(file);
      }
    }
    if (snapshotFile.isPresent()) {
      Files.write(
          membersFile,
          SnapshotFile.readSnapshot(snapshotFile.get()).configurationEntry().toByteArray());
      if (endsBefore(readEntries(), getSnapshotEntry(snapshotFile.get()))) {
        for (LogSegmentPath segment : listSegments()) {
          Files.delete(segment.getPath());
        }
      }
    }
  }

  private static boolean endsBefore(List<EntryId> entries, EntryId snapshotEntry) {
    return entries.isEmpty()
        || entries.getLast().index() < snapshotEntry.index()
        || entries.getLast().isBefore(snapshotEntry);
  }

  private void verifyTerm(EntryId lastEntry) throws IOException {
    Path file = logDirectory.resolve("raft-meta");
    var metadata = new Properties();
    try (InputStream input = Files.newInputStream(file)) {
      metadata.load(input);
    }
    if (Long.parseLong(metadata.getProperty("term", "-1")) < lastEntry.term()
        || !metadata.containsKey("votedFor")) {
      throw new IOException(file + " lacks a vote, or a term of at least " + lastEntry.term());
    }
  }

  private List<EntryId> readEntries() throws IOException {
    var entries = new ArrayList<EntryId>();
    for (LogSegmentPath segment : listSegments()) {
      String name = segment.getPath().getFileName().toString();
      boolean open = isOpen(segment);
      int firstPosition = entries.size();
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RaftServerConfigKeys.Log.Appender.BUFFER_BYTE_LIMIT_DEFAULT,
          open ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
          null,
          entry -> entries.add(new EntryId(entry.getTerm(), entry.getIndex())));
      // Ratis also ends an open segment at a read error.
      if (open
          && entries.size() - firstPosition
              != SegmentDamage.countIntactEntries(segment.getPath())) {
        throw new IOException("cannot read all intact entries of segment " + name);
      }
      if (!open
          && (entries.size() == firstPosition || !name.endsWith("-" + entries.getLast().index()))) {
        throw new IOException("segment " + name + " is truncated");
      }
    }
    if (!entries.isEmpty()
        && entries.getLast().index() - entries.getFirst().index() + 1 != entries.size()) {
      throw new IOException("a segment is missing before index=" + entries.getLast().index());
    }
    return entries;
  }

  private static boolean isOpen(LogSegmentPath segment) {
    return segment.getPath().getFileName().toString().contains("inprogress");
  }

  boolean hasSnapshot() throws IOException {
    return findLatestSnapshot().isPresent();
  }

  private List<LogSegmentPath> listSegments() throws IOException {
    return listFiles(logDirectory).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  private Optional<Path> findLatestSnapshot() throws IOException {
    return listFiles(snapshotDirectory).stream()
        .filter(
            file ->
                SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(file.getFileName().toString())
                    .matches())
        .max(Comparator.comparing(RaftFiles::getSnapshotEntry));
  }

  private static EntryId getSnapshotEntry(Path snapshotFile) {
    TermIndex entry = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshotFile.toFile());
    return new EntryId(entry.getTerm(), entry.getIndex());
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
