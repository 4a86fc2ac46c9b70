package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.testkit.ManualScheduler;
import org.junit.jupiter.api.Test;

class ReconnectDetectorTest {
  private final ManualScheduler scheduler = ManualScheduler.createNearOverflow();
  private final ReconnectDetector detector = new ReconnectDetector(scheduler);

  @Test
  void detectsReportsThatAnOutageHeldBack() {
    for (int client = 0; client < 300; client++) {
      String connection = "client-" + client;
      detector.recordLateReport(connection, 0, 130);
      detector.recordLateReport(connection, 0, 260);
    }

    assertThat(detector.isStormActive()).isTrue();
    scheduler.advanceMillis(10_000);
    assertThat(detector.isStormActive()).isFalse();
  }

  @Test
  void ignoresReportsOfDifferentClientsOrLogs() {
    for (int index = 0; index < 600; index++) {
      detector.recordLateReport("client-" + index, 0, index % 2 == 0 ? 130 : 260);
    }
    for (int index = 0; index < 600; index++) {
      detector.recordLateReport("gateway", index % 2, index % 2 == 0 ? 130 : 260);
    }

    assertThat(detector.isStormActive()).isFalse();
  }
}
