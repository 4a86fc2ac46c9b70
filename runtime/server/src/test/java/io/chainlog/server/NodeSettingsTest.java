package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.node.runtime.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeSettingsTest {
  private static final String MINIMAL = "id=n1\ndata-dir=/data\ncontrollers=a:1, b:2\n";

  @TempDir Path directory;

  @Test
  void listensOnLoopbackByDefault() throws IOException {
    NodeConfig config = NodeSettings.createConfig(loadText(MINIMAL));

    assertThat(config.clientAddress().bind()).hasToString("127.0.0.1:7400");
    assertThat(config.httpAddress()).isNull();
    assertThat(config.controllerAddresses()).containsExactly("a:1", "b:2");
  }

  @Test
  void prefersFlagsToEnvironmentAndEnvironmentToFile() throws IOException {
    Settings settings = loadText(MINIMAL + "rack=file\nhost=file\nmax-payload=2 MiB");
    settings.addEnvironment(
        Map.of("CHAINLOG_NODE_RACK", "variable", "CHAINLOG_NODE_HOST", "variable", "PATH", "/bin"));
    settings.addFlag("rack", "flag");

    NodeConfig config = NodeSettings.createConfig(settings);

    assertThat(config.rack()).isEqualTo("flag");
    assertThat(config.host()).isEqualTo("variable");
    assertThat(config.maxPayloadBytes()).isEqualTo(2 << 20);
  }

  @Test
  void ignoresByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
    NodeConfig expected = NodeSettings.createConfig(loadText(MINIMAL));

    Settings settings = loadText("\uFEFF" + MINIMAL.replace("\n", "  \r\n\r\n"));

    assertThat(NodeSettings.createConfig(settings)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          data_dir=/x                         | unknown key 'data_dir' with value '/x'
          id=n2                               | key 'id' is set twice
          client-address=7400                 | invalid client-address='7400'
          client-address=0.0.0.0:7400         | invalid client-address='0.0.0.0:7400': advertised address 0.0.0.0:7400 is a wildcard
          advertised-peer-address=0.0.0.0:1   | invalid advertised-peer-address='0.0.0.0:1'
          peer-address=192.0.2.1:7401         | invalid peer-address='192.0.2.1:7401': bind address 192.0.2.1:7401 is not loopback
          max-payload=1.5MB                   | invalid max-payload='1.5MB'
          max-payload=9MiB                    | invalid max-payload='9MiB'
          insecure=yes                        | invalid insecure='yes'
          failure-timeout=2s                  | failure timeout must be 1 to 500 ms
          client-threads=two                  | invalid client-threads='two'
          client-threads=0                    | invalid client-threads='0'
          copy-deadline=400d                  | invalid copy-deadline='400d'
          round-interval=1h                   | invalid round-interval='1h'
          rack="a"                            | invalid rack='"a"'
          rack=a # the first                  | invalid rack='a # the first'
          """)
  void namesKeyAndValueOfInvalidLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> NodeSettings.createConfig(loadText(MINIMAL + line)))
        .hasMessageContainingAll("node.properties", expectedMessage);
  }

  @Test
  void refusesMissingKeyAndUnknownVariable() {
    assertThatThrownBy(() -> NodeSettings.createConfig(loadText("id=n1\ncontrollers=a:1")))
        .hasMessageContainingAll("--data-dir", "CHAINLOG_NODE_DATA_DIR");
    assertThatThrownBy(() -> loadText(MINIMAL).addEnvironment(Map.of("CHAINLOG_NODE_RAK", "a")))
        .hasMessageContaining("CHAINLOG_NODE_RAK: unknown key 'rak' with value 'a'");
  }

  private Settings loadText(String text) throws IOException {
    return NodeSettings.createSettings()
        .addFile(Files.writeString(directory.resolve("node.properties"), text));
  }
}
