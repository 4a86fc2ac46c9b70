package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.raft.RaftReplica;
import io.chainlog.platform.EventLoops;
import io.chainlog.transport.EventLoopScheduler;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CoreDriverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path dataDirectory;

  @Test
  void leadsAfterSoleReplicaWasElectedBeforeAttachment() throws IOException {
    ControllerPeer peer = FreePorts.createPeer("c0");
    var config =
        new ControllerConfig(
            peer.id(), dataDirectory, List.of(peer), "", "", SecurityConfig.LOOPBACK_ONLY);
    attachAfterElection(config);
    // The second start also applies the commands of the first before the attachment.
    attachAfterElection(config);
  }

  /** The event loop of an {@link EmbeddedChannel} runs no task unless it is told to. */
  @Test
  void countsACommandAsProgressWhileTheProbeIsStillQueued() {
    var channel = new EmbeddedChannel();
    var scheduler = new EventLoopScheduler(channel.eventLoop(), _ -> {});
    var driver = new CoreDriver(scheduler, false, _ -> {});
    var command =
        new Command(1, 1, 0, 0, List.of(), List.of(), Command.Scope.CLUSTER, true, false, false);
    var probe = new AtomicReference<CompletableFuture<Void>>();
    var wasProbeDone = new AtomicBoolean();
    driver.applyCommand(StateCodec.encodeCommand(command, ClusterVersion.OLDEST));
    scheduler.execute(() -> wasProbeDone.set(probe.get().isDone()));
    probe.set(driver.probeProgress());

    channel.runPendingTasks();

    assertThat(wasProbeDone).isTrue();
  }

  private static void attachAfterElection(ControllerConfig config) throws IOException {
    var failures = new CopyOnWriteArrayList<Throwable>();
    EventLoopGroup group = EventLoops.createGroup("controller-core", 1);
    var driver =
        new CoreDriver(new EventLoopScheduler(group.next(), failures::add), false, failures::add);
    try (var security = SecurityContext.loadContext(config.security());
        var replica =
            RaftReplica.openReplica(
                new RaftReplica.Options(
                    config,
                    security,
                    ControllerInstrumentation.NONE,
                    RaftReplica.DEFAULT_SNAPSHOT_INTERVAL_ENTRIES),
                driver)) {
      await()
          .atMost(TIMEOUT)
          .until(
              replica::getStatus,
              status -> !status.leaderId().isEmpty() && !status.awaitsFirstCommit());
      // Ratis reports the gain on its own thread, so only this call certainly precedes the probe.
      driver.handleLeadershipGain(replica.getStatus().term());
      driver.probeProgress().join();
      assertThat(failures).isEmpty();

      driver.attachReplica(replica);
      replica.joinGroup();
      await().atMost(TIMEOUT).until(replica::hasAppliedCurrentCommand);
      await().atMost(TIMEOUT).until(() -> replica.getGroupId() != 0);
      assertThat(failures).isEmpty();
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
