package io.chainlog.simulator.fault;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.DiskThrottle;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping random faults, and undoes each after a random time. Some faults follow a new
 * epoch within milliseconds, where a timer alone would rarely put them.
 */
public final class FaultInjector {
  private static final Set<FaultKind> DATA_LOSS_KINDS =
      EnumSet.of(
          FaultKind.CORRUPTION,
          FaultKind.ERASED_FILE_RANGE,
          FaultKind.DELETED_FILE,
          FaultKind.MISDIRECTED_WRITE,
          FaultKind.ENTRY_DAMAGED_ON_ALL_BUT_ONE_DISK,
          FaultKind.WIPED_DISK,
          FaultKind.ROLLED_BACK_DISK,
          FaultKind.DESTROYED_MACHINE,
          FaultKind.ALL_BUT_ONE_DISK_LOST,
          FaultKind.COMPLETE_MEMBERS_LOST_DURING_COPY);

  private final SimulatedCluster cluster;
  private final Operator operator;

  private final EventLoop loop;
  private final Network network;
  private final RandomGenerator random;
  private final FaultTimeline timeline;
  private final FaultTargets targets;
  private final Partitions partitions;
  private final DiskDamage damage;
  private final ControlPlaneFaults controlPlane;
  private final GatewayFaults gatewayFaults;
  private final List<FaultKind> enabledKinds = new ArrayList<>();

  private final long meanGapNanos;

  private final double epochFaultProbability;
  private boolean active;

  public FaultInjector(SimulatedCluster cluster, Operator operator, List<String> clientMachines) {
    this.cluster = cluster;
    this.operator = operator;

    this.loop = cluster.getLoop();
    this.network = cluster.getNetwork();
    this.random = loop.getRandom();
    this.timeline = new FaultTimeline(loop);
    this.controlPlane = new ControlPlaneFaults(cluster, operator, timeline);
    this.targets = new FaultTargets(cluster, clientMachines);
    this.partitions = new Partitions(cluster, timeline, targets);
    this.gatewayFaults = new GatewayFaults(cluster, timeline, targets, partitions);
    this.damage = new DiskDamage(cluster, operator, timeline, targets);
    double kindProbability = random.nextDouble(0.1, 0.6);
    while (enabledKinds.isEmpty()) {
      for (FaultKind kind : FaultKind.values()) {
        if (loop.drawChance(kindProbability)) {
          enabledKinds.add(kind);
        }
      }
    }
    meanGapNanos = EventLoop.convertMillis(loop.drawLogUniform(60, 800));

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
    timeline.undoAllFaults();
    network.healNetwork();
    operator.setRevertsMaintenance(true);
  }

