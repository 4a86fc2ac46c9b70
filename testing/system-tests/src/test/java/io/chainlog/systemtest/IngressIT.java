package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.fetchFirstLog;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static io.chainlog.systemtest.support.Clusters.waitForRepair;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.systemtest.support.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log whose followers take appends, on real processes. */
final class IngressIT {
  private static final int CLIENT_COUNT = 160;

  @Test
  void keepsTheHistoryWhenTheHeadAndThenAnIngressAreKilled(@TempDir Path directory) {
    var options =
        createOptions(directory, 5, 1)
            .setControllerCount(1)
            .putNodeSetting("ingress-rate", "100")
            .build();
    try (var cluster = LocalCluster.startCluster(options);
        var load = new VerifiedLoad(cluster, CLIENT_COUNT)) {
      for (int memberIndex : new int[] {0, 1}) {
        load.waitForProgress();
        createWait("the middle forwards an append").until(() -> isMiddleAnIngress(cluster));
        load.waitForProgress();
        LocalProcess member = fetchWholeChain(cluster).get(memberIndex);
        long epoch = fetchFirstLog(cluster).epoch();

        member.killProcess();

        waitForRepair(cluster, epoch);
      }
      load.verifyHistory();
    }
  }

  /** Retries the load's first append, which changes nothing. */
  private static boolean isMiddleAnIngress(LocalCluster cluster) throws IOException {
    byte[] entry =
        EntryFormat.encodeEntry("scanner-0".getBytes(UTF_8), 0, "scanner-0/0 ".getBytes(UTF_8));
    var retry = new Request.Append(1, fetchFirstLog(cluster).logId(), Request.NO_REQUEST_ID, entry);
    try (var connection = new WireConnection(fetchWholeChain(cluster).get(1))) {
      connection.exchangeHello();
      return connection.exchangeFrame(WireConnection.encodeFrame(retry))
          instanceof Response.Acknowledged;
    }
  }
}
