package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An argument reaches a command unchanged or is refused, because ids and keys are arguments. */
final class ArgumentEncodingIT {
  @TempDir Path directory;

  @Test
  void decodesUtf8UnderLocaleThatIsNotInstalled() throws IOException {
    assertThat(runUnknownCommand("l\\xc3\\xa4ser")).contains("Unmatched argument", "'läser'");
  }

  @Test
  void refusesBytesThatTheLocaleCannotDecode() throws IOException {
    assertThat(runUnknownCommand("l\\xe4ser")).contains("is not valid UTF-8");
  }

  /** Returns standard error. A shell expands the escapes, whatever the locale of this process. */
  private String runUnknownCommand(String escapedName) throws IOException {
    ProcessBuilder builder = Cli.createCli(directory).createProcessBuilder("");
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put("LANG", "xx_XX.UTF-8");
    String script = builder.command().getFirst();
    Process process =
        builder.command("bash", "-c", "exec \"$0\" $'" + escapedName + "'", script).start();
    String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(Cli.waitForExit(process)).isNotZero();
    return error;
  }
}
