package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.platform.DirectoryLock;
import io.chainlog.platform.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's locked data directory.
 *
 * <pre>
 * lock            held while a process uses the directory
 * identity        see {@link DirectoryIdentity}
 * identity-stamp  left by earlier releases, and ignored
 * commit-history  see {@link CommitHistoryFile}
 * raft/           see {@link RaftFiles}
 * raft-backup/    see {@link RaftBackup}
 * refilling       exists while the log may lack entries that this controller acknowledged
 * damaged-TIME/   a former raft/ or segment that failed verification; never read again or deleted
 * </pre>
 */
public final class ControllerDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerDirectory.class);
  static final String IDENTITY_FILE = "identity";
  private static final String RAFT_DIRECTORY = "raft";
  private static final String REFILL_MARKER = "refilling";

  private final Path root;
  private final DirectoryLock lock;
  private final RaftFiles raftFiles;
  private final RaftBackup backup;
  private volatile DirectoryIdentity identity;
  private RaftFiles.@Nullable State verifiedState;

  private ControllerDirectory(Path root, DirectoryLock lock, DirectoryIdentity identity) {
    this.root = root;
    this.lock = lock;
    this.identity = identity;
    raftFiles = new RaftFiles(root.resolve(RAFT_DIRECTORY));
    backup = new RaftBackup(raftFiles.getRoot());
  }

  /**
   * Opens or creates a directory, ready for Ratis to start on it.
   *
   * @param hasPeers whether other controllers can refill it; if so a damaged log is set aside
   */
  public static ControllerDirectory openDirectory(Path root, String controllerId, boolean hasPeers)
      throws IOException {
    DurableFiles.createPrivateDirectory(root);
    DirectoryLock lock = lockDirectory(root);
    try {
      Optional<DirectoryIdentity> stored =
          DirectoryIdentity.readIdentity(root.resolve(IDENTITY_FILE));
      var identity = stored.orElse(new DirectoryIdentity(controllerId, 0, 0));
      if (!identity.controllerId().equals(controllerId)) {
        throw new IOException(
            "data directory %s belongs to controller '%s', not '%s'"
                .formatted(root, identity.controllerId(), controllerId));
      }
      var directory = new ControllerDirectory(root, lock, identity);
      directory.backup.restoreBackup();
      directory.recoverLog(stored.isPresent(), hasPeers);
      // This also raises the format version, so that earlier releases refuse the directory.
      directory.writeIdentity(identity);
      directory.raftFiles.getTermFile().repairEmptyFile(directory.verifyLog().term());
      directory.verifiedState = directory.raftFiles.readState();
      directory.backup.createBackup();
      directory.raftFiles.prepareStart();
      return directory;
    } catch (IOException | RuntimeException exception) {
      lock.close();
      throw exception;
    }
  }

  /** Locks the directory of a stopped controller, and only undoes a failed start. */
  public static ControllerDirectory openExistingDirectory(Path root) throws IOException {
    DirectoryIdentity identity =
        DirectoryIdentity.readIdentity(root.resolve(IDENTITY_FILE))
            .orElseThrow(() -> new IOException(root + " is not an intact controller directory"));
    var directory = new ControllerDirectory(root, lockDirectory(root), identity);
    try {
      directory.backup.restoreBackup();
    } catch (IOException exception) {
      directory.close();
      throw exception;
    }
    return directory;
  }

  public DirectoryIdentity getIdentity() {
    return identity;
  }

  public void writeIdentity(DirectoryIdentity newIdentity) throws IOException {
    newIdentity.writeIdentity(root.resolve(IDENTITY_FILE));
    identity = newIdentity;
  }

  /** Writes the identity for an operator, who may be root while the controller is not. */
  public void replaceIdentity(DirectoryIdentity newIdentity) throws IOException {
    Path file = root.resolve(IDENTITY_FILE);
    UserPrincipal owner = Files.getOwner(file);
    writeIdentity(newIdentity);
    Files.setOwner(file, owner);
  }

  /** Gives up the backup if Ratis has loaded all that was verified, and otherwise throws. */
  void completeStart(RaftServer.Division division) throws IOException {
    if (!Objects.requireNonNull(verifiedState).isLoadedBy(division)) {
      throw new IOException(
          "Ratis has not loaded %s from %s, as after a read error; the next start restores the files"
              .formatted(verifiedState, raftFiles.getRoot()));
    }
    raftFiles.syncDirectories();
    backup.deleteBackup();
  }

  EntryId getVerifiedLastEntry() {
    return Objects.requireNonNull(verifiedState).lastEntry();
  }

  RaftFiles getRaftFiles() {
    return raftFiles;
  }

  /** Returns the last entry of the log, or throws if the log is damaged. */
  public EntryId verifyLog() throws IOException {
    return raftFiles.verifyFiles();
  }

  boolean isRefilling() throws IOException {
    return DurableFiles.isPresent(root.resolve(REFILL_MARKER));
  }

  void clearRefillMarker() throws IOException {
    if (Files.deleteIfExists(root.resolve(REFILL_MARKER))) {
      DurableFiles.syncPath(root);
    }
  }

  /** Makes the intact prefix of the log count as the complete log, by an operator's decision. */
  public void acceptIntactPrefix() throws IOException {
    cutDamagedSuffix();
    clearRefillMarker();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void recoverLog(boolean hasIdentity, boolean hasPeers) throws IOException {
    try {
      boolean empty = verifyLog().equals(EntryId.NONE);
      // Without its identity, the log of another cluster could pass for this cluster's.
      if (!empty && !hasIdentity && hasPeers) {
        throw new DamagedLogException("the identity file is missing or damaged");
      }
      Optional<SegmentDamage> segmentDamage = hasPeers ? Optional.empty() : findDamagedSegment();
      if (segmentDamage.isPresent()) {
        throw new DamagedLogException(
            segmentDamage.get()
                + "; `chainlog controller restore` resumes from the entries before it");
      }
      if (empty && identity.groupId() != 0 && !hasPeers) {
        throw new DamagedLogException("the Raft log is missing");
      }
    } catch (AccessDeniedException exception) {
      throw new IOException("permission denied: " + exception.getMessage(), exception);
    } catch (DamagedLogException damage) {
      if (!hasPeers) {
        throw new IOException(
            "data directory %s is damaged and no other controller has a copy: %s"
                .formatted(root, damage.getMessage()),
            damage);
      }
      Path target = root.resolve("damaged-" + System.currentTimeMillis());
      Files.move(root.resolve(RAFT_DIRECTORY), target);
      LOGGER.warn(
          "Moved a damaged Raft log to {}; peers refill it: {}", target, damage.getMessage());
    }
    if (hasPeers && (findDamagedSegment().isPresent() || verifyLog().equals(EntryId.NONE))) {
      DurableFiles.writeFile(root.resolve(REFILL_MARKER), new byte[0]);
      cutDamagedSuffix();
    }
  }

  private Optional<SegmentDamage> findDamagedSegment() throws IOException {
    return raftFiles.findDamagedSegment(CommitHistoryFile.readLastIndex(root));
  }

  private void cutDamagedSuffix() throws IOException {
    Optional<SegmentDamage> damage = findDamagedSegment();
    if (damage.isPresent()) {
      Path target = root.resolve("damaged-" + System.currentTimeMillis());
      DurableFiles.createPrivateDirectory(target);
      raftFiles.truncateSegment(damage.get(), target);
      LOGGER.warn("Truncated the Raft log, and kept the segment in {}: {}", target, damage.get());
    }
  }

  private static DirectoryLock lockDirectory(Path root) throws IOException {
    if (!DurableFiles.isPresent(root.resolve(IDENTITY_FILE))) {
      checkNoForeignFiles(root);
    }
    return DirectoryLock.lockDirectory(root);
  }

  /** Catches a path that names a node's data directory, or any other directory in use. */
  private static void checkNoForeignFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.list(root)) {
      Optional<String> foreignName =
          files
              .map(file -> file.getFileName().toString())
              .filter(
                  name ->
                      !name.matches(
                          "lock|commit-history.*|raft|raft-backup.*|refilling.*|identity.*|damaged-.*|lost\\+found|\\..*"))
              .findFirst();
      if (foreignName.isPresent()) {
        throw new IOException(
            "%s is neither empty nor a controller directory: it contains '%s'"
                .formatted(root, foreignName.get()));
      }
    }
  }
}
