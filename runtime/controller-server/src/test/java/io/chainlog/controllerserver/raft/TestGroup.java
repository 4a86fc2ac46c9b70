package io.chainlog.controllerserver.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.controllerserver.FreePorts;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Replicas on real sockets and disks, with a record of the commands that they acknowledged. */
final class TestGroup implements AutoCloseable {
  static final int SNAPSHOT_INTERVAL_ENTRIES = 32;

  final List<ControllerPeer> peers;
  SecurityConfig security = SecurityConfig.LOOPBACK_ONLY;
  private final Path root;
  private final Map<String, TestReplica> running = new TreeMap<>();
  private final Map<String, BlackholeProxy> proxies = new TreeMap<>();
  private final List<String> acknowledged = new ArrayList<>();

  TestGroup(Path root, int size) {
    this.root = root;
    peers = FreePorts.createPeers(size);
  }

  static ConditionFactory createWait() {
    return Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofSeconds(30));
  }

  static void waitUntil(Callable<Boolean> condition) {
    createWait().until(condition);
  }

  Path getDirectory(String id) {
    return root.resolve(id);
  }

  TestReplica getReplica(String id) {
    return running.get(id);
  }

  /** Routes the connections to each replica through a proxy. Must precede the first start. */
  void startProxies() throws IOException {
    for (ControllerPeer peer : peers) {
      proxies.put(peer.id(), new BlackholeProxy(peer.raftAddress()));
    }
  }

  /** Makes the open connections to the replica half-open. New connections work. */
  void blackholeConnectionsTo(String id) {
    proxies.get(id).blackholeConnections();
  }

  BlackholeProxy getProxy(String id) {
    return proxies.get(id);
  }

  ControllerPeer getPeer(String id) {
    return peers.stream().filter(peer -> peer.id().equals(id)).findAny().orElseThrow();
  }

  /** Returns the directory with the replica's segments and its file raft-meta. */
  Path getLogDirectory(String id) {
    return getDirectory(id).resolve("raft/" + RaftFiles.RATIS_GROUP.getUuid() + "/current");
  }

  void startAll() throws IOException {
    for (ControllerPeer peer : peers) {
      if (!running.containsKey(peer.id())) {
        startReplica(peer.id());
      }
    }
  }

  void startReplica(String id) throws IOException {
    List<ControllerPeer> dialedPeers =
        peers.stream()
            .map(
                peer ->
                    peer.id().equals(id) || !proxies.containsKey(peer.id())
                        ? peer
                        : new ControllerPeer(
                            peer.id(), peer.pollAddress(), proxies.get(peer.id()).getAddress()))
            .toList();
    var config = new ControllerConfig(id, getDirectory(id), dialedPeers, "", "", security);
    running.put(id, new TestReplica(config, SNAPSHOT_INTERVAL_ENTRIES));
    running.get(id).replica.joinGroup();
  }

  void stopReplica(String id) throws IOException {
    running.remove(id).close();
  }

  void stopAll() throws IOException {
    for (String id : List.copyOf(running.keySet())) {
      stopReplica(id);
    }
  }

  void wipeDirectory(String id) throws IOException {
    FileUtils.deleteFully(getDirectory(id));
  }

  /** Restarts the replica around a copy of its directory. */
  void saveDirectory(String id) throws IOException {
    stopReplica(id);
    copyDirectory(getDirectory(id), root.resolve(id + "-saved"));
    startReplica(id);
  }

  void rollBackDirectory(String id) throws IOException {
    wipeDirectory(id);
    copyDirectory(root.resolve(id + "-saved"), getDirectory(id));
  }

  Optional<String> findLeader() {
    return running.keySet().stream()
        .filter(id -> running.get(id).isLeader() && !running.get(id).isolated)
        .findFirst();
  }

  String waitForLeader() {
    return createWait().until(this::findLeader, Optional::isPresent).orElseThrow();
  }

  /** Returns the running replicas other than the leader. */
  List<String> findFollowers() {
    String leader = waitForLeader();
    return running.keySet().stream().filter(id -> !id.equals(leader)).toList();
  }

  void commitCommands(int count) {
    commitCommands(count, 0);
  }

  void commitCommands(int count, int paddingBytes) {
    for (int index = 0; index < count; index++) {
      String command = root + "#" + acknowledged.size() + "-".repeat(paddingBytes);
      waitUntil(
          () -> {
            TestReplica leader = running.get(waitForLeader());
            leader.replica.submitCommand(command.getBytes(UTF_8));
            long deadlineNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
            waitUntil(
                () -> leader.commands.contains(command) || System.nanoTime() - deadlineNanos > 0);
            return leader.commands.contains(command);
          });
      acknowledged.add(command);
    }
  }

  /** Commits one more command, and checks that every running replica has every command. */
  void assertNothingLost() {
    commitCommands(1);
    running.forEach(
        (id, member) -> {
          waitUntil(() -> member.commands.contains(acknowledged.getLast()));
          assertThat(member.commands.stream().distinct().toList()).as(id).isEqualTo(acknowledged);
          assertThat(member.failure).as(id).isNull();
          waitUntil(() -> member.replica.getStatus().caughtUp());
          // A replica that stops before it has deleted this marker counts as having lost entries.
          waitUntil(() -> Files.notExists(getDirectory(id).resolve("refilling")));
        });
  }

  /** Checks that the first elections produce no leader. */
  void assertNoLeader() {
    createWait()
        .during(Duration.ofSeconds(4))
        .failFast(() -> findLeader().isPresent())
        .until(() -> true);
  }

  @Override
  public void close() throws IOException {
    stopAll();
    for (BlackholeProxy proxy : proxies.values()) {
      proxy.close();
    }
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
