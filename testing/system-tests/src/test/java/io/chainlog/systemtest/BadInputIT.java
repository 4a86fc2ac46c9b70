package io.chainlog.systemtest;

import static io.chainlog.launcher.ClientFutures.awaitResult;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static io.chainlog.systemtest.support.WireConnection.encodeFrame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.systemtest.support.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bad input gets a typed error, while other clients of the same log continue unharmed. */
final class BadInputIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static VerifiedLoad load;
  private static int logId;

  @BeforeAll
  static void startLoad() {
    cluster =
        LocalCluster.startCluster(
            createOptions(directory.resolve("cluster"), 3, 1).setControllerCount(1).build());
    logId = Clusters.fetchFirstLog(cluster).logId();
    load = new VerifiedLoad(cluster);
    load.waitForProgress();
  }

  @AfterAll
  static void verifyOtherClients() {
    try {
      load.verifyHistory();
    } finally {
      load.close();
      cluster.close();
    }
  }

  @Test
  void refusesMalformedFrames() throws IOException {
    assertRefusal(new byte[] {0, 0, 0, 5, 127, 0, 0, 0, 1}, ErrorCode.MALFORMED_FRAME);
    assertRefusal(new byte[] {-1, -1, -1, -1, 2, 0, 0, 0, 1}, ErrorCode.MALFORMED_FRAME);
    assertRefusal(encodeAppend(logId, new byte[] {1, 2, 3}), ErrorCode.MALFORMED_FRAME);
  }

  @Test
  void refusesWrongChecksum() throws IOException {
    byte[] entry = encodeEntry("device", new byte[10]);
    entry[entry.length - 1] ^= 1;

    assertRefusal(encodeAppend(logId, entry), ErrorCode.CHECKSUM_MISMATCH);
  }

  @Test
  void refusesOversizedPayload() throws IOException {
    assertRefusal(
        encodeAppend(logId, encodeEntry("device", new byte[(1 << 20) + 1])),
        ErrorCode.PAYLOAD_TOO_LARGE);
  }

  @Test
  void refusesUnknownTopicAndLog() throws IOException {
    assertRefusal(encodeFrame(new Request.GetTopic(1, "absent")), ErrorCode.UNKNOWN_TOPIC);
    assertRefusal(encodeAppend(9999, encodeEntry("device", new byte[1])), ErrorCode.UNKNOWN_LOG);
  }

  @Test
  void refusesOffsetPastEnd() throws IOException {
    assertRefusal(
        encodeFrame(new Request.Read(1, logId, 1L << 40, 1, 1024)), ErrorCode.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void refusesReusedRequestIdWithAnotherPayload() {
    try (var client = ChainlogClient.connect(cluster.createClientOptions().build(), "scanner-0")) {
      var result = awaitResult(client.append(VerifiedLoad.LOG, 0, "another".getBytes(UTF_8)));

      assertThat(result.errorCode()).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
    }
  }

  @Test
  void refusesDataDirectoryInUse() {
    Cli cli = Cli.createCli(directory);
    for (LocalProcess process :
        List.of(cluster.getNodes().getFirst(), cluster.getControllers().getFirst())) {
      String role = process.getId().substring(0, process.getId().indexOf('-'));

      cli.runCommand(role + " run --config " + process.getConfigurationFile())
          .assertFailure(process.getDataDirectory().toString(), "in use");
    }
  }

  @Test
  void refusesNodeOfAnotherCluster() {
    var options = createOptions(directory.resolve("other"), 1, 1).setControllerCount(1).build();
    try (var other = LocalCluster.startCluster(options)) {
      LocalProcess foreignNode = other.getNodes().getFirst();
      foreignNode.stopProcess();
      String address = foreignNode.getAddress();

      Cli.createCli(directory)
          .runCommand(
              "node run --config %s --controllers %s"
                  .formatted(
                      foreignNode.getConfigurationFile(),
                      cluster.getControllers().getFirst().getAddress()))
          .assertExit("cluster");

      assertThat(cluster.fetchStatus().nodes()).noneMatch(node -> node.address().equals(address));
    }
  }

  private static void assertRefusal(byte[] frame, ErrorCode expectedCode) throws IOException {
    try (var connection = new WireConnection(fetchWholeChain(cluster).getFirst())) {
      assertThat(connection.exchangeHello()).isInstanceOf(Response.Welcome.class);
      assertThat(connection.exchangeFrame(frame))
          .isInstanceOfSatisfying(
              Response.Refused.class,
              refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
    }
  }

  private static byte[] encodeEntry(String clientId, byte[] payload) {
    return EntryFormat.encodeEntry(clientId.getBytes(UTF_8), 0, payload);
  }

  private static byte[] encodeAppend(int targetLogId, byte[] entry) {
    return encodeFrame(new Request.Append(1, targetLogId, Request.NO_REQUEST_ID, entry));
  }
}
