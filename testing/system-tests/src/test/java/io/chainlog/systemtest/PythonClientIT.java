package io.chainlog.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests of the Python client on the package that the distribution contains. */
final class PythonClientIT {
  @TempDir Path directory;

  @Test
  void passesItsTestsOnASecuredCluster() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 3, 2)
                .setControllerCount(1)
                .setSecure(true)
                .build())) {
      Path outputFile = directory.resolve("tests.log");
      var builder =
          new ProcessBuilder("python3", "-B", "-m", "unittest", "--verbose")
              .directory(Path.of("../../api/python/tests").toFile())
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile());
      builder.environment().putAll(describeCluster(cluster));
      Process tests = builder.start();
      try {
        boolean hasExited = tests.waitFor(3 * Clusters.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(Files.readString(outputFile))
            .contains("test_keeps_every_field", "\nOK (expected failures=1)\n");
        assertThat(hasExited).isTrue();
      } finally {
        tests.destroyForcibly();
      }
    }
  }

  private static Map<String, String> describeCluster(LocalCluster cluster) throws Exception {
    return Map.of(
        "PYTHONPATH",
        Cli.createCli(cluster).installation().resolve("python").toString(),
        "TEST_URLS",
        cluster.getNodes().stream()
            .map(node -> "https://" + node.getHttpAddress())
            .collect(joining(",")),
        "TEST_NODE_PIDS",
        cluster.getNodes().stream()
            .map(node -> String.valueOf(node.findPid().orElseThrow()))
            .collect(joining(",")),
        "TEST_CA_FILE",
        cluster.getAuthorityDirectory().resolve("ca.crt").toString(),
        "TEST_CREDENTIAL",
        ClusterAuthority.openAuthority(cluster.getAuthorityDirectory())
            .issueCredential(Permissions.UNRESTRICTED, Duration.ofHours(1))
            .token());
  }
}
