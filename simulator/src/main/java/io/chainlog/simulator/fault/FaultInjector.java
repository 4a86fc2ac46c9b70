package io.chainlog.simulator.fault;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.storage.memory.MemoryDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping random faults, and undoes each after a random time. Some faults follow a new
 * epoch within milliseconds, where a timer alone would rarely put them.
 */
public final class FaultInjector {

  private static final List<Class<?>> DROPPED_MESSAGE_TYPES =
      List.of(
          PeerMessage.Replicate.class,
          PeerMessage.FollowReply.class,
          PeerMessage.Progress.class,
          PeerMessage.Commit.class,
          PeerMessage.LeaseRelease.class,
          PeerMessage.CopyMessage.class);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final List<String> clientMachines;
  private final EventLoop loop;
  private final Network network;
  private final RandomGenerator random;
  private final DamageBudget budget;
  private final List<FaultKind> enabledKinds = new ArrayList<>();
  private final Map<SimulatedNode, List<MemoryDirectory>> diskImages = new HashMap<>();
  private final List<Runnable> pendingUndos = new ArrayList<>();
  private final long meanGapNanos;
  private final long maxDurationNanos;
  private final double epochFaultProbability;
  private boolean active;

  public FaultInjector(SimulatedCluster cluster, Operator operator, List<String> clientMachines) {
    this.cluster = cluster;
    this.operator = operator;
    this.clientMachines = clientMachines;
    this.loop = cluster.getLoop();
    this.network = cluster.getNetwork();
    this.random = loop.getRandom();
    this.budget = new DamageBudget(operator);
    double kindProbability = random.nextDouble(0.1, 0.6);
    while (enabledKinds.isEmpty()) {
      for (FaultKind kind : FaultKind.values()) {
        if (loop.drawChance(kindProbability)) {
          enabledKinds.add(kind);
        }
      }
    }
    meanGapNanos = EventLoop.convertMillis(loop.drawLogUniform(60, 800));
    maxDurationNanos = EventLoop.convertMillis(loop.drawLogUniform(300, 6_000));
    epochFaultProbability = random.nextInt(4) * 0.2;
    cluster.addEpochListener(this::handleNewEpoch);
  }

  public void startFaults() {
    active = true;
    loop.writeTrace(() -> "FAULT kinds " + enabledKinds);
    cluster.getConsensus().setDelaysCommands(loop.drawChance(0.3));
    operator.setRevertsMaintenance(false);
    runFaultTimer();
  }

  /** Undoes every fault. Lost and damaged data stays so, and destroyed machines stay away. */
  public void stopFaults() {
    loop.writeTrace(() -> "FAULT none from here on");
    active = false;
    cluster.getConsensus().setDelaysCommands(false);
    pendingUndos.forEach(Runnable::run);
    pendingUndos.clear();
    network.healNetwork();
    operator.setRevertsMaintenance(true);
  }

  private void runFaultTimer() {
    if (active) {
      saveDiskImages();
      injectFault(loop.drawElement(enabledKinds));
      loop.schedule((long) (random.nextExponential() * meanGapNanos), this::runFaultTimer);
    }
  }

  private void handleNewEpoch(ChainConfiguration chain) {
    if (loop.drawChance(epochFaultProbability)) {
      long activationNanos =
          4 * cluster.getShape().networkLatencyNanos() + cluster.getShape().diskLatencyNanos();
      loop.schedule(
          random.nextLong(2 * activationNanos),
          () -> {
            if (active) {
              saveDiskImages();
              injectFault(loop.drawElement(enabledKinds));
            }
          });
    }
  }

