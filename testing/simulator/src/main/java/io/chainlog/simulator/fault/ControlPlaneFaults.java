package io.chainlog.simulator.fault;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Wrong clocks, outdated admin requests and copied directories, none of which may have an effect.
 */
final class ControlPlaneFaults {
  private static final AdminRequest LONG_RETENTION =
      new AdminRequest.SetRetention(Operator.TOPIC, 0, Operator.LONG_RETENTION_MS, false);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final EventLoop loop;
  private final FaultTimeline timeline;

  /** Only one machine of a run has a wrong clock. */
  private @Nullable LongConsumer clockStepper;

  ControlPlaneFaults(SimulatedCluster cluster, Operator operator, FaultTimeline timeline) {
    this.cluster = cluster;
    this.operator = operator;
    this.loop = cluster.getLoop();
    this.timeline = timeline;
  }

  void stepWallClock(SimulatedNode node) {
    if (clockStepper == null) {
      clockStepper =
          loop.drawChance(0.7)
              ? node::setWallClockStepMs
              : cluster.getConsensus().getLeader()::setWallClockStepMs;
    }
    LongConsumer stepper = clockStepper;
    long stepMs =
        (loop.drawChance(0.5) ? 1 : -1)
            * loop.drawLogUniform(60_000, 100 * Operator.LONG_RETENTION_MS);
    operator.sendRequest(LONG_RETENTION);
    timeline.injectTemporarily(() -> stepper.accept(stepMs), () -> stepper.accept(0));
  }

  /** Delivers a request for a tiny size limit after the acknowledgement of a later request. */
  void delayAdminRequest() {
    operator.sendRequest(
        new AdminRequest.GetRevision(),
        response -> {
          if (response instanceof AdminResponse.Revision base) {
            var delayed =
                new AdminCall(
                    new AdminRequest.SetRetention(Operator.TOPIC, 1, 0, false),
                    new AdminCondition(0, base.revision(), base.timeMs() + 15_000),
                    "");
            operator.sendRequest(
                LONG_RETENTION,
                result -> {
                  if (result instanceof AdminResponse.Result) {
                    operator.sendCall(delayed, _ -> {});
                  }
                });
          }
        });
  }

  /**
   * Polls as a copy of the node's directory does: under another name, or from a restored cluster.
   */
  void pollAsCopy(SimulatedNode node) {
    NodeProcess process = node.findProcess();
    if (process == null || process.getCore().getTable().getVersion() == 0) {
      return;
    }
    var random = loop.getRandom();
    operator.recordPollOfCopy();
    boolean isRenamed = random.nextBoolean();
    var identity =
        new NodeIdentity(
            node.getName() + (isRenamed ? "-copy" : ""),
            process.getIdentity().storageId(),
            random.nextLong());
    var descriptor = new NodeDescriptor(identity, "copy:1", "copy:2", "", node.getName(), "");
    var stamp =
        isRenamed
            ? TableStamp.NONE
            : new TableStamp(
                process.getCore().getTable().getVersion() + random.nextInt(20), random.nextLong());
    long wallClockMs = SimulatedProcess.WALL_CLOCK_ORIGIN_MS + loop.getNowNanos() / 1_000_000;
    var poll =
        new Poll(
            process.getStore().getClusterId(),
            descriptor,
            1,
            0,
            false,
            false,
            false,
            true,
            1L << 40,
            0,
            NodeDelay.UNKNOWN,
            List.of(),
            process.getCore().createReports(),
            wallClockMs,
            stamp,
            null,
            false,
            0,
            false,
            "",
            VersionRange.THIS_RELEASE,
            List.of(),
            NodeUtilization.UNKNOWN,
            PeerNoise.NONE,
            /* diskBacklogMs= */ 0,
            /* awaitsTime= */ false);
    cluster
        .getConsensus()
        .getLeader()
        .deliverPoll(
            reply -> {
              if (reply instanceof PollReply.Accepted) {
                throw new PromiseViolationError(
                    "P8", "the controller accepted the copied directory " + identity);
              }
            },
            poll);
  }
}
