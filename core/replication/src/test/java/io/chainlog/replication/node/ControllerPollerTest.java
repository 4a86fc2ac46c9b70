package io.chainlog.replication.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.chainlog.replication.Ticks;
import io.chainlog.testkit.ManualScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class ControllerPollerTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<String> polledAddresses = new ArrayList<>();
  private final ControllerPoller poller =
      new ControllerPoller(
          List.of("a", "b", "c"), scheduler, (addresses, _) -> polledAddresses.addAll(addresses));

  private boolean idle;

  @Test
  void announcesAndUsesLongerIntervalWhileIdle() {
    idle = true;
    runTicks(1000, this::confirmPreviousPoll);

    assertThat(runTicks(4000, this::confirmPreviousPoll)).containsOnly("b").hasSize(10);
    assertThat(poller.getExtraDelayMs()).isEqualTo(300);
    assertThat(poller.hasMajorityContact()).isTrue();

    idle = false;
    assertThat(runTicks(1000, this::confirmPreviousPoll)).containsOnly("b").hasSize(10);
    assertThat(poller.getExtraDelayMs()).isZero();
  }

  @Test
  void findsTheSuccessorOfASilentLeaderWhileIdle() {
    idle = true;
    runTicks(2000, this::confirmPreviousPoll);

    runTicks(900, confirmAt("c"));

    assertThat(poller.listControllerAddresses()).startsWith("c");
  }

  @Test
  void sendsNoPollAfterStop() {
    runTicks(1000, confirmAt("b"));

    poller.stopPolling();
    poller.requestUrgentPoll();

    assertThat(runTicks(5000, _ -> {})).isEmpty();
  }

  @Test
  void logsNoMissingLeaderAfterStop() {
    var logger = (Logger) LoggerFactory.getLogger(ControllerPoller.class);
    var appender = new ListAppender<ILoggingEvent>();
    appender.start();
    logger.addAppender(appender);
    try {
      runTicks(11_000, _ -> {});
      assertThat(appender.list).hasSize(1);

      poller.stopPolling();
      runTicks(61_000, _ -> {});

      assertThat(appender.list).hasSize(1);
    } finally {
      logger.detachAppender(appender);
    }
  }

  @Test
  void pollsOnlyAConfirmedLeader() {
    runTicks(1000, confirmAt("b"));

    assertThat(runTicks(1000, confirmAt("b"))).containsOnly("b").hasSize(10);
    assertThat(poller.hasMajorityContact()).isTrue();
  }

  @Test
  void addsLittleLoadWhileAnOverloadedLeaderConfirmsNothing() {
    runTicks(1000, confirmAt("b"));
    runTicks(3000, _ -> {});

    List<String> addresses = runTicks(10_000, _ -> {});

    assertThat(Collections.frequency(addresses, "b")).isBetween(100, 130);
    assertThat(Collections.frequency(addresses, "a")).isBetween(20, 30);
    assertThat(poller.hasMajorityContact()).isFalse();
  }

  @Test
  void findsANewLeaderAfterALongSearch() {
    runTicks(1000, confirmAt("b"));
    poller.handleLeaderLoss("b");
    runTicks(60_000, _ -> {});

    runTicks(400, confirmAt("c"));

    assertThat(poller.isLeaderKnown()).isTrue();
    assertThat(poller.listControllerAddresses()).startsWith("c");
  }

  @Test
  void pollsTheWinnerOfAnElectionBeforeTheNextProbe() {
    runTicks(50, _ -> {});

    poller.handleElection("c");
    scheduler.runNextTimer();

    assertThat(polledAddresses).containsExactly("c");
  }

  @Test
  void pollsTheWinnerOfAnElectionBeforeTheTimeoutOfASilentLeader() {
    runTicks(1000, confirmAt("b"));

    poller.handleElection("c");
    scheduler.runNextTimer();

    assertThat(polledAddresses).contains("c");
  }

  @Test
  void keepsAConnectionToEachFollowerWithRareProbes() {
    runTicks(1000, confirmAt("b"));

    List<String> addresses = runTicks(20_000, confirmAt("b"));

    assertThat(addresses)
        .filteredOn(address -> !address.equals("b"))
        .containsExactly("a", "c", "a", "c");
  }

  @Test
  void spendsAtMostATwentiethOfItsTimeOnUrgentPolls() {
    var sendTimesNanos = new ArrayList<Long>();
    var slowPoller =
        new ControllerPoller(
            List.of("a"),
            scheduler,
            (_, _) -> {
              sendTimesNanos.add(scheduler.getMonotonicNanos());
              scheduler.skipTime(2);
            });
    slowPoller.handleConfirmation("a", 0);
    slowPoller.handleTick(false);

    for (int count = 0; count < 5; count++) {
      slowPoller.handleConfirmation("a", slowPoller.getLastSequence());
      slowPoller.requestUrgentPoll();
      scheduler.runNextTimer();
    }

    assertThat(sendTimesNanos.get(5) - sendTimesNanos.get(4)).isEqualTo(40_000_000);
  }

  @Test
  void pollsAHintedLeaderThatIsNotConfigured() {
    runTicks(200, confirmAt("d").andThen(_ -> poller.handleLeaderHint("d")));

    assertThat(poller.listControllerAddresses()).startsWith("d");
  }

  @Test
  void listsOnlyCurrentControllersAfterLeaderWasReplaced() {
    runTicks(200, confirmAt("c"));
    poller.setControllerAddresses(List.of("a", "b", "d"));
    poller.handleLeaderLoss("c");

    assertThat(poller.listControllerAddresses()).containsExactly("a", "b", "d");
  }

  /** A real leader confirms a poll no sooner than in its answer to the next one. */
  private void confirmPreviousPoll(String address) {
    if (address.equals("b")) {
      poller.handleConfirmation(address, poller.getLastSequence() - 1);
    }
  }

  private Consumer<String> confirmAt(String leaderAddress) {
    return address -> {
      if (address.equals(leaderAddress)) {
        poller.handleConfirmation(address, poller.getLastSequence());
      }
    };
  }

  /** Returns the address of each poll that was sent. */
  private List<String> runTicks(long durationMs, Consumer<String> pollHandler) {
    var addresses = new ArrayList<String>();
    long endNanos = scheduler.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    while (scheduler.getMonotonicNanos() < endNanos) {
      scheduler.skipTime(TimeUnit.NANOSECONDS.toMillis(Ticks.TICK_NANOS));
      poller.handleTick(idle);
      polledAddresses.forEach(pollHandler);
      addresses.addAll(polledAddresses);
      polledAddresses.clear();
    }
    return addresses;
  }
}
