package io.chainlog.bench.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.bench.report.Report;
import io.chainlog.bench.report.ReportFiles;
import io.chainlog.launcher.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(300)
class KafkaBenchMainTest {
  private static final int PROCESS_COUNT = 4;

  @TempDir private Path directory;

  @Test
  void storesEachAppendOnceAcrossReconnectsAndALeaderCrash() throws Exception {
    Report report = runBench("kill", Ports.reserveRange(PROCESS_COUNT));

    assertThat(report.violations()).isEmpty();
    assertThat(report.unacknowledged()).isZero();
    assertThat(report.checked().appends()).isGreaterThan(1000);
    assertThat(report.checked().deliveries()).isGreaterThan(3000);
    assertThat(report.faults().getLast().clientResends()).isPositive();
  }

  @Test
  void refusesAFaultThatItCannotInject() {
    assertThatThrownBy(() -> runBench("isolate", Ports.reserveRange(PROCESS_COUNT)))
        .hasMessageContaining("action isolate");
  }

  @Test
  void refusesAPortThatIsInUse() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> runBench("kill", listener.getLocalPort()))
          .hasMessageContaining("port %d is in use", listener.getLocalPort());
    }
  }

  private Report runBench(String action, int basePort) throws IOException, InterruptedException {
    String workload =
        """
      {"cluster": {"nodes": 3, "controllers": 1, "logs": 2},
       "clients": {"count": 20, "duplicate_fraction": 0.1},
       "phases": [{"duration_s": 6, "appends_per_s": 200}],
       "faults": [{"at_s": 1, "action": "reconnect_clients"},
         {"at_s": 3, "action": "%s", "target": "head:0"}],
       "drain_timeout_s": 120}
      """
            .formatted(action);
    Path workloadFile = Files.writeString(directory.resolve("workload.json"), workload);
    Path reportFile = directory.resolve("report.json");
    var command = new KafkaBenchMain();
    new CommandLine(command)
        .parseArgs(
            "--workload=" + workloadFile,
            "--report=" + reportFile,
            "--dir=" + directory,
            "--base-port=" + basePort);
    command.call();
    return ReportFiles.readJson(reportFile, Report.class);
  }
}
