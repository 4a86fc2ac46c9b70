package io.chainlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void printsSharedDiagnosisOnce() {
    List<LogStatus> logs =
        List.of(
            createShortLog(0, "start a"),
            createShortLog(1, "start b"),
            createShortLog(2, "start a"));
    var status =
        new ClusterStatus(
            1,
            1,
            false,
            "",
            0,
            List.of(),
            List.of(),
            logs,
            List.of(),
            new ClusterStatus.Counters(0, 0, 0, 0, 0),
            List.of(),
            List.of(),
            List.of(),
            ClusterVersion.LATEST,
            List.of(),
            List.of(),
            List.of());

    assertThat(StatusText.formatStatus(status))
        .endsWith(
            "t/0 is SHORT: 2 of 3 members are up; to resolve: start a",
            "  The same applies to t/2",
            "",
            "t/1 is SHORT: 2 of 3 members are up; to resolve: start b",
            "",
            "Degraded: not every chain is whole.");
  }

  private static LogStatus createShortLog(int index, String resolution) {
    return new LogStatus(
        "t",
        index,
        index,
        1,
        LogStatus.State.SHORT,
        true,
        3,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        "2 of 3 members are up",
        resolution);
  }

  @Test
  void printsNoSizeForALogWithoutRunningMembers() {
    var log =
        new LogStatus(
            "t",
            0,
            0,
            1,
            LogStatus.State.WAITING,
            false,
            3,
            0,
            9,
            0,
            0,
            0,
            List.of(),
            List.of(),
            "down",
            "");
    var status =
        new ClusterStatus(
            1,
            1,
            false,
            "",
            0,
            List.of(),
            List.of(),
            List.of(log),
            List.of(),
            new ClusterStatus.Counters(0, 0, 0, 0, 0),
            List.of(),
            List.of(),
            List.of(),
            ClusterVersion.LATEST,
            List.of(),
            List.of(),
            List.of());

    assertThat(StatusText.formatStatus(status))
        .anyMatch(line -> line.matches("t/0 +WAITING.* unknown.*"));
  }
}
