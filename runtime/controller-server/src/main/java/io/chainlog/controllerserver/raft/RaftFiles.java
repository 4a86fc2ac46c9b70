package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;

/**
 * The files of Ratis, with the verification and the syncs that it lacks.
 *
 * <pre>
 * GROUP/current/raft-meta        see {@link TermFile}
 * GROUP/current/raft-meta.conf   member list; rebuilt from the snapshot at every start
 * GROUP/current/log_*            segments with a checksum on each entry
 * GROUP/sm/snapshot.TERM_INDEX   see {@link SnapshotFile}
 * </pre>
 */
final class RaftFiles {
  /** Ratis's name for the group. It is the same in every cluster; the group id tells them apart. */
  static final RaftGroupId RATIS_GROUP =
      RaftGroupId.valueOf(UUID.fromString("63686169-6e6c-6f67-0000-000000000001"));

  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

  /** What the files hold. {@code snapshotIndex} is -1 without a snapshot. */
  record State(long term, long snapshotIndex, EntryId lastEntry) {
    /** A sole voter may have elected itself already, so {@code division} can have more. */
    boolean isLoadedBy(RaftServer.Division division) {
      SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
      long loadedIndex = snapshot == null ? -1 : snapshot.getIndex();
      return division.getInfo().getCurrentTerm() >= term
          && loadedIndex >= snapshotIndex
          // Ratis deletes any segment whose header it reads as zeros.
          && LongStream.rangeClosed(loadedIndex + 1, lastEntry.index())
              .allMatch(index -> division.getRaftLog().getTermIndex(index) != null)
          && (loadedIndex >= lastEntry.index()
              || division
                  .getRaftLog()
                  .contains(TermIndex.valueOf(lastEntry.term(), lastEntry.index())));
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Segment(Path path, long startIndex, boolean open, byte[] content) {}

  /** Differs after a change of a directory. The time alone is too coarse, and a name can recur. */
  record Listing(FileTime modificationTime, List<Path> files) {}

  private final TermFile termFile;
  private final Path root;
  private final Path logDirectory;
  private final Path snapshotDirectory;

  /** All decisions of a start use the same bytes. A change of a segment invalidates them. */
  private final Map<Path, byte[]> segmentContents = new HashMap<>();

  RaftFiles(Path root) {
    this.root = root;
    Path groupDirectory = root.resolve(RATIS_GROUP.getUuid().toString());
    logDirectory = groupDirectory.resolve("current");
    snapshotDirectory = groupDirectory.resolve("sm");
    termFile = new TermFile(logDirectory);
  }

  Path getRoot() {
    return root;
  }

  TermFile getTermFile() {
    return termFile;
  }

  Listing listLogDirectory() throws IOException {
    return new Listing(Files.getLastModifiedTime(logDirectory), listFiles(logDirectory));
  }

  void syncLogDirectory() throws IOException {
    DurableFiles.syncPath(logDirectory);
  }

  /** Makes a received snapshot durable. Ratis does not sync it, and deletes the log before it. */
  void syncSnapshots() throws IOException {
    for (Path file : listFiles(snapshotDirectory)) {
      try {
        DurableFiles.syncPath(file);
      } catch (NoSuchFileException _) {
        // The state machine's thread has deleted an older snapshot.
      }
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
    EntryId snapshotEntry = EntryId.NONE;
    Optional<Path> snapshotFile = findLatestSnapshot();
    if (snapshotFile.isPresent()) {
      var _ = SnapshotFile.readSnapshot(snapshotFile.get());
      snapshotEntry = getSnapshotEntry(snapshotFile.get());
    }
    List<EntryId> entries = readEntries();
    if (!entries.isEmpty() && entries.getFirst().index() > snapshotEntry.index() + 1) {
      throw new DamagedLogException(
          "the log starts at index=%d and the snapshot ends at index=%d"
              .formatted(entries.getFirst().index(), snapshotEntry.index()));
    }
    EntryId lastEntry = isSuperseded(entries, snapshotEntry) ? snapshotEntry : entries.getLast();
    if ((snapshotFile.isPresent() || !listFiles(logDirectory).isEmpty())
        && termFile.readTerm(lastEntry.term()) < lastEntry.term()
        && !termFile.isEmpty()) {
      throw new DamagedLogException(
          "raft-meta lacks a vote, or a term of at least " + lastEntry.term());
    }
    return lastEntry;
  }

  /** Verifies the files, and returns what Ratis must load. */
  State readState() throws IOException {
    EntryId lastEntry = verifyFiles();
    return new State(
        Math.max(termFile.readTerm(lastEntry.term()), 0),
        findLatestSnapshot().map(file -> getSnapshotEntry(file).index()).orElse(-1L),
        lastEntry);
  }

  /**
   * Returns the damage to the last segment that a power loss cannot have caused.
   *
   * @param committedIndex the highest index that is known to have committed, if any is
   */
  Optional<SegmentDamage> findDamagedSegment(OptionalLong committedIndex) throws IOException {
    List<Segment> segments = listSegments();
    if (segments.isEmpty()) {
      return Optional.empty();
    }
    Segment last = segments.getLast();
    return SegmentDamage.findDamage(
        last.path(),
        last.content(),
        last.open() && committedIndex.isPresent()
            ? committedIndex.getAsLong() + 1 - last.startIndex()
            : Long.MAX_VALUE);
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
    // Ratis truncates any segment that it misreads, so none may share an inode with the backup.
    for (Segment segment : listSegments()) {
      SegmentDamage.truncateTornSuffix(segment.path(), segment.content());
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
      List<EntryId> entries = readEntries();
      EntryId snapshotEntry = getSnapshotEntry(snapshotFile.get());
      boolean isSuperseded = isSuperseded(entries, snapshotEntry);
      boolean hasConflict = findConflict(entries, snapshotEntry).isPresent();
      for (Segment segment : listSegments()) {
        if (isSuperseded || (hasConflict && segment.startIndex() <= snapshotEntry.index())) {
          Files.delete(segment.path());
        }
      }
    }
    segmentContents.clear();
  }

  /** Copies the segment into {@code backupDirectory}, and then truncates it at the bad entry. */
  void truncateSegment(SegmentDamage damage, Path backupDirectory) throws IOException {
    damage.truncateSegment(backupDirectory);
    segmentContents.remove(damage.segment());
  }

  /** Returns whether no entry of {@code entries} continues the snapshot. */
  private static boolean isSuperseded(List<EntryId> entries, EntryId snapshotEntry) {
    return entries.isEmpty()
        || entries.getLast().index() < snapshotEntry.index()
        || entries.getLast().isBefore(snapshotEntry)
        || findConflict(entries, snapshotEntry)
            .filter(
                entry ->
                    entry.equals(entries.getLast())
                        || entries.contains(new EntryId(entry.term(), entry.index() + 1)))
            .isPresent();
  }

  private static Optional<EntryId> findConflict(List<EntryId> entries, EntryId snapshotEntry) {
    return entries.stream()
        .filter(
            entry -> entry.index() == snapshotEntry.index() && entry.term() != snapshotEntry.term())
        .findAny();
  }

  /** The reader of Ratis is not used, because it reports an I/O error like damage. */
  private List<EntryId> readEntries() throws IOException {
    var entries = new ArrayList<EntryId>();
    for (Segment segment : listSegments()) {
      String name = segment.path().getFileName().toString();
      List<EntryId> intactEntries = SegmentDamage.parseIntactEntries(segment.content());
      if (!segment.open()
          && (intactEntries.isEmpty() || !name.endsWith("-" + intactEntries.getLast().index()))) {
        throw new DamagedLogException("segment " + name + " is truncated or damaged");
      }
      long expectedIndex = segment.startIndex();
      for (EntryId entry : intactEntries) {
        if (entry.index() != expectedIndex++
            || (!entries.isEmpty() && entry.index() != entries.getLast().index() + 1)) {
          throw new DamagedLogException(
              "the log is not contiguous at index=%d of segment %s".formatted(entry.index(), name));
        }
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Omits an empty open segment, which Ratis deletes. */
  private List<Segment> listSegments() throws IOException {
    var segments = new ArrayList<Segment>();
    for (Path file : listFiles(logDirectory)) {
      Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        boolean open = name.group(1) != null;
        byte[] content = segmentContents.get(file);
        if (content == null) {
          content = SegmentDamage.readSegment(file);
          if (!open) {
            // Ratis truncates and renames a segment without a sync, so only the name may persist.
            content =
                SegmentDamage.limitEntries(
                    content, Long.parseLong(name.group(3)) - Long.parseLong(name.group(2)) + 1);
          }
          segmentContents.put(file, content);
        }
        if (!open || content.length > 0) {
          segments.add(new Segment(file, Long.parseLong(name.group(open ? 1 : 2)), open, content));
        }
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex).thenComparing(Segment::open));
    return segments;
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
    if (!DurableFiles.isPresent(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }
}