  private void injectFault(FaultKind kind) {
    SimulatedNode node = drawNode();
    loop.writeTrace(() -> "FAULT " + kind);
    switch (kind) {
      case CRASH -> stopNode(node, SimulatedNode::crashProcess);
      case CRASH_DURING_DISK_WRITE -> crashDuringDiskWrite(node);
      case POWER_LOSS -> stopNode(node, SimulatedNode::losePower);
      case CHAIN_FAILURE -> failChain();
      case CLUSTER_POWER_LOSS -> {
        cluster.getNodes().forEach(each -> stopNode(each, SimulatedNode::losePower));
        cluster.getConsensus().getControllers().forEach(each -> crashController(each, true));
      }
      case GRACEFUL_STOP -> stopGracefully(node);
      case PAUSE -> injectTemporarily(node::pauseProcess, node::resumeProcess);
      case ISOLATION -> applyRule(Network.matchMachine(drawMachine()));
      case ISOLATION_FROM_SERVERS -> isolateFromServers(node);
      case ONE_WAY_PARTITION -> partitionOneWay(node.getName());
      case SPLIT -> splitMachines();
      case CONNECTION_RESET -> resetConnection(node.findProcess(), drawNode().findProcess());
      case MESSAGE_ANOMALIES ->
          injectTemporarily(
              () -> network.setAnomalyProbability(random.nextDouble(0.3)),
              () -> network.setAnomalyProbability(0));
      case LOSS_OF_ONE_MESSAGE_TYPE -> dropMessageType(node.getName());
      case CONGESTION ->
          injectTemporarily(
              () -> network.setCongestion(EventLoop.convertMillis(loop.drawLogUniform(2, 200))),
              () -> network.setCongestion(0));
      case SLOW_DISK ->
          injectTemporarily(
              () -> node.setDiskLatencyNanos(EventLoop.convertMillis(loop.drawLogUniform(20, 500))),
              node::restoreDisk);
      case STALLED_DISK -> injectTemporarily(node::stallDisk, node::restoreDisk);
      case FULL_DISK ->
          injectTemporarily(
              () -> node.fillDisk(loop.drawLogUniform(1, 1 << 20) - 1), node::restoreDisk);
      case FAILED_SYNC -> injectTemporarily(node::failSyncs, () -> repairNode(node));
      case CORRUPTION,
          ERASED_FILE_RANGE,
          DELETED_FILE,
          WIPED_DISK,
          ROLLED_BACK_DISK,
          DESTROYED_MACHINE -> {
        if (!node.isDestroyed() && budget.reserveDamage(node)) {
          damageDisk(node, kind);
        }
      }
      case ALL_BUT_ONE_DISK_LOST -> loseAllButOneDisk();
      case CONTROLLER_CRASH -> crashController(drawController(), random.nextBoolean());
      case CONTROLLER_PAUSE -> {
        SimulatedController controller = drawController();
        injectTemporarily(controller::pauseProcess, controller::resumeProcess);
      }
      case CONTROLLER_ISOLATION -> isolateFromControllers(drawController().getName());
      case CONTROLLER_ELECTION -> cluster.getConsensus().electOtherLeader();
      case CONTROLLER_MAJORITY_LOSS -> loseControllerMajority();
      case TRIM -> trimLog();
      case RETENTION ->
          operator.sendRequest(
              random.nextBoolean()
                  ? new AdminRequest.SetRetention(
                      Operator.TOPIC, random.nextInt(1, 30_000), 0, false)
                  : new AdminRequest.SetRetention(
                      Operator.TOPIC, 0, random.nextInt(1, 5_000), false));
      case DRAIN ->
          injectTemporarily(
              () -> operator.sendRequest(new AdminRequest.DrainNode(node.getName(), false)),
              () -> operator.sendRequest(new AdminRequest.UndrainNode(node.getName())));
      case REBALANCE -> operator.sendRequest(new AdminRequest.Rebalance(false));
      case COPY_LIMIT ->
          injectTemporarily(
              () -> operator.sendRequest(new AdminRequest.SetCopyLimit(random.nextInt(1, 20_000))),
              () -> operator.sendRequest(new AdminRequest.SetCopyLimit(0)));
    }
  }

  private void injectTemporarily(Runnable fault, Runnable undo) {
    fault.run();
    scheduleUndo(loop.drawLogUniform(EventLoop.convertMillis(5), maxDurationNanos), undo);
  }

