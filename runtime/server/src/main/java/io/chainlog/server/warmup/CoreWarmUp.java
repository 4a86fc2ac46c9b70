package io.chainlog.server.warmup;

import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controller.ControllerCore;
import io.chainlog.controller.ControllerEnvironment;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controllerserver.warmup.SyntheticNode;
import io.chainlog.protocol.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Leads a synthetic cluster through node failures on a separate core, in virtual time and without
 * I/O. Otherwise a process would load and compile the leader's code during its first election and
 * its first failure, when appends wait for it. See journal/controller-scale.md.
 */
final class CoreWarmUp {
  private static final int SYNTHETIC_NODES = 24;
  private static final int SYNTHETIC_LOGS = 24;
  private static final int FAILURE_COUNT = 6;
  private static final int ROUNDS_PER_FAILURE = 40;
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(90);

  private record Timer(long dueNanos, long order, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
  private final Environment environment = new Environment();
  private final ControllerCore core = new ControllerCore(environment, environment);
  private final Set<String> deadIds = new HashSet<>();
  private final List<Connection> connections = new ArrayList<>();
  private final ByteBuf frame = Unpooled.buffer();
  private long nowNanos;
  private long timerCount;

  private CoreWarmUp() {}

  /** Returns the final status of the synthetic cluster. */
  static ClusterStatus runWarmUp() {
    return new CoreWarmUp().runFailures();
  }

  private ClusterStatus runFailures() {
    for (int index = 0; index < SYNTHETIC_NODES; index++) {
      connections.add(new Connection(new SyntheticNode(index, deadIds)));
    }
    core.handleLeadershipGain();
    runRounds(3);
    runAdminRequest(new AdminRequest.CreateTopic("synthetic", SYNTHETIC_LOGS, 3, 2, 0, 0));
    for (int failure = 0; failure < FAILURE_COUNT; failure++) {
      Connection lost = connections.removeLast();
      deadIds.add(lost.node.getId());
      core.handleConnectionClose(lost);
      runRounds(ROUNDS_PER_FAILURE);
      core.restoreSnapshot(core.createSnapshot());
      core.handleLeadershipGain();
      runRounds(2);
    }
    return ((AdminResponse.Status) runAdminRequest(new AdminRequest.GetStatus(0))).status();
  }

  private AdminResponse runAdminRequest(AdminRequest request) {
    var responses = new ArrayList<AdminResponse>();
    core.handleAdmin(AdminJson.decodeRequest(AdminJson.encodeJson(request)), responses::add);
    runRounds(3);
    return AdminJson.decodeResponse(AdminJson.encodeJson(responses.getFirst()));
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      connections.forEach(Connection::sendPoll);
      long endNanos = nowNanos + ROUND_NANOS;
      while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
        Timer timer = timers.remove();
        nowNanos = timer.dueNanos();
        timer.task().run();
      }
      nowNanos = endNanos;
    }
  }

  private final class Connection implements PollConnection {
    final SyntheticNode node;

    Connection(SyntheticNode node) {
      this.node = node;
    }

    void sendPoll() {
      var request =
          new ControlMessage.PollRequest(node.createPoll(environment.getWallClockMillis()));
      ControlCodec.encodeMessage(request, frame.clear());
      ControlMessage decoded = ControlCodec.decodeMessage(frame, frame.readableBytes());
      core.handlePoll(this, ((ControlMessage.PollRequest) decoded).poll());
    }

    @Override
    public void sendReply(PollReply reply) {
      ControlCodec.encodeMessage(new ControlMessage.PollResponse(reply), frame.clear());
      if (reply instanceof PollReply.Accepted accepted) {
        node.applyReply(accepted);
      }
    }
  }

  /** A virtual clock, and a consensus log in which every command commits at once. */
  private final class Environment implements Scheduler, ControllerEnvironment {
    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
      return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(new Timer(nowNanos + delayNanos, timerCount++, task));
    }

    @Override
    public void submitCommand(byte[] command) {
      schedule(0, () -> core.applyCommand(command));
    }

    @Override
    public List<ControllerStatus> getControllers() {
      return List.of(new ControllerStatus("synthetic", "synthetic:1", true, true));
    }

    @Override
    public long generateRandomLong() {
      return ++timerCount;
    }
  }
}
