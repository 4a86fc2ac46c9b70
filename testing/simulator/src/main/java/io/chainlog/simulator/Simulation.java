package io.chainlog.simulator;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.simulator.archive.ArchiveWorkload;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.CostModel;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.cluster.SurvivorObserver;
import io.chainlog.simulator.fault.FaultInjector;
import io.chainlog.simulator.fault.HeavyTailedNoise;
import io.chainlog.simulator.fault.IntermittentFault;
import io.chainlog.simulator.fault.PermanentFault;
import io.chainlog.simulator.fault.SiteFault;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.SimulatedWorkload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One random run: start a cluster, inject faults under load, then require a full recovery. */
public final class Simulation {
  /** Until then, the failure detectors use the long timeouts of a new process. */
  private static final long WARM_UP_NANOS = EventLoop.convertMillis(9_000);

  /** Long enough for the controller to move heads and to order deletions of former replicas. */
  private static final long MAX_QUIET_NANOS = EventLoop.convertMillis(100_000);

  private static final long AVAILABILITY_TIMEOUT_NANOS = EventLoop.convertMillis(20_000);

  private static final List<String> SITES = List.of("east", "west", "north");

  /** The topic has an archive in the seeds that are multiples of this. */
  private static final int ARCHIVE_SEED_PERIOD = 8;

  /** Multiples of this start at the previous cluster version, unless they have an archive. */
  private static final int UPGRADE_SEED_PERIOD = 7;

  /** Clients use gateways in one of this many seeds, unless those have an archive or an upgrade. */
  private static final int GATEWAY_SEED_PERIOD = 5;

  /** One of this many seeds has {@link HeavyTailedNoise} until the end of its first faults. */
  private static final int NOISE_SEED_PERIOD = 9;

  /** Compresses minutes of noise into the seconds of a run. */
  private static final double NOISE_INTENSITY = 10;

  private Simulation() {}

