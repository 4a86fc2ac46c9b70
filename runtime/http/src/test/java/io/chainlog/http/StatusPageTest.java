package io.chainlog.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.GatewayStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.LogStatus.Replica;
import io.chainlog.cluster.admin.LogStatus.ReplicaState;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.cluster.admin.SiteStatus;
import io.chainlog.http.monitoring.StatusEndpoints;
import io.chainlog.http.server.HttpListener;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** Renders the page in headless Chromium. */
class StatusPageTest {
  private static final String MARKUP = "<img src=x>";
  private static final String COMMAND = "chainlog node declare-lost n3";
  private static final Replica SERVING =
      new Replica("n1", ReplicaState.SERVING, 4_000_000_000L, CopyProgress.NONE, 0);

  private static ChromeDriver browser;

  private List<SiteStatus> sites = List.of();
  private List<GatewayStatus> gateways = List.of();
  private volatile CompletableFuture<String> responseJson;
  private SecurityContext security;
  private HttpListener listener;

  @BeforeAll
  static void startBrowser() {
    browser = Chromium.startBrowser();
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void closePage() {
    browser.get("about:blank");
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    listener.close();
    security.close();
  }

  @Test
  void showsChainsCopyProgressAndChangesAsText() throws Exception {
    var copy =
        new CopyProgress(
            3_000_000_000L, 1_000_000_000L, 100_000_000, CopyProgress.Blocker.COPY_LIMIT, false);
    var syncing = new Replica("n2", ReplicaState.SYNCING, 1_000_000_000L, copy, 30_000);
    setStatus(
        List.of(
            createLog(0, LogStatus.State.WHOLE, List.of(SERVING), ""),
            createLog(1, LogStatus.State.COPYING, List.of(SERVING, syncing), "")),
        List.of(createChange(1, 1, Reconfiguration.Kind.FAILURE)));

    String page = openPage("n3 down");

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
    setResponse(new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, "no majority"));

    assertThat(openPage("no majority")).contains("Status unavailable", ">no majority<");
  }

  @Test
  void reportsNoEmptyClusterDuringHalt() throws Exception {
    setStatus("most nodes have another history", List.of(), List.of());

    assertThat(openPage("another history"))
        .contains("topics are unknown")
        .doesNotContain("no topic yet");
  }

  @Test
  void showsSites() throws Exception {
    sites =
        List.of(
            new SiteStatus("east", true, 3, 1, 0, 5000, 1000),
            new SiteStatus(MARKUP, false, 3, 3, 2, 0, 0));
    setStatus(List.of(), List.of());

    openPage("east down: 1 / 3 nodes, 0 heads");

    waitUntilShown(MARKUP + ": 3 / 3 nodes, 2 heads");
  }

  @Test
  void showsGateways() throws Exception {
    gateways = List.of(new GatewayStatus("gateway-7", MARKUP, "", "", "", ClusterVersion.LATEST));
    setStatus(List.of(), List.of());

    openPage("gateway-7");

    assertThat(findElement("gateway-section").isDisplayed()).isTrue();
  }

  @Test
  void isGreenOnlyWithoutWarnings() throws Exception {
    setStatus(List.of(), List.of());
    openPage("All chains are whole");
    assertThat(findElement("health").getDomAttribute("class")).contains("good");

    setStatus(List.of(), List.of(), MARKUP);

    waitUntilShown("warnings: 1");
    assertThat(findElement("health").getDomAttribute("class")).doesNotContain("good");
    waitUntilShown(MARKUP);
  }

  @Test
  void namesAffectedLogsAfterTheirRepair() throws Exception {
    setStatus(
        IntStream.range(0, 64)
            .mapToObj(index -> createLog(index, LogStatus.State.WHOLE, List.of(SERVING), ""))
            .toList(),
        IntStream.range(0, 110)
            .mapToObj(
                index ->
                    createChange(
                        index + 1,
                        index % 55,
                        index < 55 ? Reconfiguration.Kind.FAILURE : Reconfiguration.Kind.JOIN))
            .toList());
    openPage("55 logs lost n3");

    findElement("filter").sendKeys("n3");

    assertThat(browser.findElements(By.cssSelector("#logs tr"))).hasSize(55);
    assertThat(findElement("logs").getText()).contains("parcels/54", "(lost n3)");
  }

