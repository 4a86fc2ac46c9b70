package io.chainlog.controllerserver;

import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.controllerserver.raft.ControllerDirectory;
import io.chainlog.controllerserver.raft.DirectoryIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** Offline repair of a controller group that has lost the disks of a majority. */
public final class ControllerRecovery {
  private ControllerRecovery() {}

  /**
   * Declares the log of one stopped controller to be the whole history. The directory gets a new
   * group id, so that no other directory of the old group, which may disagree with it, can join.
   *
   * @param preview whether to change nothing
   * @return one sentence for each effect and for each step that remains
   */
  public static List<String> restoreMajority(Path dataDirectory, boolean preview)
      throws IOException {
    try (var directory = ControllerDirectory.openExistingDirectory(dataDirectory)) {
      EntryId lastEntry = directory.verifyLog();
      DirectoryIdentity identity = directory.getIdentity();
      if (lastEntry.equals(EntryId.NONE)) {
        throw new IOException(
            dataDirectory + " holds no Raft log; restore from another controller");
      }
      if (!preview) {
        long groupId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        directory.replaceIdentity(
            new DirectoryIdentity(identity.controllerId(), groupId, lastEntry.term()));
        directory.acceptIntactPrefix();
      }
      return List.of(
          "The log of %s, which ends at term %d and index %d, becomes the whole history."
              .formatted(identity.controllerId(), lastEntry.term(), lastEntry.index()),
          "Decisions that only other controllers hold are lost.",
          "Start this controller, and every other one with its old id and an empty directory.");
    }
  }
}
