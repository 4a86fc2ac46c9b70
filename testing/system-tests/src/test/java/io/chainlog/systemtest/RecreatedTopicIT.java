package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP API of a node whose native client has cached the routes of a deleted topic. */
final class RecreatedTopicIT {
  @Test
  void answersTheFirstRequestFromTheNewTopic(@TempDir Path directory) throws Exception {
    try (var cluster =
            LocalCluster.startCluster(
                createOptions(directory, 1, 1).setControllerCount(1).build());
        var http = HttpClient.newHttpClient()) {
      String topicUrl =
          "http://" + cluster.getNodes().getFirst().getHttpAddress() + "/v1/topics/default/";
      Cli cli = Cli.createCli(cluster);
      for (String path :
          List.of(
              "append?client_id=truck&request_id=1&log=1",
              "append?client_id=truck&request_id=1&log=0",
              "append?client_id=truck&request_id=1&key=parcel-1",
              "append-batch?client_id=truck&log=0",
              "append-batch?client_id=truck&log=0&atomic=true",
              "logs/0/latest",
              "logs/0/entries")) {
        assertThat(sendRequest(http, topicUrl + "logs/0/latest")).startsWith("200");
        cli.runCommand("topic delete default --yes").assertSuccess();
        cli.runCommand("topic create default --logs 2 --chain-length 1 --min-chain-length 1")
            .assertSuccess();
        cluster.waitUntilWhole(TIMEOUT);

        assertThat(sendRequest(http, topicUrl + path)).as(path).startsWith("200");
      }

      assertThat(sendRequest(http, topicUrl + "append?client_id=truck&request_id=1&log=2"))
          .startsWith("404")
          .contains("UNKNOWN_LOG");
    }
  }

  /** Returns the status code, a space and the body. */
  private static String sendRequest(HttpClient http, String url) throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url));
    if (url.contains("append")) {
      request.POST(HttpRequest.BodyPublishers.ofString("{\"request_id\":1,\"payload\":\"a\"}"));
    }
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