  @Test
  void linksToOtherNodesWhileRequestIsUnanswered() throws Exception {
    setStatus(List.of(), List.of());
    openPage("All chains are whole");
    String json = responseJson.join();

    responseJson = new CompletableFuture<>();

    waitUntilShown("Waiting for 127.0.0.1");
    assertThat(findElement("health").getText()).isEqualTo("Status unavailable");
    assertThat(findElement("other-nodes").findElements(By.tagName("a")))
        .extracting(link -> link.getDomAttribute("href"))
        .containsExactly("http://n1.test:7402/");
    responseJson.complete(json);
    waitUntilShown("All chains are whole");
    assertThat(findElement("other-nodes").isDisplayed()).isFalse();
  }

  @Test
  void fitsResolutionInNarrowScreen() throws Exception {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", true));
    setStatus(List.of(createWaitingLog(0, "n3")), List.of());
    openPage(COMMAND);

    Rectangle bounds = browser.findElement(By.cssSelector("[data-key=resolution]")).getRect();

    assertThat(bounds.getX() + bounds.getWidth()).isBetween(300, 390);
  }

  @Test
  void keepsSelectionWhileRowsAndTextChange() throws Exception {
    setStatus(List.of(createWaitingLog(0, "n3"), createWaitingLog(1, "n3")), List.of());
    openPage(COMMAND);
    browser.executeScript(
        """
        const text = document.querySelectorAll("[data-key=resolution]")[1].firstChild;
        getSelection().setBaseAndExtent(text, text.data.indexOf("chainlog"), text, text.length);
        """);

    setStatus(
        List.of(
            createLog(0, LogStatus.State.WHOLE, List.of(SERVING), ""),
            createWaitingLog(1, "n2 or n3")),
        List.of());

    waitUntilShown("n2 or n3");
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo(COMMAND);
  }

  @Test
  void namesEveryFailedNodeAndTheLogsThatWaitForIt() throws Exception {
    setStatus(
        IntStream.range(0, 4)
            .mapToObj(index -> createLog(index, LogStatus.State.WAITING, List.of(), ""))
            .toList(),
        IntStream.range(0, 4)
            .mapToObj(index -> createRemoval(index, 2, Reconfiguration.Kind.FENCE, "f" + index))
            .toList());
    openPage("4 of 4 chains waiting");

    findElement("filter").sendKeys("f2");

    assertThat(findElement("logs").getText())
        .contains("parcels/2", "unknown")
        .doesNotContain("0 B");
    assertThat(findElement("failures").getText()).contains("f0", "f1", "f2", "f3");
  }

  @Test
  void omitsOutdatedLossesAndCallsNoQueuedCopyStalled() throws Exception {
    var copy = new CopyProgress(1000, 0, 0, CopyProgress.Blocker.QUEUED, false);
    setStatus(
        List.of(
            createLog(0, LogStatus.State.WHOLE, List.of(SERVING), ""),
            createLog(
                1,
                LogStatus.State.COPYING,
                List.of(SERVING, new Replica("n2", ReplicaState.SYNCING, 0, copy, -1)),
                "")),
        List.of(
            createRemoval(0, 2, Reconfiguration.Kind.FAILURE, "n1"),
            createRemoval(1, 7, Reconfiguration.Kind.FAILURE, "n3")));

    assertThat(openPage("other copies on this node")).doesNotContain("(lost", "stalled");
  }

  @Test
  void showsStartOffsetAndMarksFailuresOfDeletedTopic() throws Exception {
    setStatus(
        List.of(createLog(0, LogStatus.State.WHOLE, List.of(SERVING), "")),
        List.of(
            createRemoval(0, 2, Reconfiguration.Kind.FAILURE, "old1"),
            createRemoval(0, 7, Reconfiguration.Kind.FAILURE, "old2"),
            createRemoval(0, 2, Reconfiguration.Kind.FAILURE, "n3")));

    openPage("Recent failures");

    assertThat(findElement("failures").getText())
        .containsSubsequence(
            "n3", "parcels/0", "old2", "parcels (deleted)/0", "old1", "parcels (deleted)/0");
    assertThat(browser.findElements(By.cssSelector("#logs td.number")))
        .extracting(WebElement::getText)
        .containsSubsequence("6,000", "0", "5");
  }

