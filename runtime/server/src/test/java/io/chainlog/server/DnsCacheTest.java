package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DnsCacheTest {
  private static final String HOSTS_PROPERTY = "jdk.net.hosts.file";

  /** Runs in a JVM of its own, because a JVM reads its cache policy once. */
  @Test
  void followsAddressChangeAndKeepsLastAnswerThroughFailure(@TempDir Path directory)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D" + HOSTS_PROPERTY + "=" + directory.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                Lookups.class.getName())
            .start();

    assertThat(process.inputReader().lines())
        .containsExactly("unknown", "127.0.0.2", "127.0.0.3", "127.0.0.3");
  }

  /** Prints the address of one name after each change of the hosts file. */
  static final class Lookups {
    private Lookups() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      DnsCache.configureCache();
      for (String hosts : List.of("", "127.0.0.2 peer", "127.0.0.3 peer", "")) {
        Files.writeString(Path.of(System.getProperty(HOSTS_PROPERTY)), hosts);
        try {
          System.out.println(InetAddress.getAllByName("peer")[0].getHostAddress());
        } catch (UnknownHostException _) {
          System.out.println("unknown");
        }
        Thread.sleep(Duration.ofSeconds(DnsCache.TTL_SECONDS).plusMillis(100));
      }
    }
  }
}
