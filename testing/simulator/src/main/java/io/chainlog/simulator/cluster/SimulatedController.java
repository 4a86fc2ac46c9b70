package io.chainlog.simulator.cluster;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.ControllerCore;
import io.chainlog.controller.ControllerEnvironment;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A controller machine: its process, and how far that has applied the {@link ConsensusModel}. */
public final class SimulatedController implements ControllerEnvironment {
  private static final double SNAPSHOT_PROBABILITY = 0.01;

  private final SimulatedCluster cluster;
  private final ConsensusModel consensus;
  private final String name;
  private final Map<NodeIdentity, Poll> lastPolls = new HashMap<>();
  private @Nullable ControllerProcess process;
  private boolean powered = true;
  private int appliedCount;

  /** Whether this process has applied a command that a running leader replicated. */
  private boolean hasFollowedLeader;

  private boolean logCurrent;
  private long wallClockStepMs;

  /** The leader that this process last heard from. A stale leader still names itself. */
  private @Nullable SimulatedController knownLeader;

  SimulatedController(SimulatedCluster cluster, ConsensusModel consensus, String name) {
    this.cluster = cluster;
    this.consensus = consensus;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  @Override
  public long getReservationStep() {
    return cluster.getReservationStep();
  }

  /** Starts a process with no state, which gets a snapshot or the whole log from the leader. */
  public void startProcess() {
    if (findProcess() == null) {
      writeTrace("start");
      powered = true;
      appliedCount = 0;
      hasFollowedLeader = false;
      knownLeader = null;
      var runtime = new SimulatedProcess(cluster.getLoop());
      runtime.setWallClockStepMs(wallClockStepMs);
      process = new ControllerProcess(runtime, new ControllerCore(runtime, this));
    }
  }

  public void crashProcess(boolean losesPower) {
    writeTrace(losesPower ? "power loss" : "crash");
    powered = !losesPower;
    if (process != null) {
      process.runtime().killProcess(powered);
    }
    knownLeader = null;
  }

  /** Shifts the wall clock of the machine, also for later processes. */
  public void setWallClockStepMs(long stepMs) {
    writeTrace("wallClockStepMs=" + stepMs);
    wallClockStepMs = stepMs;
    if (process != null) {
      process.runtime().setWallClockStepMs(stepMs);
    }
  }

  /** Delivers a poll from a process that is not part of the simulated cluster. */
  public void deliverPoll(PollConnection connection, Poll poll) {
    runOnCore(core -> core.handlePoll(connection, poll));
  }

  void recordPoll(Poll poll) {
    lastPolls.merge(
        poll.node().identity(),
        poll,
        (last, next) -> next.sequence() >= last.sequence() ? next : last);
  }

  /** Returns the replicas in the last poll of {@code identity} that has reached this controller. */
  public List<ReplicaReport> listReportedReplicas(NodeIdentity identity) {
    Poll poll = lastPolls.get(identity);
    return poll == null ? List.of() : poll.replicas();
  }

  @Override
  public int getInitialClusterVersion() {
    return cluster.getVersions().getInitialVersion();
  }

  @Override
  public long getRestoreId() {
    return consensus.getRestoreId();
  }

  @Override
  public boolean isLogCurrent() {
    return logCurrent;
  }

  void setLogCurrent(boolean value) {
    logCurrent = value;
  }

  boolean hasFollowedLeader() {
    return hasFollowedLeader;
  }

  void recordReplication() {
    hasFollowedLeader = true;
  }

  public void pauseProcess() {
    writeTrace("pause");
    if (process != null) {
      process.runtime().pauseProcess();
    }
  }

  public void resumeProcess() {
    writeTrace("resume");
    if (process != null) {
      process.runtime().resumeProcess();
    }
  }

  @Override
  public void submitCommand(byte[] command) {
    consensus.submitCommand(this, command);
  }

  @Override
  public List<ControllerStatus> getControllers() {
    return consensus.getControllers().stream()
        .map(
            member ->
                new ControllerStatus(
                    member.name,
                    SimulatedCluster.formatAddress(member.name),
                    member.equals(knownLeader),
                    member.isResponsive()))
        .toList();
  }

  @Override
  public void startElection() {
    cluster.getLoop().schedule(0, () -> consensus.electCandidate(this));
  }

  @Override
  public String getControllerId() {
    return name;
  }

  @Override
  public long generateRandomLong() {
    return cluster.getLoop().getRandom().nextLong();
  }

  public @Nullable SimulatedProcess findRuntime() {
    ControllerProcess current = findProcess();
    return current == null ? null : current.runtime();
  }

  @Nullable ControllerProcess findProcess() {
    return process != null && process.runtime().isAlive() ? process : null;
  }

  boolean isPowered() {
    return powered;
  }

  boolean isResponsive() {
    ControllerProcess current = findProcess();
    return current != null && !current.runtime().isPaused();
  }

  boolean hasLeaderRole() {
    return equals(knownLeader);
  }

  void handleAdmin(AdminCall call, Consumer<AdminResponse> callback) {
    runOnCore(core -> core.handleAdmin(call, callback));
  }

  /** Tells the process who leads, if anyone does. */
  void learnLeader(@Nullable SimulatedController leader) {
    boolean led = hasLeaderRole();
    knownLeader = leader;
    if (led != hasLeaderRole()) {
      writeTrace(led ? "steps down" : "leads");
      runOnCore(led ? ControllerCore::handleLeadershipLoss : ControllerCore::handleLeadershipGain);
    }
  }

  /** Applies the committed commands that the process lacks. It must be responsive. */
  void applyCommittedCommands() {
    ConsensusModel.Snapshot snapshot = consensus.findSnapshot();
    if (snapshot != null && appliedCount + 1 < snapshot.commandCount() && !hasLeaderRole()) {
      cluster.countState(RareState.CONTROLLER_SNAPSHOT_RESTORED);
      appliedCount = snapshot.commandCount();
      runOnCore(core -> core.restoreSnapshot(snapshot.state()));
    }
    while (appliedCount < consensus.getCommandCount()) {
      byte[] command = consensus.getCommand(appliedCount++);
      runOnCore(
          core -> {
            core.applyCommand(command);
            cluster.getVersions().recordCommit(core.getClusterVersion());
          });
    }
    if (cluster.getLoop().drawChance(SNAPSHOT_PROBABILITY)) {
      // The task may run after further commands have been queued behind it.
      int commandCount = appliedCount;
      runOnCore(core -> consensus.saveSnapshot(commandCount, core.createSnapshot()));
    }
  }

  private void runOnCore(Consumer<ControllerCore> task) {
    ControllerProcess current = findProcess();
    if (current != null) {
      current.runtime().deliverInput(() -> task.accept(current.core()));
    }
  }

  private void writeTrace(String event) {
    cluster.getLoop().writeTrace(() -> "FAULT " + name + " " + event);
  }
}
