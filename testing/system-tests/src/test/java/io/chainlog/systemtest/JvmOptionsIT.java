package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Options with which the JVM can use the installation's class cache only in part, or not at all.
 */
final class JvmOptionsIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Xms64m -Xmx256m",
        "-Xmx64m",
        "-Xmx66m -Xmn64m",
        "-XX:+UseCompactObjectHeaders",
        "-XX:AOTMode=off",
        "-Xshare:off"
      })
  void runsCommandWithOptions(String options) {
    CommandResult result =
        Cli.createCli(directory)
            .withVariable("CHAINLOG_JAVA_OPTS", options)
            .runCommand("append --help")
            .assertSuccess();

    assertThat(result.output()).startsWith("Usage: chainlog append");
    assertThat(result.error()).isEmpty();
  }
}