  private void scheduleUndo(long delayNanos, Runnable undo) {
    pendingUndos.add(undo);
    loop.schedule(
        delayNanos,
        () -> {
          if (pendingUndos.remove(undo)) {
            undo.run();
          }
        });
  }

  private void stopNode(SimulatedNode node, Consumer<SimulatedNode> stop) {
    injectTemporarily(() -> stop.accept(node), node::startProcess);
  }

  private static void repairNode(SimulatedNode node) {
    node.restoreDisk();
    node.startProcess();
  }

  private void crashDuringDiskWrite(SimulatedNode node) {
    boolean duringRecovery = loop.drawChance(0.3);
    if (duringRecovery) {
      node.crashProcess();
    }
    injectTemporarily(
        () -> node.crashAtFileChange(random.nextInt(1, 12), loop.drawChance(0.7)),
        () -> repairNode(node));
    if (duringRecovery) {
      node.startProcess();
    }
  }

  private void failChain() {
    List<SimulatedNode> members = cluster.getMembers(loop.drawElement(cluster.getChains()));
    int survivorIndex = random.nextInt(members.size() + 1);
    for (int index = 0; index < members.size(); index++) {
      if (index != survivorIndex) {
        stopNode(
            members.get(index),
            random.nextBoolean() ? SimulatedNode::losePower : SimulatedNode::crashProcess);
      }
    }
  }

  private void stopGracefully(SimulatedNode node) {
    NodeProcess process = node.findProcess();
    if (process != null) {
      injectTemporarily(process::stopGracefully, node::startProcess);
    }
  }

  private void applyRule(Network.Rule rule) {
    injectTemporarily(
        random.nextBoolean() ? () -> network.blockMessages(rule) : () -> network.dropMessages(rule),
        () -> network.removeRule(rule));
  }

