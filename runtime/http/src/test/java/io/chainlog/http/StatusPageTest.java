package io.chainlog.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.LogStatus.Replica;
import io.chainlog.cluster.admin.LogStatus.ReplicaState;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.http.monitoring.StatusEndpoints;
import io.chainlog.http.server.HttpListener;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the page in headless Chromium, which must be on the PATH. */
class StatusPageTest {
  private static final String MARKUP = "<img src=x>";

  @TempDir Path directory;

  @Test
  void showsChainsCopyProgressAndChangesAsText() throws Exception {
    var serving = new Replica("n1", ReplicaState.SERVING, 4_000_000_000L, CopyProgress.NONE, 0);
    var copy =
        new CopyProgress(
            3_000_000_000L, 1_000_000_000L, 100_000_000, CopyProgress.Blocker.COPY_LIMIT, false);
    var syncing = new Replica("n2", ReplicaState.SYNCING, 1_000_000_000L, copy, 30_000);
    var status =
        new ClusterStatus(
            1,
            9,
            false,
            "",
            0,
            List.of(
                new NodeStatus(
                    "n3",
                    "h:1",
                    NodeStatus.State.DOWN,
                    "",
                    "",
                    "",
                    0,
                    0,
                    0,
                    0,
                    0,
                    false,
                    NodeDelay.UNKNOWN,
                    0)),
            List.of(new ControllerStatus("c1", "h:2", true, true)),
            List.of(
                createLog(0, LogStatus.State.WHOLE, List.of(serving)),
                createLog(1, LogStatus.State.COPYING, List.of(serving, syncing))),
            List.of(
                new Reconfiguration(
                    1,
                    0,
                    "parcels",
                    1,
                    2,
                    Reconfiguration.Kind.FAILURE,
                    List.of("n1"),
                    List.of("n3"),
                    List.of(),
                    MARKUP)),
            new ClusterStatus.Counters(0, 0, 0, 0, 0),
            List.of());

    String page = renderPage(new AdminResponse.Status(status));

    assertThat(page)
        .containsSubsequence(
            "1 of 2 chains copying", "12,000", "parcels/1", "n2 syncing", "parcels/0")
        .contains("n2: 3.0 GB left at 100.0 MB/s, about 30 s, limited by: the copy limit")
        .contains("<progress class=\"\" max=\"4000000000\" value=\"1000000000\">")
        .contains("n3 down", "c1 leader", "epoch 2: &lt;img src=x&gt;")
        .doesNotContain(MARKUP);
  }

  @Test
  void showsReasonWhenControllersAreUnavailable() throws Exception {
    String page =
        renderPage(new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, "no majority"));
    assertThat(page).contains("Status unavailable", ">no majority<");
  }

  private static LogStatus createLog(int index, LogStatus.State state, List<Replica> members) {
    return new LogStatus(
        "parcels", index, index, 2, state, true, 2, 0, 5, 100, 6000, 100, members, List.of(), "",
        "");
  }

  /** Returns the document after its script has run. */
  private String renderPage(AdminResponse response) throws Exception {
    Optional<Path> chromium =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "chromium is not on the PATH");
    ListenAddress address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = ListenAddress.createLoopback(socket.getLocalPort());
    }
    var endpoints =
        new StatusEndpoints(_ -> CompletableFuture.completedFuture(AdminJson.encodeJson(response)));
    try (var security = SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY);
        var _ = HttpListener.startListener(address, security, endpoints.createRoutes())) {
      return runBrowser(chromium.orElseThrow(), "http://" + address.bind() + "/");
    }
  }

  private String runBrowser(Path chromium, String url) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                chromium.toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=5000",
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start as root with its sandbox.
      command.add("--no-sandbox");
    }
    Path output = directory.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(60, TimeUnit.SECONDS)).as("Chromium has exited").isTrue();
    } finally {
      browser.destroyForcibly();
    }
    return Files.readString(output);
  }
}