  /** Runs {@code seed}, and writes a line for each message and fault to {@code traceOutput}. */
  public static SeedResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    var loop = new EventLoop(seed, traceOutput);
    var cluster = new SimulatedCluster(loop, ClusterShape.drawShape(loop));
    loop.writeTrace(() -> "seed=" + seed + " " + cluster.getShape());
    if (seed % UPGRADE_SEED_PERIOD == 0 && seed % ARCHIVE_SEED_PERIOD != 0) {
      cluster
          .getVersions()
          .setInitialVersion(seed % 3 == 0 ? ClusterVersion.RELEASE_1_2 : ClusterVersion.OLDEST);
    }
    if (seed % 4 == 3) {
      // With steps of 32 to 1,024 offsets, heads wait for reservations.
      cluster.setReservationStep(32L << (seed / 4 % 6));
    }
    Throwable failure = null;
    try (var archive = new ArchiveWorkload(cluster)) {
      boolean hasArchive = seed % ARCHIVE_SEED_PERIOD == 0;
      boolean hasGateways =
          seed % GATEWAY_SEED_PERIOD == 1 && !hasArchive && seed % UPGRADE_SEED_PERIOD != 0;
      runPhases(cluster, hasArchive ? archive : null, hasGateways, seed % NOISE_SEED_PERIOD == 4);
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
    }
    long committedEntries = 0;
    long epochCount = 0;
    for (ChainConfiguration chain : cluster.getChains()) {
      committedEntries += cluster.getChecker().getLog(chain.logId()).getEntries().size();
      epochCount += chain.epoch();
    }
    return new SeedResult(
        seed,
        loop.getDigest(),
        loop.getEventCount(),
        loop.getNowNanos(),
        committedEntries,
        epochCount,
        cluster.getRareStates().getStates(),
        failure);
  }

  private static void runPhases(
      SimulatedCluster cluster,
      @Nullable ArchiveWorkload archive,
      boolean hasGateways,
      boolean hasNoise) {
    EventLoop loop = cluster.getLoop();
    if (loop.drawChance(0.5)) {
      cluster.setMinimumFailureTimeoutNanos(EventLoop.convertMillis(loop.drawLogUniform(2, 100)));
    }
    if (loop.drawChance(0.1)) {
      cluster.setCostModel(
          CostModel.createMeasuredCosts(loop.getRandom().nextInt(1, 4))
              .multiplyCosts(loop.getRandom().nextInt(1, 5)));
      cluster.setCoreCount(1, 4);
    }

    if (cluster.getShape().nodeCount() >= SITES.size() && loop.drawChance(0.3)) {
      cluster.setSites(SITES);
    }
    cluster.startProcesses();
    var operator = new Operator(cluster);
    new RecoveryCheck(cluster, operator)
        .waitUntil(() -> !cluster.getChains().isEmpty(), () -> "the topic was not created");
    SurvivorObserver.observeCluster(cluster);
    new PlannedEpochCheck(loop, operator).checkPeriodically();
    if (archive != null) {
      archive.startArchiving(operator);
      new RecoveryCheck(cluster, operator)
          .waitUntil(archive::isEnabled, () -> "the archive was not set");
    }

    if (hasGateways) {
      // The smallest limits refuse a burst of appends.
      long heldBytes = loop.drawLogUniform(8 << 10, 8 << 20);
      cluster.setGatewayHeldBytes(heldBytes);
      cluster.setGatewayCoalescingRate((int) (heldBytes >> 12));
      for (int count = loop.getRandom().nextInt(1, 4); count > 0; count--) {
        cluster.addGateway();
      }
    }
    var noise = new HeavyTailedNoise(cluster);
    if (hasNoise) {
      noise.startNoise(NOISE_INTENSITY);
    }
    if (loop.drawChance(0.5)) {
      loop.runFor(WARM_UP_NANOS);
    }
    var workload = new SimulatedWorkload(cluster);
    var faults = new FaultInjector(cluster, operator, workload.getMachines());
    workload.startLoad();
    loop.runFor(EventLoop.convertMillis(loop.getRandom().nextInt(400)));
    if (cluster.getVersions().getInitialVersion() < ClusterVersion.LATEST) {
      loop.schedule(
          EventLoop.convertMillis(loop.drawLogUniform(100, 30_000)),
          () -> finalizeUpgrade(loop, operator));
    }
    runFaultPhase(loop, faults);
    noise.stopNoise();
    if (loop.drawChance(0.1)) {
      restoreControllers(cluster, operator, cluster.getConsensus()::restoreLog);
    }
    if (loop.drawChance(0.02)) {
      workload.stopLoad();
      loop.runFor(loop.drawLogUniform(WARM_UP_NANOS, MAX_QUIET_NANOS));
      workload.startLoad();
      runFaultPhase(loop, faults);
    }

    var recovery = new RecoveryCheck(cluster, operator);
    if (archive != null) {
      // A reader that has fallen behind a trim, and a late retry, wait for the store.
      archive.stopFaults();
    }
    finishRun(recovery, workload);
    if (archive != null) {
      recovery.waitUntil(archive::isComplete, () -> "the archive is incomplete: " + archive);
      archive.checkAndRemoveArchive();
      recovery.waitUntil(archive::isRemoved, () -> "the archive was not removed");
      archive.close();
    }
    if (hasGateways && loop.drawChance(0.4)) {
      new GatewayAvailabilityCheck(cluster, operator, workload).checkLinkFault();
    } else if (PermanentFault.isTolerable(cluster, operator.listDivergedNodes())
        && loop.drawChance(0.15)) {
      // A planned stop or a restart of most controllers that is in progress is a second fault.
      recovery.waitUntil(
          () ->
              cluster.areAllNodesReady() && operator.areChainsWhole() && !operator.isHaltPending(),
          () -> "a node or the controllers are not ready");
      checkAvailability(cluster, operator, workload);
    } else if (loop.drawChance(0.1)) {
      workload.startLoad();
      restoreControllers(cluster, operator, cluster.getConsensus()::rollBackLog);
      finishRun(recovery, workload);
    } else if (loop.drawChance(0.15)) {
      var changes =
          new TopicChanges(cluster, operator, workload, () -> runFaultPhase(loop, faults));
      for (int count = loop.getRandom().nextInt(1, 3); count > 0; count--) {
        changes.changeTopic();
        finishRun(new RecoveryCheck(cluster, operator), workload);
      }
    } else if (loop.drawChance(0.12)) {
      restartControllers(cluster, operator, workload);
    } else if (!cluster.getSites().isEmpty()) {
      new SiteSpreadCheck(cluster, operator).waitUntilChainsAreSpread();
    }
  }

  private static void restartControllers(
      SimulatedCluster cluster, Operator operator, SimulatedWorkload workload) {
    var check = new ControllerRestartCheck(cluster, operator);
    if (!check.isApplicable()
        || cluster.getVersions().getCommittedVersion() < ClusterVersion.LATEST) {
      return;
    }
    workload.startLoad();
    if (cluster.getLoop().drawChance(0.5)) {
      check.checkDeadNodesStopOnlyTheirLogs();
    } else {
      check.rollBackBehindMinority();
    }
    finishRun(new RecoveryCheck(cluster, operator), workload);
  }

  /** Repeats the request for the whole run, because a restore can lose its effect. */
  private static void finalizeUpgrade(EventLoop loop, Operator operator) {
    operator.finalizeUpgrade();
    loop.schedule(EventLoop.convertMillis(300), () -> finalizeUpgrade(loop, operator));
  }

  private static void finishRun(RecoveryCheck recovery, SimulatedWorkload workload) {
    workload.stopLoad();
    recovery.waitUntilChainsAreWhole();
    workload.submitFinalAppends();
    recovery.waitUntil(workload::isFinished, () -> "clients still wait: " + workload);
    recovery.verifyReplicas();
    workload.checkRefusedAppends();
  }

  /** Gives the controllers an old or empty log under load, and restarts some nodes meanwhile. */
  private static void restoreControllers(
      SimulatedCluster cluster, Operator operator, IntConsumer logRestorer) {
    EventLoop loop = cluster.getLoop();
    new RecoveryCheck(cluster, operator).waitUntilChainsAreWhole();
    loop.writeTrace(() -> "FAULT restore of the controllers");
    operator.setAdoptsNodeState(true);
    logRestorer.accept(
        loop.drawChance(0.3)
            ? 0
            : loop.getRandom().nextInt(cluster.getConsensus().getCommandCount() + 1));
    double restartProbability = loop.getRandom().nextInt(3) / 2.0;
    for (SimulatedNode node : cluster.getNodes()) {
      if (loop.drawChance(restartProbability)) {
        node.losePower();
        loop.schedule(EventLoop.convertMillis(loop.drawLogUniform(1, 4_000)), node::startProcess);
      }
    }
    loop.runFor(EventLoop.convertMillis(5_000));
  }

  /**
   * Requires acknowledgements and deliveries on every log while one member or site stays faulty.
   */
  private static void checkAvailability(
      SimulatedCluster cluster, Operator operator, SimulatedWorkload workload) {
    EventLoop loop = cluster.getLoop();
    if (!cluster.getSites().isEmpty() && loop.drawChance(0.5)) {
      var siteFault = new SiteFault(cluster, loop.drawElement(cluster.getSites()));
      if (siteFault.isTolerable(operator.listDivergedNodes())) {
        if (cluster.getVersions().getInitialVersion() < ClusterVersion.LATEST) {
          // Chains that were placed without sites must spread once the upgrade is finalized.
          new RecoveryCheck(cluster, operator)
              .waitUntil(
                  () -> siteFault.sparesEveryChain() && operator.areChainsWhole(),
                  () -> "a chain stays in one site after the upgrade");
        }
        // Three or five controllers do not survive a restart together with the loss of a site.
        new RecoveryCheck(cluster, operator)
            .waitUntil(
                cluster.getConsensus()::haveAllFollowedLeader,
                () -> "a controller has not caught up");
        siteFault.startRandomFault();
        workload.submitFinalAppends();
        new RecoveryCheck(cluster, operator, siteFault.getNodes(), AVAILABILITY_TIMEOUT_NANOS)
            .waitUntil(
                workload::isFinished, () -> "a site is lost, and clients still wait: " + workload);
        return;
      }
    }
    PermanentFault fault = loop.drawElement(List.of(PermanentFault.values()));
    SimulatedNode node = fault.injectFault(cluster);
    var faultyNodes = new ArrayList<>(List.of(node));
    SimulatedNode other = loop.drawElement(cluster.getNodes());
    if (!other.equals(node)) {
      loop.drawElement(List.of(IntermittentFault.values())).injectFault(cluster, other);
      faultyNodes.add(other);
    }
    faultyNodes.addAll(operator.listDivergedNodes());
    new CommitStallCheck(cluster, faultyNodes).checkChains();
    loop.runFor(EventLoop.convertMillis(loop.getRandom().nextInt(4_000)));
    workload.submitFinalAppends();
    new RecoveryCheck(cluster, operator, List.of(node), AVAILABILITY_TIMEOUT_NANOS)
        .waitUntil(
            workload::isFinished,
            () -> "%s on %s, and clients still wait: %s".formatted(fault, node, workload));
  }

  private static void runFaultPhase(EventLoop loop, FaultInjector faults) {
    faults.startFaults();
    loop.runFor(EventLoop.convertMillis(loop.drawLogUniform(1_000, 8_000)));
    faults.stopFaults();
  }
}