  /** Leaves a node with its clients, to which it could give stale answers. */
  private void isolateFromServers(SimulatedNode node) {
    Network.Rule isolation = Network.matchMachine(node.getName());
    applyRule(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message)
                && !clientMachines.contains(from)
                && !clientMachines.contains(to));
  }

  private void isolateFromControllers(String machine) {
    Network.Rule isolation = Network.matchMachine(machine);
    applyRule(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message)
                && isController(from.equals(machine) ? to : from));
  }

  private void partitionOneWay(String machine) {
    String other = drawMachine();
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
  private void dropMessageType(String machine) {
    Class<?> type = loop.drawElement(DROPPED_MESSAGE_TYPES);
    Network.Rule scope = random.nextBoolean() ? Network.matchMachine(machine) : (_, _, _) -> true;
    Network.Rule rule =
        (from, to, message) -> type.isInstance(message) && scope.matchesMessage(from, to, message);
    loop.writeTrace(() -> "FAULT drop " + type.getSimpleName());
    injectTemporarily(() -> network.dropMessages(rule), () -> network.removeRule(rule));
  }

  private void splitMachines() {
    var side = new HashSet<>(listMachines().stream().filter(_ -> random.nextBoolean()).toList());
    loop.writeTrace(() -> "FAULT side " + side);
    applyRule((from, to, _) -> side.contains(from) != side.contains(to));
  }

  private static void resetConnection(@Nullable NodeProcess left, @Nullable NodeProcess right) {
    if (left != null && right != null && !left.equals(right)) {
      left.resetConnection(right);
      right.resetConnection(left);
    }
  }

  private void saveDiskImages() {
    if (enabledKinds.contains(FaultKind.ROLLED_BACK_DISK)) {
      SimulatedNode node = drawNode();
      diskImages
          .computeIfAbsent(node, _ -> new ArrayList<>())
          .add(node.getDirectory().copySyncedState());
    }
  }

  private void damageDisk(SimulatedNode node, FaultKind kind) {
    switch (kind) {
      case CORRUPTION -> {
        budget.recordCorruption(node);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          node.corruptFile(random.nextBoolean() ? ".data" : "");
        }
        if (loop.drawChance(0.3)) {
          stopNode(node, SimulatedNode::crashProcess);
        }
      }
      case ERASED_FILE_RANGE -> {
        budget.recordCorruption(node);
        if (random.nextBoolean()) {
          stopNode(node, SimulatedNode::crashProcess);
        }
        node.eraseFileRange();
      }
      case DELETED_FILE -> {
        budget.recordCorruption(node);
        stopNode(node, each -> each.deleteFile(""));
      }
      case ROLLED_BACK_DISK -> {
        List<MemoryDirectory> images = diskImages.get(node);
        if (images != null) {
          MemoryDirectory image =
              random.nextBoolean() ? images.getLast() : loop.drawElement(images);
          stopNode(node, each -> each.rollBackDisk(image));
          if (loop.drawChance(0.5)) {
            failChain();
          }
        }
      }
      default -> loseDisk(node, kind == FaultKind.DESTROYED_MACHINE);
    }
  }

  private void loseDisk(SimulatedNode node, boolean destroysMachine) {
    budget.recordDiskLoss(node);
    // An older image of this disk could hold corruption that the budget no longer counts.
    diskImages.remove(node);
    long destroyedCount = cluster.getNodes().stream().filter(SimulatedNode::isDestroyed).count();
    // One of the clients' bootstrap addresses must stay.
    if (destroysMachine && destroyedCount + 1 < cluster.getShape().nodeCount()) {
      injectTemporarily(node::destroyMachine, cluster::addNode);
    } else {
      stopNode(node, SimulatedNode::wipeDisk);
    }
  }

  private void loseAllButOneDisk() {
    if (budget.isFullyRedundant()) {
      var members = new ArrayList<>(cluster.getMembers(loop.drawElement(cluster.getChains())));
      SimulatedNode survivor = members.remove(random.nextInt(members.size()));
      members
          .subList(0, cluster.getShape().chainLength() - 1)
          .forEach(member -> loseDisk(member, random.nextBoolean()));
      if (loop.drawChance(0.7)) {
        stopNode(survivor, SimulatedNode::losePower);
      }
    }
  }

  private void crashController(SimulatedController controller, boolean losesPower) {
    injectTemporarily(() -> controller.crashProcess(losesPower), controller::startProcess);
  }

  /** Lasts longer than a head may admit appends without a majority. */
  private void loseControllerMajority() {
    Network.Rule rule =
        network.blockMessages((from, to, _) -> isController(from) && isController(to));
    scheduleUndo(
        EventLoop.convertMillis(random.nextInt(1_000, 5_000)), () -> network.removeRule(rule));
  }

  private void trimLog() {
    List<ChainConfiguration> chains = cluster.getChains();
    int logIndex = random.nextInt(chains.size());
    long commitOffset = cluster.getChecker().getLog(chains.get(logIndex).logId()).getCommitOffset();
    operator.sendRequest(
        new AdminRequest.TrimLog(
            Operator.TOPIC, logIndex, random.nextLong(commitOffset + 1), false));
  }

  /** Prefers members, and among them heads. */
  private SimulatedNode drawNode() {
    List<SimulatedNode> members = cluster.getMembers(loop.drawElement(cluster.getChains()));
    if (members.isEmpty() || loop.drawChance(0.25)) {
      return loop.drawElement(cluster.getNodes());
    }
    return loop.drawChance(0.2) ? members.getFirst() : loop.drawElement(members);
  }

  private SimulatedController drawController() {
    var consensus = cluster.getConsensus();
    return loop.drawChance(0.6)
        ? consensus.getLeader()
        : loop.drawElement(consensus.getControllers());
  }

  private String drawMachine() {
    return loop.drawChance(0.6) ? drawNode().getName() : loop.drawElement(listMachines());
  }

  private List<String> listMachines() {
    var machines = new ArrayList<>(clientMachines);
    cluster.getNodes().forEach(node -> machines.add(node.getName()));
    cluster.getConsensus().getControllers().forEach(each -> machines.add(each.getName()));
    return machines;
  }

  private static boolean isController(String machine) {
    return machine.startsWith("controller");
  }
}
