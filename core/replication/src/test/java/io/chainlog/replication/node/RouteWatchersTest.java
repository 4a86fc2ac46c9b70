package io.chainlog.replication.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.replication.RecordingConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RouteWatchersTest implements Scheduler {
  private final List<Response> responses = new ArrayList<>();
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private long nowNanos;
  private long lastDelayNanos;
  private LogRoute route = new LogRoute(0, 1, List.of("a", "b", "c"));
  private boolean isHead;
  private final RouteWatchers watchers = new RouteWatchers(this, _ -> route, _ -> isHead);

  @Test
  void ignoresATailChangeForProducersAndAnswersAHeadChange() {
    addWatchers(20, 1, false);
    addWatchers(1, 1, true);

    changeRoute(2, "a", "b");
    assertThat(responses).hasSize(1);
    assertThat(timers).isEmpty();
    changeRoute(3, "b", "d");
    assertThat(responses).hasSize(21).endsWith(new Response.Route(1, route));
    assertThat(watchers.countWatchers(0, /* areInternal= */ false)).isZero();
  }

  @Test
  void releasesThePollsOfADeletedLog() {
    addWatchers(50_000, 1, false);
    addWatchers(50_000, 1, true);

    watchers.handleLogDeletion(0, "deleted");
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    addWatchers(1, 1, false);

    assertThat(responses)
        .hasSize(100_000)
        .allMatch(new Response.Refused(1, ErrorCode.UNKNOWN_TOPIC, "deleted", null)::equals);
    assertThat(watchers.countWatchers(0, /* areInternal= */ false)).isEqualTo(1);
  }

  @Test
  void pacesASuccessorChangeSlowlyAndAHeadChangeFast() {
    addWatchers(100, 1, false);

    changeRoute(2, "a", "c");
    timers.remove().run();
    assertThat(responses).hasSize(50);
    assertThat(lastDelayNanos).isEqualTo(10_000_000);
    changeRoute(3, "c", "b");
    assertThat(lastDelayNanos).isEqualTo(500_000);
    timers.removeLast().run();
    assertThat(responses).hasSize(100);
  }

  @Test
  void sharesOneRateAmongAllLogs() {
    for (int logId = 0; logId < 100; logId++) {
      for (int count = 0; count < 10; count++) {
        watchers.addWatcher(
            new RecordingConnection(), new Request.WatchRoute(1, logId, 1, 3, false));
      }
    }

    route = new LogRoute(0, 2, List.of("a", "c"));
    for (int logId = 0; logId < 100; logId++) {
      watchers.handleChainChange(logId);
    }
    assertThat(responses).hasSize(25);
    timers.remove().run();
    assertThat(responses).hasSize(50);
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    assertThat(responses).hasSize(1000);
  }

  @Test
  void newHeadPacesSlowlyOnlyIfAnotherMemberHasThePollsToo() {
    isHead = true;
    addWatchers(100, 1, false);

    changeRoute(2, "b", "c");
    assertThat(lastDelayNanos).isEqualTo(10_000_000);
    changeRoute(3, "c", "d");
    assertThat(lastDelayNanos).isEqualTo(500_000);
  }

  @Test
  void answersProducersWithALateAppendBeforeTheOthers() {
    addWatchers(1000, 1, false);
    var lateBefore = new RecordingConnection();
    var lateAfter = new RecordingConnection();
    watchers.addWatcher(lateBefore, new Request.WatchRoute(2, 0, 1, 3, false));
    watchers.addWatcher(lateAfter, new Request.WatchRoute(3, 0, 1, 3, false));

    watchers.handleLateAppend(lateBefore, createReport(15));
    changeRoute(2, "b", "c");
    watchers.handleLateAppend(lateAfter, createReport(15));

    assertThat(responses)
        .hasSize(27)
        .startsWith(new Response.Route(2, route))
        .endsWith(new Response.Route(3, route));
  }

  @Test
  void keepsThePriorityOfAReportUntilItsWaitHasDoubled() {
    addWatchers(1000, 1, false);
    var shortWait = new RecordingConnection();
    var longWait = new RecordingConnection();
    watchers.addWatcher(shortWait, new Request.WatchRoute(2, 0, 1, 3, false));
    watchers.addWatcher(longWait, new Request.WatchRoute(3, 0, 1, 3, false));
    watchers.handleLateAppend(shortWait, createReport(15));
    watchers.handleLateAppend(longWait, createReport(4000));

    nowNanos += 4_000_000_000L;
    changeRoute(2, "b", "c");

    assertThat(responses).hasSize(26).startsWith(new Response.Route(3, route));
  }

  @Test
  void answersAnOlderRouteAtOnceAndANewerOneOnlyWhenTheTableHasPassedIt() {
    addWatchers(1, 0, false);
    addWatchers(1, 3, false);
    changeRoute(2, "b", "c");
    assertThat(responses).hasSize(1);

    changeRoute(4, "b", "c");
    assertThat(responses).hasSize(2);
  }

  @Test
  void keepsOnePollOfAConnectionUntilItCloses() {
    var connection = new RecordingConnection();
    watchers.addWatcher(connection, new Request.WatchRoute(1, 0, 1, 3, false));
    watchers.addWatcher(connection, new Request.WatchRoute(2, 0, 1, 3, false));
    assertThat(watchers.countWatchers(0, /* areInternal= */ false)).isEqualTo(1);

    watchers.handleClientClose(connection);
    changeRoute(2, "b", "c");
    assertThat(responses).isEmpty();
  }

  private static Request.ReportLateAppend createReport(int waitedMs) {
    return new Request.ReportLateAppend(1, 0, "a", waitedMs, true);
  }

  private void addWatchers(int count, long epoch, boolean watchesAllMembers) {
    for (int index = 0; index < count; index++) {
      watchers.addWatcher(
          new RecordingConnection(), new Request.WatchRoute(1, 0, epoch, 3, watchesAllMembers));
    }
  }

  private void changeRoute(long epoch, String... addresses) {
    route = new LogRoute(0, epoch, List.of(addresses));
    watchers.handleChainChange(0);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    lastDelayNanos = delayNanos;
    timers.add(task);
  }

  private final class RecordingConnection implements ClientConnection {
    private final DroppedAppends droppedAppends = new DroppedAppends();
    private final AppendLoad appendLoad = new AppendLoad();

    @Override
    public DeclaredEpochs getDeclaredEpochs() {
      return new DeclaredEpochs();
    }

    @Override
    public AppendLoad getAppendLoad() {
      return appendLoad;
    }

    @Override
    public void sendResponse(Response response) {
      responses.add(response);
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      sendResponse(new Response.Acknowledged(correlationId, requestId, offset));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      return droppedAppends;
    }
  }
}
