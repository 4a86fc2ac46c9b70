package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest {
  @TempDir Path root;

  /** Without a majority no election writes the term, and the extension would last for a minute. */
  @Test
  void runningControllerWithoutLeaderEndsTimeoutExtension() throws IOException {
    try (var group = new TestGroup(root, 3)) {
      group.startAll();
      group.assertNothingLost();
      String leaderId = group.waitForLeader();
      RaftServer.Division survivor =
          group.getReplica(group.findFollowers().getFirst()).replica.getVoter().getDivision();
      group.stopReplica(group.findFollowers().getLast());
      group.stopReplica(leaderId);
      TestGroup.waitUntil(() -> survivor.getInfo().getLeaderId() == null);
      long term = survivor.getInfo().getCurrentTerm();
      var termWriter = (OrderedTermWriter) survivor.getRaftStorage().getMetadataFile();

      TestGroup.waitUntil(
          () -> {
            termWriter.recordWrite(System.nanoTime() - Duration.ofSeconds(3).toNanos());
            return AdaptiveTimeouts.getExtensionMs(survivor) > 0;
          });

      TestGroup.waitUntil(() -> AdaptiveTimeouts.getExtensionMs(survivor) == 0);
      assertThat(survivor.getInfo().getCurrentTerm()).isEqualTo(term);
      group.startAll();
      group.assertNothingLost();
    }
  }
}
