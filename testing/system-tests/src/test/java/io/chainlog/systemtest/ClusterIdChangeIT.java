package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An empty node takes the cluster id of empty controllers, which an adoption then replaces. */
final class ClusterIdChangeIT {
  private static final String LATEST_PATH = "/v1/topics/default/logs/0/latest";

  @Test
  void servesHttpAfterAnAdoptionChangesTheClusterId(@TempDir Path directory) {
    try (var cluster = LocalCluster.startCluster(createOptions(directory, 5, 1).build())) {
      LocalProcess emptyNode = cluster.getNodes().getFirst();
      // Its bootstrap list has the empty node too, and one with a catalog but no replica.
      Cli cli = Cli.createCli(cluster);
      cluster.killCluster();
      emptyNode.deleteData();
      cluster.getControllers().forEach(LocalProcess::deleteData);
      cluster.getControllers().forEach(LocalProcess::startProcess);
      emptyNode.startProcess();
      waitForStatusCode(emptyNode, "/ready", 200);
      waitForStatusCode(emptyNode, LATEST_PATH, 503);

      cluster.getNodes().stream().skip(1).forEach(LocalProcess::startProcess);
      createWait("the adoption")
          .until(
              () ->
                  cli.runCommand("controller adopt-node-state --current-disks --yes").status()
                      == 0);

      waitForStatusCode(emptyNode, LATEST_PATH, 200);
    }
  }

  private static void waitForStatusCode(LocalProcess node, String path, int statusCode) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path))
            .timeout(TIMEOUT)
            .build();
    try (var client = HttpClient.newHttpClient()) {
      createWait("statusCode=%d for path=%s".formatted(statusCode, path))
          .ignoreExceptions()
          .until(() -> client.send(request, BodyHandlers.discarding()).statusCode() == statusCode);
    }
  }
}
