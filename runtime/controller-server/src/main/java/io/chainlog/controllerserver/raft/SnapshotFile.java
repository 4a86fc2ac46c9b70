package io.chainlog.controllerserver.raft;

import io.chainlog.platform.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;

/**
 * The content of a snapshot file. Its checksum is in the {@code .md5} file that Ratis expects.
 *
 * <pre>file := configurationEntry:length-delimited protobuf, coreState:bytes</pre>
 *
 * @param configurationEntry the last member list, of which Ratis's own copy has no checksum
 * @param coreState carries the core's own format version
 */
record SnapshotFile(LogEntryProto configurationEntry, ByteString coreState) {
  /** Reads and verifies {@code file}. */
  static SnapshotFile readSnapshot(Path file) throws IOException {
    Path checksumFile = MD5FileUtil.getDigestFileForFile(file.toFile()).toPath();
    // The parser of Ratis takes an I/O error for an absent file.
    if (!DurableFiles.isPresent(checksumFile)) {
      throw new DamagedLogException("snapshot " + file + " has no checksum");
    }
    byte[] checksum = Files.readAllBytes(checksumFile);
    byte[] content = Files.readAllBytes(file);
    // Either read may be the wrong one.
    for (int readCount = 1; !matchesChecksum(file, content, checksum); readCount++) {
      if (readCount == RepeatedReads.MAX_READ_COUNT) {
        throw new DamagedLogException("snapshot " + file + " does not match its checksum");
      }
      checksum = RepeatedReads.readFromDisk(checksumFile);
      content = RepeatedReads.readFromDisk(file);
    }
    var input = new ByteArrayInputStream(content);
    return new SnapshotFile(LogEntryProto.parseDelimitedFrom(input), ByteString.readFrom(input));
  }

  static boolean isIntact(Path file) {
    try {
      var _ = readSnapshot(file);
      return true;
    } catch (IOException | IllegalArgumentException | IllegalStateException _) {
      return false;
    }
  }

  /**
   * Deletes the damaged snapshots that {@code latestFile} supersedes. Ratis deletes no snapshot
   * while one has a malformed checksum file.
   */
  static void deleteDamagedSiblings(Path latestFile) throws IOException {
    try (var files = Files.newDirectoryStream(latestFile.resolveSibling("."), "snapshot.*")) {
      for (Path file : files) {
        Path name = file.getFileName();
        if (SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(name.toString()).matches()
            && !name.equals(latestFile.getFileName())
            && !isIntact(file)) {
          Files.delete(file);
          Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(file.toFile()).toPath());
        }
      }
    }
  }

  /** Writes {@code file} after its checksum, so that no crash leaves it without one. */
  MD5Hash writeSnapshot(Path file) throws IOException {
    var output = new ByteArrayOutputStream();
    configurationEntry.writeDelimitedTo(output);
    coreState.writeTo(output);
    byte[] content = output.toByteArray();
    MD5Hash digest = computeDigest(content);
    MD5FileUtil.saveMD5File(file.toFile(), digest);
    DurableFiles.syncPath(file.resolveSibling("."));
    DurableFiles.writeFile(file, content);
    return digest;
  }

  /** The format of {@code checksum} is that of md5sum(1). */
  private static boolean matchesChecksum(Path file, byte[] content, byte[] checksum) {
    return new String(checksum, StandardCharsets.ISO_8859_1)
        .strip()
        .equals(computeDigest(content) + " *" + file.getFileName());
  }

  private static MD5Hash computeDigest(byte[] content) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
  }
}