  @Test
  void keepsRemedyWhileNextRequestIsUnanswered() throws Exception {
    setResponse(new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, "no majority"));
    openPage("no majority");

    responseJson = new CompletableFuture<>();

    // The refresh interval is 2 s, and a request counts as late after 1.5 s.
    await()
        .during(Duration.ofSeconds(5))
        .atMost(Duration.ofSeconds(9))
        .until(() -> findElement("error").getText().contains("no majority"));
  }

  private static Reconfiguration createRemoval(
      int logIndex, long epoch, Reconfiguration.Kind kind, String nodeId) {
    return new Reconfiguration(
        logIndex + 1L,
        System.currentTimeMillis(),
        "parcels",
        logIndex,
        epoch,
        kind,
        List.of(),
        List.of(nodeId),
        List.of(),
        "");
  }

  private static LogStatus createWaitingLog(int index, String nodeIds) {
    return createLog(
        index,
        LogStatus.State.WAITING,
        List.of(SERVING),
        "start %s, or for each disk that is gone run: %s".formatted(nodeIds, COMMAND));
  }

  private static LogStatus createLog(
      int index, LogStatus.State state, List<Replica> members, String resolution) {
    return new LogStatus(
        "parcels",
        index,
        index,
        3,
        state,
        true,
        2,
        0,
        5,
        members.isEmpty() ? 0 : 100,
        6000,
        100,
        members,
        List.of(),
        "",
        resolution);
  }

  private static Reconfiguration createChange(
      int sequence, int logIndex, Reconfiguration.Kind kind) {
    return new Reconfiguration(
        sequence,
        System.currentTimeMillis(),
        "parcels",
        logIndex,
        kind == Reconfiguration.Kind.JOIN ? 3 : 2,
        kind,
        List.of("n1"),
        kind == Reconfiguration.Kind.FAILURE ? List.of("n3") : List.of(),
        List.of(),
        MARKUP);
  }

  private static NodeStatus createNode(String id, NodeStatus.State state, String httpAddress) {
    return new NodeStatus(
        id,
        "h:1",
        state,
        httpAddress,
        "",
        "",
        0,
        0,
        0,
        0,
        0,
        false,
        NodeDelay.UNKNOWN,
        0,
        "",
        ClusterVersion.LATEST,
        NodeUtilization.UNKNOWN);
  }

  private void setStatus(List<LogStatus> logs, List<Reconfiguration> changes, String... warnings) {
    setStatus("", logs, changes, warnings);
  }

  private void setStatus(
      String halt, List<LogStatus> logs, List<Reconfiguration> changes, String... warnings) {
    setResponse(
        new AdminResponse.Status(
            new ClusterStatus(
                1,
                9,
                false,
                halt,
                0,
                List.of(
                    createNode("n1", NodeStatus.State.UP, "n1.test:7402"),
                    createNode("n2", NodeStatus.State.UP, ""),
                    createNode("n3", NodeStatus.State.DOWN, "n3.test:7402")),
                List.of(new ControllerStatus("c1", "h:2", true, true)),
                logs,
                changes,
                new ClusterStatus.Counters(0, 0, 0, 0, 0),
                List.of(warnings),
                List.of(),
                sites,
                ClusterVersion.LATEST,
                gateways,
                List.of(),
                List.of())));
  }

  private void setResponse(AdminResponse response) {
    responseJson = CompletableFuture.completedFuture(AdminJson.encodeJson(response));
  }

  /** Returns the document once it shows {@code expectedText}. */
  private String openPage(String expectedText) throws Exception {
    ListenAddress address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = ListenAddress.createLoopback(socket.getLocalPort());
    }
    security = SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY);
    listener =
        HttpListener.startListener(
            address, security, new StatusEndpoints(_ -> responseJson).createRoutes(), _ -> {});
    browser.get("http://" + address.bind() + "/");
    waitUntilShown(expectedText);
    return browser.getPageSource();
  }

  private static void waitUntilShown(String expectedText) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(browser.executeScript("return document.body.innerText"))
                    .asString()
                    .contains(expectedText));
  }

  private static WebElement findElement(String id) {
    return browser.findElement(By.id(id));
  }
}
