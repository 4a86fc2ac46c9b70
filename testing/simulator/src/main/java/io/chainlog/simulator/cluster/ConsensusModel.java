package io.chainlog.simulator.cluster;

import io.chainlog.controller.state.StateCodec;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a correct consensus library gives the controllers: one sequence of committed commands, which
 * grows only while a leader reaches a majority. A deposed leader learns of that late, and a command
 * that was in flight at an election may or may not commit.
 */
public final class ConsensusModel {
  /** The state of a controller after the first {@code commandCount} commands. */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(int commandCount, byte[] state) {}

  private static final String CONSENSUS_TRAFFIC = "consensus";
  private static final double COMMAND_DELAY_PROBABILITY = 0.005;

  /** Without faults, a command commits and the operator's status shows it within this time. */
  private static final long HALT_REPORT_NANOS = EventLoop.convertMillis(1_000);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<SimulatedController> controllers = new ArrayList<>();
  private final List<byte[]> committedCommands = new ArrayList<>();

  /** Commands that the leader has appended and that no majority has confirmed. */
  private final List<byte[]> uncommittedCommands = new ArrayList<>();

  private @Nullable SimulatedController leader;
  private @Nullable Snapshot snapshot;
  private boolean delaysCommands;
  private int restartElectionCount;
  private long delayedHaltDeadlineNanos;
  private long restoreCount;
  private long restoreId;

  ConsensusModel(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    for (int index = 0; index < cluster.getShape().controllerCount(); index++) {
      controllers.add(
          new SimulatedController(cluster, this, SimulatedCluster.CONTROLLER_PREFIX + index));
    }
    loop.schedule(0, this::runElectionTimer);
  }

  public List<SimulatedController> getControllers() {
    return controllers;
  }

  /** Returns the last elected controller, which may have failed since. */
  public SimulatedController getLeader() {
    return leader == null ? controllers.getFirst() : leader;
  }

  public int getCommandCount() {
    return committedCommands.size();
  }

  /** Sets whether a few commands reach the log seconds late, or never. */
  public void setDelaysCommands(boolean delaysCommands) {
    this.delaysCommands = delaysCommands;
  }

  /**
   * Restarts all controllers on a backup of the first commands, or on empty disks if there are
   * none.
   */
  public void restoreLog(int commandCount) {
    rollBackLog(commandCount);
    restoreId = commandCount == 0 ? 0 : restoreCount;
  }

  /** Restarts all controllers on a snapshot of their disks, which they cannot recognize. */
  public void rollBackLog(int commandCount) {
    controllers.forEach(controller -> controller.crashProcess(false));
    committedCommands.subList(commandCount, committedCommands.size()).clear();
    uncommittedCommands.clear();
    snapshot = null;
    restoreCount++;
    restoreId = 0;
    controllers.forEach(SimulatedController::startProcess);
  }

  /** Returns how many leaders of a non-empty log were elected without a current majority. */
  int getRestartElectionCount() {
    return restartElectionCount;
  }

  /** Returns whether a delayed command with {@code mayFollowRollback} can still cause a halt. */
  boolean isDelayedHaltPending() {
    return loop.getNowNanos() < delayedHaltDeadlineNanos;
  }

  /** Returns whether most controllers have followed a leader, and reach {@code candidate}. */
  boolean hasCurrentMajority(SimulatedController candidate) {
    long currentCount =
        controllers.stream()
            .filter(voter -> areConnected(candidate, voter) && voter.hasFollowedLeader())
            .count();
    return 2 * currentCount > controllers.size();
  }

  long getRestoreId() {
    return restoreId;
  }

  /** Returns whether no controller is still catching up after a restart. */
  public boolean haveAllFollowedLeader() {
    return controllers.stream().allMatch(SimulatedController::hasFollowedLeader);
  }

  /** Moves the leadership, if any other controller reaches a majority. */
  public void electOtherLeader() {
    List<SimulatedController> candidates =
        controllers.stream()
            .filter(candidate -> !candidate.equals(leader) && reachesMajority(candidate))
            .toList();
    if (!candidates.isEmpty()) {
      installLeader(loop.drawElement(candidates));
    }
  }

  void electCandidate(SimulatedController candidate) {
    if (!candidate.equals(leader) && reachesMajority(candidate)) {
      installLeader(candidate);
    }
  }

  SimulatedController getController(String name) {
    return controllers.stream().filter(each -> each.getName().equals(name)).findAny().orElseThrow();
  }

