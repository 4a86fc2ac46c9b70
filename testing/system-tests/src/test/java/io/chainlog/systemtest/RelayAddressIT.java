package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Clusters;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Behind NAT, a node may be unable to reach the client address that it advertises. */
final class RelayAddressIT {
  @TempDir Path directory;

  @Test
  void servesHttpWithoutItsAdvertisedClientAddress() throws Exception {
    try (var unreachable = new Socket()) {
      unreachable.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      LocalClusterOptions options =
          Clusters.createOptions(directory, 1, 1)
              .setControllerCount(1)
              .setDevelopment(true)
              .putNodeSetting("skip-warm-up", "true")
              .build();
      try (var cluster = LocalCluster.startCluster(options);
          var client = HttpClient.newHttpClient()) {
        LocalProcess node = cluster.getNodes().getFirst();
        node.stopProcess();
        Files.writeString(
            node.getConfigurationFile(),
            "advertised-client-address=127.0.0.1:" + unreachable.getLocalPort() + "\n",
            StandardOpenOption.APPEND);
        node.startProcess();
        Clusters.createWait("the new address")
            .ignoreExceptions()
            .until(
                () ->
                    cluster
                        .fetchStatus()
                        .nodes()
                        .getFirst()
                        .address()
                        .endsWith(":" + unreachable.getLocalPort()));
        cluster.waitUntilWhole(Clusters.TIMEOUT);
        URI uri =
            URI.create(
                "http://%s/v1/topics/default/append?log=0&client_id=truck&request_id=1"
                    .formatted(node.getHttpAddress()));

        HttpResponse<String> response =
            client.send(
                HttpRequest.newBuilder(uri)
                    .POST(HttpRequest.BodyPublishers.ofString("event"))
                    .build(),
                HttpResponse.BodyHandlers.ofString());

        assertThat(response.body()).contains("\"status\":\"acknowledged\"");
      }
    }
  }
}
