package io.chainlog.bench.chainlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.system.Endpoint;
import io.chainlog.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChainlogDriverTest {
  @Test
  void usesRenewedCredential(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("credential"), "first\n");
    var endpoint =
        new Endpoint("127.0.0.1:1", "t", Map.of(ChainlogDriver.CREDENTIAL_FILE, file.toString()));
    ClientOptions options = ChainlogDriver.createOptions(endpoint).build();

    Files.writeString(file, "second\n");

    assertThat(options.getCredential()).isEqualTo("second");
  }
}
