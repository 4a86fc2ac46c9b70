package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.controllerserver.ControllerRecovery;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.transport.HostPort;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedDirectoryTest {
  private static final List<String> FILE_PATTERNS =
      List.of(
          "identity",
          "raft-meta",
          "raft-meta\\.conf",
          "log_inprogress_\\d+",
          "snapshot\\.\\d+_\\d+",
          "snapshot.*md5");

  @TempDir Path root;

  private enum Damage {
    FLIP_BIT,
    TRUNCATE,
    DELETE
  }

  @Test
  void refillsAfterDamageToAnyFile() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES * 10);
      for (String pattern : FILE_PATTERNS) {
        for (Damage damage : Damage.values()) {
          group.commitCommands(3);
          group.assertNothingLost();
          String follower = group.findFollowers().getFirst();
          // A follower that was refilled from the log writes its snapshot after it has applied it.
          TestGroup.createWait()
              .ignoreExceptions()
              .until(() -> Files.exists(findFile(group.getDirectory(follower), pattern)));
          group.stopReplica(follower);
          damageFile(findFile(group.getDirectory(follower), pattern), damage);
          group.startReplica(follower);
        }
      }
      group.assertNothingLost();
      assertThat(findFile(root, "damaged-\\d+")).isDirectory();
    }
  }

  @Test
  void resumesAfterTornWriteOnEveryController() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(5);
      group.stopAll();
      for (String id : List.of("c0", "c1", "c2")) {
        Path segment = findFile(group.getDirectory(id), "log_inprogress_\\d+");
        byte[] content = Files.readAllBytes(segment);
        // The length and the first bytes of an entry, a lost sector, and the entry's last bytes.
        byte[] torn = Arrays.copyOf(content, content.length + 1024);
        torn[content.length] = 100;
        torn[content.length + 1] = 8;
        Arrays.fill(torn, torn.length - 100, torn.length, (byte) 7);
        Files.write(segment, torn);
      }
      group.startAll();
      group.assertNothingLost();
    }
  }

  /** The stored commit history shows whether the command with the lost sector was synced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void treatsZeroSectorAsTornWriteOnlyAfterStoredCommits(boolean isCommitStored)
      throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(3);
      group.stopAll();
      Path historyFile = findFile(root, "commit-history");
      byte[] earlierHistory = Files.readAllBytes(historyFile);
      group.startAll();
      group.commitCommands(1, 12_000);
      group.commitCommands(1);
      group.stopAll();
      Path segment = findFile(root, "log_inprogress_\\d+");
      byte[] content = Files.readAllBytes(segment);
      Arrays.fill(content, 4096, 4096 + 512, (byte) 0);
      Files.write(segment, content);
      if (!isCommitStored) {
        Files.write(historyFile, earlierHistory);
      }

      try (var directory =
          ControllerDirectory.openDirectory(group.getDirectory("c0"), "c0", true)) {
        assertThat(directory.isRefilling()).isEqualTo(isCommitStored);
      }
    }
  }

  @Test
  void reportsDamagedLengthThatReachesIntoPreallocatedZeros() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(3);
    }
    Path segment = findFile(root, "log_inprogress_\\d+");
    byte[] content = Arrays.copyOf(Files.readAllBytes(segment), 1 << 16);
    // The first entry follows the header of 8 bytes, and now has length=16383.
    content[8] = (byte) 0xff;
    content[9] = 0x7f;

    assertThat(SegmentDamage.findDamage(segment, content, /* committedEntryCount= */ 0))
        .isPresent();
  }

  @Test
  void waitsForOnlyIntactCopyOfCommandAcrossRestarts() throws IOException {
    try (var group = new TestGroup(root, 5)) {
      group.startAll();
      group.assertNothingLost();
      group.stopReplica("c3");
      group.stopReplica("c4");
      group.commitCommands(5);
      group.stopAll();
      corruptCommand(group.getDirectory("c0"), "#4");
      corruptCommand(group.getDirectory("c1"), "#5");
      group.startReplica("c0");
      group.startReplica("c1");
      group.stopAll();

      for (String id : List.of("c0", "c1", "c3", "c4")) {
        group.startReplica(id);
      }
      group.assertNoLeader();

      group.startAll();
      group.assertNothingLost();
      // A running replica deletes files, which would fail the directory walk.
      group.stopAll();
      assertThat(findFile(group.getDirectory("c0"), "damaged-\\d+")).isNotEmptyDirectory();
    }
  }

  @Test
  void startsOnlyControllerWithDamagedEntryOnlyAfterRestore() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(5);
      group.stopAll();
      corruptCommand(root, "#3");

      assertThatThrownBy(group::startAll).hasMessageContaining("controller restore");
      ControllerRecovery.restoreMajority(group.getDirectory("c0"), false);
      group.startAll();

      assertThat(group.getReplica(group.waitForLeader()).commands).hasSize(3);
    }
  }

  @Test
  void keepsSegmentWithDamagedHeader() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(3);
      group.stopAll();
      group.startAll();
      group.commitCommands(3);
      group.stopAll();
      corruptCommand(root, "Log1");

      assertThatThrownBy(group::startAll).hasMessageContaining("controller restore");
    }
  }

  /** The changed byte stands for a read that fails only after the verification. */
  @Test
  void ratisKeepsSegmentThatItCannotRead() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(5);
    }
    corruptCommand(root, "#3");
    Path segment = findFile(root, "log_inprogress_\\d+");
    byte[] content = Files.readAllBytes(segment);
    RaftProperties properties =
        RaftSettings.createProperties(
            root.resolve("c0/raft"),
            new HostPort("127.0.0.1", 1),
            TestGroup.SNAPSHOT_INTERVAL_ENTRIES);
    RaftPeerId id = RaftPeerId.valueOf("c0");

    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(segment.resolve("../..").normalize().toFile())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .setLogCorruptionPolicy(RaftServerConfigKeys.Log.corruptionPolicy(properties))
            .build()) {
      storage.initialize();
      try (SegmentedRaftLog log =
          SegmentedRaftLog.newBuilder()
              .setMemberId(RaftGroupMemberId.valueOf(id, RaftFiles.RATIS_GROUP))
              .setStorage(storage)
              .setProperties(properties)
              .build()) {
        assertThatThrownBy(() -> log.open(RaftLog.INVALID_LOG_INDEX, null))
            .isInstanceOf(IOException.class);
      }
    }

    assertThat(segment).hasBinaryContent(content);
  }

  /** Deleting a file after its verification stands for a call that fails only inside Ratis. */
  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress_\\d+", "snapshot\\.\\d+_\\d+", "6368.*0001"})
  void restoresFilesThatRatisDoesNotLoad(String pattern) throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES / 2);
      while (group
              .getDirectory("c0")
              .resolve("raft/" + RaftFiles.RATIS_GROUP.getUuid() + "/sm")
              .toFile()
              .list()
              .length
          < 2) {
        group.commitCommands(1);
      }
      group.commitCommands(3);
      group.stopAll();
      var config =
          new ControllerConfig("c0", group.getDirectory("c0"), group.peers, "", "", group.security);
      var directory = ControllerDirectory.openDirectory(config.dataDirectory(), "c0", false);
      FileUtils.deleteFully(findFile(directory.getRaftFiles().getRoot(), pattern));

      assertThatThrownBy(
              () -> new TestReplica(config, TestGroup.SNAPSHOT_INTERVAL_ENTRIES, directory).close())
          .hasMessageContaining("Ratis has not loaded");

      group.startAll();
      group.assertNothingLost();
    }
  }

  /** Ratis deletes a segment whose header it reads as zeros. */
  @Test
  void restoresFirstSegmentThatRatisDoesNotLoad() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      for (int term = 1; term <= 2; term++) {
        group.startAll();
        group.commitCommands(3);
        group.stopAll();
      }
      var config =
          new ControllerConfig("c0", group.getDirectory("c0"), group.peers, "", "", group.security);
      var directory = ControllerDirectory.openDirectory(config.dataDirectory(), "c0", false);
      Files.delete(findFile(directory.getRaftFiles().getRoot(), "log_0-\\d+"));

      assertThatThrownBy(
              () -> new TestReplica(config, TestGroup.SNAPSHOT_INTERVAL_ENTRIES, directory).close())
          .hasMessageContaining("Ratis has not loaded");

      group.startAll();
      group.assertNothingLost();
    }
  }

  /** The truncation stands for a read that returns zeros after the verification. */
  @Test
  void restoresSegmentThatIsTruncatedDuringStart() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(5);
      group.stopAll();
      var config =
          new ControllerConfig("c0", group.getDirectory("c0"), group.peers, "", "", group.security);
      var directory = ControllerDirectory.openDirectory(config.dataDirectory(), "c0", false);
      Path segment = findFile(directory.getRaftFiles().getRoot(), "log_inprogress_\\d+");
      Files.writeString(segment, "RaftLog1");

      assertThatThrownBy(
              () -> new TestReplica(config, TestGroup.SNAPSHOT_INTERVAL_ENTRIES, directory).close())
          .hasMessageContaining("Ratis has not loaded");

      group.startAll();
      group.assertNothingLost();
    }
  }

  /** A link to itself fails every call on the path, like a read error in the inode. */
  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress_\\d+", "sm", "identity"})
  void refusesToStartOnlyControllerWithInaccessibleFile(String pattern) throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(3);
      group.stopAll();
      Path file = findFile(root, pattern);
      Files.delete(file);
      Files.createSymbolicLink(file, file);

      assertThatThrownBy(group::startAll).hasMessageContaining("Too many levels of symbolic links");

      assertThat(file).isSymbolicLink();
    }
  }

  @Test
  void refillsFollowerAfterDamageToSnapshotsOfRunningPeers() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.commitCommands(3);
      // A new term closes the first segment, so that a snapshot can replace it.
      group.stopAll();
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5);
      String follower = group.findFollowers().getFirst();
      group.assertNothingLost();
      for (String id : List.of("c0", "c1", "c2")) {
        damageFile(findFile(group.getDirectory(id), "snapshot\\.\\d+_\\d+"), Damage.FLIP_BIT);
      }
      group.stopReplica(follower);
      group.wipeDirectory(follower);
      group.startAll();

      group.assertNothingLost();
    }
  }

  @Test
  void deletesSupersededSnapshotWithMalformedChecksumFile() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5);
      Path checksumFile = findFile(root, "snapshot.*md5");
      damageFile(checksumFile, Damage.TRUNCATE);

      group.commitCommands(3 * TestGroup.SNAPSHOT_INTERVAL_ENTRIES);

      assertThat(checksumFile).doesNotExist();
    }
  }

  @Test
  void refusesToStartOnlyControllerWithDamagedSnapshot() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5);
      group.stopAll();
      Path snapshot = findFile(root, "snapshot\\.\\d+_\\d+");
      damageFile(snapshot, Damage.FLIP_BIT);
      assertThatThrownBy(group::startAll).hasMessageContaining("no other controller has a copy");
      assertThat(snapshot).exists();
    }
  }

  @Test
  void startsFromBackupWithoutEmptyDirectories() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(3);
      group.stopAll();
      Files.delete(findFile(root, "sm"));
      group.startAll();
      group.assertNothingLost();
    }
  }

  /** Ratis leaves this state after a write to a full disk. */
  @Test
  void keepsLogsAndTermsAfterFailedWriteOfTermOnEveryController() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      long term = group.getReplica("c0").replica.getStatus().term();
      group.stopAll();
      for (String id : List.of("c0", "c1", "c2")) {
        Path file = group.getLogDirectory(id).resolve("raft-meta");
        Files.delete(file);
        Files.createFile(file);
      }

      group.startReplica("c0");
      assertThat(group.getReplica("c0").replica.getStatus().term()).isGreaterThanOrEqualTo(term);
      group.startAll();
      group.assertNothingLost();
    }
  }

  /** A link to itself fails every call on the path, like a read error in the inode. */
  @ParameterizedTest
  @ValueSource(
      strings = {"log_inprogress_\\d+", "raft-meta", "snapshot\\.\\d+_\\d+", "snapshot.*md5"})
  void keepsLogWithPeersAfterReadErrorAtStart(String pattern) throws IOException {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5);
      group.stopAll();
      Path file = findFile(root, pattern);
      Path savedFile = Files.move(file, root.resolve("saved"));
      Files.createSymbolicLink(file, file);

      assertThatThrownBy(
              () -> ControllerDirectory.openDirectory(group.getDirectory("c0"), "c0", true).close())
          .hasMessageContaining("Too many levels of symbolic links");

      Files.delete(file);
      Files.move(savedFile, file);
      group.startAll();
      group.assertNothingLost();
    }
  }

  /** A FIFO returns the zeros, and the intact file replaces it before that read ends. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "log_inprogress_\\d+",
        "raft-meta",
        "snapshot\\.\\d+_\\d+",
        "snapshot.*md5",
        "identity"
      })
  void keepsLogAfterWrongReadAtStart(String pattern) throws Exception {
    try (var group = new TestGroup(root, 1)) {
      group.startAll();
      group.commitCommands(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 5);
      group.stopAll();
      Path file = findFile(root, pattern);
      Path savedFile = Files.move(file, root.resolve("saved"));
      assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
      var wrongRead =
          new FutureTask<Path>(
              () -> {
                try (var output = new FileOutputStream(file.toFile())) {
                  output.write(new byte[(int) Files.size(savedFile)]);
                  return Files.move(savedFile, file, StandardCopyOption.ATOMIC_MOVE);
                }
              });
      Thread.ofPlatform().daemon().start(wrongRead);

      try (var directory =
          ControllerDirectory.openDirectory(group.getDirectory("c0"), "c0", true)) {
        assertThat(directory.getVerifiedLastEntry().index())
            .isGreaterThan(TestGroup.SNAPSHOT_INTERVAL_ENTRIES + 4);
      }

      assertThat(wrongRead.get(10, TimeUnit.SECONDS)).isRegularFile();
      group.startAll();
      group.assertNothingLost();
    }
  }

  /** Ratis truncates a closed segment in place if it reads its end as zeros. */
  @Test
  void restoresClosedSegmentThatIsTruncatedDuringStart() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      for (int term = 1; term <= 2; term++) {
        group.startAll();
        group.commitCommands(3);
        group.stopAll();
      }
      try (var directory =
          ControllerDirectory.openDirectory(group.getDirectory("c0"), "c0", false)) {
        damageFile(findFile(directory.getRaftFiles().getRoot(), "log_0-\\d+"), Damage.TRUNCATE);
      }

      group.startAll();
      group.assertNothingLost();
    }
  }

  @Test
  void ignoresEntriesAfterLastIndexInNameOfClosedSegment() throws IOException {
    try (var group = new TestGroup(root, 1)) {
      for (int term = 1; term <= 2; term++) {
        group.startAll();
        group.commitCommands(3);
        group.stopAll();
      }
      byte[] openSegment = Files.readAllBytes(findFile(root, "log_inprogress_\\d+"));
      Files.write(
          findFile(root, "log_0-\\d+"),
          Arrays.copyOfRange(openSegment, "RaftLog1".length(), openSegment.length),
          StandardOpenOption.APPEND);

      group.startAll();

      group.commitCommands(3);
      group.assertNothingLost();
    }
  }

  @Test
  void refusesDirectoryThatIsInUseOrForeign() throws IOException {
    try (var _ = ControllerDirectory.openDirectory(root.resolve("a"), "c0", true)) {
      assertThatThrownBy(() -> ControllerDirectory.openDirectory(root.resolve("a"), "c0", true))
          .hasMessageContaining("in use");
    }
    assertThatThrownBy(() -> ControllerDirectory.openDirectory(root.resolve("a"), "c1", true))
        .hasMessageContaining("belongs to controller 'c0'");
    assertThatThrownBy(() -> ControllerDirectory.openDirectory(root, "c0", true))
        .hasMessageContaining("it contains 'a'");
  }

  private static void corruptCommand(Path directory, String fragment) throws IOException {
    Path segment = findFile(directory, "log_inprogress_\\d+");
    byte[] content = Files.readAllBytes(segment);
    content[new String(content, StandardCharsets.ISO_8859_1).indexOf(fragment)] ^= 1;
    Files.write(segment, content);
  }

  /** Returns the newest file with a matching name. */
  private static Path findFile(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(pattern))
          .filter(file -> !file.getParent().toString().contains("damaged-"))
          .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
          .orElseThrow(() -> new IOException("no file matches " + pattern));
    }
  }

  private static void damageFile(Path file, Damage damage) throws IOException {
    byte[] content = Files.readAllBytes(file);
    switch (damage) {
      case FLIP_BIT -> {
        content[content.length - 5] ^= 1;
        Files.write(file, content);
      }
      case TRUNCATE -> Files.write(file, Arrays.copyOf(content, content.length / 3));
      case DELETE -> Files.delete(file);
    }
  }
}