  byte[] getCommand(int index) {
    return committedCommands.get(index);
  }

  @Nullable Snapshot findSnapshot() {
    return snapshot;
  }

  void saveSnapshot(int commandCount, byte[] state) {
    snapshot = new Snapshot(commandCount, state);
  }

  void submitCommand(SimulatedController sender, byte[] command) {
    boolean isDelayed = delaysCommands && loop.drawChance(COMMAND_DELAY_PROBABILITY);
    long delayNanos =
        isDelayed
            ? loop.drawLogUniform(EventLoop.convertMillis(10), EventLoop.convertMillis(5_000))
            : cluster.getNetwork().drawLatencyNanos();
    if (isDelayed && StateCodec.decodeCommand(command).mayFollowRollback()) {
      delayedHaltDeadlineNanos =
          Math.max(delayedHaltDeadlineNanos, loop.getNowNanos() + delayNanos + HALT_REPORT_NANOS);
    }
    long submitRestoreCount = restoreCount;
    loop.schedule(
        delayNanos,
        () -> {
          if (submitRestoreCount == restoreCount) {
            appendCommand(sender, command);
          }
        });
  }

  private void appendCommand(SimulatedController sender, byte[] command) {
    if (sender.equals(leader) && sender.hasLeaderRole()) {
      uncommittedCommands.add(command);
      long syncNanos = loop.getRandom().nextLong(cluster.getShape().diskLatencyNanos());
      loop.schedule(cluster.getNetwork().drawLatencyNanos() + syncNanos, this::replicateCommands);
    } else if (sender.hasLeaderRole()) {
      cluster.countState(RareState.STALE_CONTROLLER_LEADER);
    }
  }

  private void replicateCommands() {
    SimulatedController current = leader;
    if (current == null || !current.hasLeaderRole() || !reachesMajority(current)) {
      return;
    }
    boolean hasCommands = !uncommittedCommands.isEmpty();
    commitCommands(uncommittedCommands.size());
    for (SimulatedController controller : controllers) {
      if (areConnected(current, controller)) {
        controller.learnLeader(current);
        controller.applyCommittedCommands();
        if (hasCommands) {
          controller.recordReplication();
        }
      }
    }
  }

  private void commitCommands(int count) {
    for (byte[] command : uncommittedCommands.subList(0, count)) {
      loop.writeTrace(() -> "COMMAND " + new String(command, StandardCharsets.UTF_8));
      committedCommands.add(command);
      cluster.getChecker().recordControllerMajority();
    }
    uncommittedCommands.clear();
  }

  private void runElectionTimer() {
    for (SimulatedController controller : controllers) {
      if (controller.isResponsive() && !reachesMajority(controller) && loop.drawChance(0.3)) {
        controller.learnLeader(null);
      }
    }
    if (leader != null && leader.hasLeaderRole() && reachesMajority(leader)) {
      replicateCommands();
    } else {
      List<SimulatedController> candidates =
          controllers.stream().filter(this::reachesMajority).toList();
      if (!candidates.isEmpty()) {
        installLeader(loop.drawElement(candidates));
      }
    }
    loop.schedule(
        EventLoop.convertMillis(loop.getRandom().nextLong(100, 400)), this::runElectionTimer);
  }

  /** The other controllers learn of the new leader only when it next replicates. */
  private void installLeader(SimulatedController elected) {
    commitCommands(loop.getRandom().nextInt(uncommittedCommands.size() + 1));
    leader = elected;
    boolean isLogCurrent = hasCurrentMajority(elected);
    elected.setLogCurrent(isLogCurrent);
    restartElectionCount += isLogCurrent || committedCommands.isEmpty() ? 0 : 1;
    elected.learnLeader(null);
    if (loop.drawChance(0.5)) {
      elected.applyCommittedCommands();
    }
    elected.learnLeader(elected);
  }

  private boolean reachesMajority(SimulatedController candidate) {
    int connectedCount = 0;
    for (SimulatedController voter : controllers) {
      connectedCount += areConnected(candidate, voter) ? 1 : 0;
    }
    return 2 * connectedCount > controllers.size();
  }

  private boolean areConnected(SimulatedController left, SimulatedController right) {
    var network = cluster.getNetwork();
    return left.isResponsive()
        && right.isResponsive()
        && (left.equals(right)
            || (network.isReachable(left.getName(), right.getName(), CONSENSUS_TRAFFIC)
                && network.isReachable(right.getName(), left.getName(), CONSENSUS_TRAFFIC)));
  }
}
