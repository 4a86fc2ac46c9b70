package io.chainlog.controllerserver.raft;

import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the extension of the {@link AdaptiveTimeouts} once the disk is fast again. Without a leader
 * a controller syncs nothing else until its next election, which that extension delays.
 */
final class DiskProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

  private DiskProbe() {}

  /** Blocks for two syncs, as a write of the term does, if an extended timeout is running. */
  static void probeDisk(LocalVoter voter) {
    RaftServer.Division division = voter.getDivision();
    if (division.getInfo().getLeaderId() != null
        || AdaptiveTimeouts.getExtensionMs(division) == 0) {
      return;
    }
    Path file = voter.getFiles().getRoot().resolve("sync-probe");
    long startNanos = System.nanoTime();
    try {
      DurableFiles.writeFile(file, new byte[1]);
      ((OrderedTermWriter) division.getRaftStorage().getMetadataFile()).recordWrite(startNanos);
      Files.delete(file);
    } catch (IOException exception) {
      LOGGER.debug("Cannot probe the disk with file={}", file, exception);
    }
    if (AdaptiveTimeouts.getExtensionMs(division) == 0) {
      // A follower sleeps for the timeout that it drew earlier.
      JoinWatch.resetElectionTimer(voter);
    }
  }
}
