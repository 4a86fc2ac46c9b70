package io.chainlog.controllerserver.raft;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class NineControllersTest {
  @TempDir Path root;

  @Test
  void commitsAfterLossOfLeaderSiteAndRestartsInOtherSites() throws Exception {
    try (var group = new TestGroup(root, 9)) {
      group.startAll();
      group.commitCommands(3);
      List<String> followerIds = group.findFollowers();
      for (String id : List.of(group.waitForLeader(), followerIds.get(0), followerIds.get(1))) {
        group.stopReplica(id);
      }
      group.commitCommands(3);

      String restartedId = group.waitForLeader();
      group.stopReplica(restartedId);
      group.commitCommands(3);
      group.startReplica(restartedId);
      TestGroup.waitUntil(() -> group.getReplica(restartedId).replica.getStatus().caughtUp());

      // The five that remain are a majority only if the restarted controller takes part.
      group.stopReplica(
          group.waitForLeader().equals(restartedId)
              ? group.findFollowers().getFirst()
              : group.waitForLeader());
      group.commitCommands(3);
      group.assertNothingLost();
    }
  }
}