  private void runFaultTimer() {
    if (active) {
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
              injectFault(loop.drawElement(enabledKinds));
            }
          });
    }
  }

  private void injectFault(FaultKind kind) {
    if (!cluster.getGateways().isEmpty() && loop.drawChance(0.4)) {
      gatewayFaults.injectFault();
    }
    // A chain of one may have the only copy of an entry.
    if (cluster.getShape().minChainLength() == 1 && DATA_LOSS_KINDS.contains(kind)) {
      return;
    }
    if (enabledKinds.contains(FaultKind.ROLLED_BACK_DISK)) {
      damage.saveDiskImage();
    }
    SimulatedNode node = targets.drawNode();
    loop.writeTrace(() -> "FAULT " + kind);
    switch (kind) {
      case CRASH -> timeline.stopNode(node, SimulatedNode::crashProcess);
      case CRASH_DURING_DISK_WRITE -> crashDuringDiskWrite(node);
      case POWER_LOSS -> timeline.stopNode(node, SimulatedNode::losePower);
      case CHAIN_FAILURE -> failChain();
      case SITE_FAILURE -> {
        if (!cluster.getSites().isEmpty()) {
          var fault = new SiteFault(cluster, loop.drawElement(cluster.getSites()));
          timeline.injectTemporarily(fault::startRandomFault, fault::endFault);
        }
      }
      case CLUSTER_POWER_LOSS -> {
        cluster.getNodes().forEach(each -> timeline.stopNode(each, SimulatedNode::losePower));
        cluster.getConsensus().getControllers().forEach(each -> crashController(each, true));
      }
      case GRACEFUL_STOP -> stopGracefully(node);
      case PAUSE -> timeline.injectTemporarily(node::pauseProcess, node::resumeProcess);
      case ISOLATION -> partitions.applyRule(Network.matchMachine(targets.drawMachine()));
      case ISOLATION_FROM_SERVERS -> partitions.isolateFromServers(node);
      case ISOLATION_FROM_CONTROLLERS -> partitions.isolateFromControllers(node.getName());
      case ONE_WAY_PARTITION -> partitions.partitionOneWay(node.getName());
      case SPLIT -> partitions.splitMachines();
      case CONNECTION_RESET ->
          resetConnection(node.findProcess(), targets.drawNode().findProcess());
      case MESSAGE_ANOMALIES ->
          timeline.injectTemporarily(
              () -> network.setAnomalyProbability(random.nextDouble(0.3)),
              () -> network.setAnomalyProbability(0));
      case LOSS_OF_ONE_MESSAGE_TYPE -> partitions.dropMessageType(node.getName());
      case LOW_BANDWIDTH ->
          timeline.injectTemporarily(
              () -> network.setBandwidth(node.getName(), loop.drawLogUniform(20_000, 2_000_000)),
              () -> network.setBandwidth(node.getName(), 0));
      case LOW_INBOUND_BANDWIDTH ->
          timeline.injectTemporarily(
              () ->
                  network.setInboundBandwidth(
                      node.getName(), loop.drawLogUniform(20_000, 2_000_000)),
              () -> network.setInboundBandwidth(node.getName(), 0));
      case SLOW_PROCESSOR ->
          timeline.injectTemporarily(
              () -> node.setInputCostNanos(loop.drawLogUniform(50_000, 5_000_000)),
              () -> node.setInputCostNanos(0));
      case STOLEN_TIME -> {
        var steal = new StealingHosts(cluster);
        timeline.injectTemporarily(
            () -> steal.setStealPercent(node, random.nextInt(10, 90)),
            () -> steal.setStealPercent(node, 0));
      }
      case CONGESTION ->
          timeline.injectTemporarily(
              () -> network.setCongestion(EventLoop.convertMillis(loop.drawLogUniform(2, 200))),
              () -> network.setCongestion(0));
      case FALSE_SUSPICIONS ->
          timeline.injectTemporarily(
              () -> FalseSuspicions.startFault(cluster), () -> FalseSuspicions.stopFault(cluster));
      case SLOW_DISK ->
          timeline.injectTemporarily(
              () -> node.setDiskLatencyNanos(EventLoop.convertMillis(loop.drawLogUniform(20, 500))),
              node::restoreDisk);
      case LOW_DISK_BANDWIDTH ->
          capDisks(random.nextBoolean() ? cluster.getNodes() : List.of(node));
      case STALLED_DISK -> timeline.injectTemporarily(node::stallDisk, node::restoreDisk);
      case FULL_DISK ->
          timeline.injectTemporarily(
              () -> node.fillDisk(loop.drawLogUniform(1, 1 << 20) - 1), node::restoreDisk);
      case FAILED_SYNC -> timeline.injectTemporarily(node::failSyncs, () -> repairNode(node));
      case CORRUPTION, ERASED_FILE_RANGE, DELETED_FILE, WIPED_DISK, DESTROYED_MACHINE ->
          damage.damageDisk(node, kind);
      case MISDIRECTED_WRITE -> damage.damageDisk(node, kind);
      case READ_ERRORS ->
          damage.failReads(loop.drawChance(0.3) ? cluster.getNodes() : List.of(node));
      case ENTRY_DAMAGED_ON_ALL_BUT_ONE_DISK -> damage.damageEntryOnAllButOneDisk();
      case SWAPPED_DIRECTORY ->
          timeline.stopNode(node, each -> each.startOnDirectoryOf(targets.drawNode()));
      case ROLLED_BACK_DISK -> {
        damage.damageDisk(node, kind);
        if (loop.drawChance(0.5)) {
          failChain();
        }
      }
      case COMPLETE_MEMBERS_LOST_DURING_COPY -> damage.loseCompleteMembersDuringCopy();
      case ALL_BUT_ONE_DISK_LOST -> damage.loseAllButOneDisk();
      case CONTROLLER_CRASH -> crashController(targets.drawController(), random.nextBoolean());
      case CONTROLLER_PAUSE -> {
        SimulatedController controller = targets.drawController();
        timeline.injectTemporarily(controller::pauseProcess, controller::resumeProcess);
      }
      case CONTROLLER_ISOLATION ->
          partitions.isolateFromControllers(targets.drawController().getName());
      case CONTROLLER_ELECTION -> cluster.getConsensus().electOtherLeader();
      case CONTROLLER_MAJORITY_LOSS -> partitions.loseControllerMajority();
      case WALL_CLOCK_STEP -> controlPlane.stepWallClock(node);
      case DELAYED_ADMIN_REQUEST -> controlPlane.delayAdminRequest();
      case COPIED_DIRECTORY -> controlPlane.pollAsCopy(node);
      case TRIM -> trimLog();
      case RETENTION ->
          operator.sendRequest(
              random.nextBoolean()
                  ? new AdminRequest.SetRetention(
                      Operator.TOPIC, random.nextInt(1, 30_000), 0, false)
                  : new AdminRequest.SetRetention(
                      Operator.TOPIC, 0, random.nextInt(1, 5_000), false));
      case DRAIN ->
          timeline.injectTemporarily(
              () -> operator.sendRequest(new AdminRequest.DrainNode(node.getName(), false)),
              () -> operator.sendRequest(new AdminRequest.UndrainNode(node.getName())));
      case REBALANCE -> operator.sendRequest(new AdminRequest.Rebalance(false));
      case QUOTA -> {
        Quota.Subject subject =
            random.nextBoolean() ? Quota.Subject.TOPIC : Quota.Subject.CLIENT_ID;
        timeline.injectTemporarily(
            () ->
                operator.sendRequest(
                    new AdminRequest.SetQuota(subject, "*", random.nextInt(1000, 20_000))),
            () -> operator.sendRequest(new AdminRequest.SetQuota(subject, "*", 0)));
      }
      case COPY_LIMIT ->
          timeline.injectTemporarily(
              () -> operator.sendRequest(new AdminRequest.SetCopyLimit(random.nextInt(1, 20_000))),
              () -> operator.sendRequest(new AdminRequest.SetCopyLimit(0)));
    }
  }

  private void capDisks(List<SimulatedNode> nodes) {
    long bytesPerSecond = loop.drawLogUniform(20_000, 2_000_000);
    long burstBytes = loop.drawLogUniform(4_096, bytesPerSecond);
    long refillIntervalMs = loop.drawLogUniform(1, 100);
    timeline.injectTemporarily(
        () ->
            nodes.forEach(
                node ->
                    node.setDiskThrottle(
                        new DiskThrottle(bytesPerSecond, burstBytes, refillIntervalMs))),
        () -> nodes.forEach(SimulatedNode::restoreDisk));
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
    timeline.injectTemporarily(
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
        timeline.stopNode(
            members.get(index),
            random.nextBoolean() ? SimulatedNode::losePower : SimulatedNode::crashProcess);
      }
    }
  }

  private void stopGracefully(SimulatedNode node) {
    NodeProcess process = node.findProcess();
    if (process != null) {
      timeline.injectTemporarily(process::stopGracefully, node::startProcess);
    }
  }

  private static void resetConnection(@Nullable NodeProcess left, @Nullable NodeProcess right) {
    if (left != null && right != null && !left.equals(right)) {
      left.resetConnection(right);
      right.resetConnection(left);
    }
  }

  private void crashController(SimulatedController controller, boolean losesPower) {
    timeline.injectTemporarily(() -> controller.crashProcess(losesPower), controller::startProcess);
  }

  private void trimLog() {
    List<ChainConfiguration> chains = cluster.getChains();
    int logIndex = random.nextInt(chains.size());
    long offset = cluster.getChecker().getLog(chains.get(logIndex).logId()).drawOffset(random);
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, logIndex, offset, false));
  }
}
