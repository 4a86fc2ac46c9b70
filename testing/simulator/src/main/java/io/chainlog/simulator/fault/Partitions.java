package io.chainlog.simulator.fault;

import static io.chainlog.simulator.cluster.SimulatedCluster.isController;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.HashSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The faults that block or drop a part of the traffic for a time. */
final class Partitions {

  private static final List<Class<?>> DROPPED_MESSAGE_TYPES =
      List.of(
          PeerMessage.Replicate.class,
          PeerMessage.FollowReply.class,
          PeerMessage.Progress.class,
          PeerMessage.Commit.class,
          PeerMessage.LeaseRelease.class,
          PeerMessage.CopyMessage.class);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final FaultTimeline timeline;
  private final FaultTargets targets;
  private final Network network;

  Partitions(SimulatedCluster cluster, FaultTimeline timeline, FaultTargets targets) {
    this.loop = cluster.getLoop();
    this.random = loop.getRandom();
    this.timeline = timeline;
    this.targets = targets;
    this.network = cluster.getNetwork();
  }

  void applyRule(Network.Rule rule) {
    timeline.injectTemporarily(
        random.nextBoolean() ? () -> network.blockMessages(rule) : () -> network.dropMessages(rule),
        () -> network.removeRule(rule));
  }

  /** Leaves a node with its clients, to which it could give stale answers. */
  void isolateFromServers(SimulatedNode node) {
    Network.Rule isolation = Network.matchMachine(node.getName());
    applyRule(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message)
                && !targets.isClient(from)
                && !targets.isClient(to));
  }

  void isolateFromControllers(String machine) {
    Network.Rule isolation = Network.matchMachine(machine);
    blockForSeconds(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message)
                && isController(from.equals(machine) ? to : from));
  }

  void partitionOneWay(String machine) {
    String other = targets.drawMachine();
    applyRule(
        switch (random.nextInt(5)) {
          case 0 -> (from, _, _) -> from.equals(machine);
          case 1 -> (_, to, _) -> to.equals(machine);
          case 2 -> (from, to, _) -> to.equals(machine) && isController(from);
          case 3 -> Network.matchLink(machine, other);
          default -> Network.matchLink(other, machine);
        });
  }

  /** Stalls one step of the protocol while heartbeats keep the failure detectors quiet. */
  void dropMessageType(String machine) {
    Class<?> type = loop.drawElement(DROPPED_MESSAGE_TYPES);
    Network.Rule scope = random.nextBoolean() ? Network.matchMachine(machine) : (_, _, _) -> true;
    Network.Rule rule =
        (from, to, message) -> type.isInstance(message) && scope.matchesMessage(from, to, message);
    loop.writeTrace(() -> "FAULT drop " + type.getSimpleName());
    timeline.injectTemporarily(() -> network.dropMessages(rule), () -> network.removeRule(rule));
  }

  void splitMachines() {
    var side =
        new HashSet<>(targets.listMachines().stream().filter(_ -> random.nextBoolean()).toList());
    loop.writeTrace(() -> "FAULT side " + side);
    applyRule((from, to, _) -> side.contains(from) != side.contains(to));
  }

  void loseControllerMajority() {
    blockForSeconds((from, to, _) -> isController(from) && isController(to));
  }

  /** Often outlasts the timeouts after which a head is replaced or stops admitting appends. */
  private void blockForSeconds(Network.Rule rule) {
    network.blockMessages(rule);
    timeline.scheduleUndo(
        EventLoop.convertMillis(random.nextInt(1_000, 5_000)), () -> network.removeRule(rule));
  }
}
