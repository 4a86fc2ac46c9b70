package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.WireConnection.encodeFrame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.WireConnection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node refuses the delayed append of a connection that its client has replaced (P7). */
final class AbandonedAppendIT {
  @Test
  void refusesAnAppendOfAReplacedConnection(@TempDir Path directory) throws IOException {
    try (var cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1).setControllerCount(1).build())) {
      LocalProcess head = Clusters.fetchWholeChain(cluster).getFirst();
      LogStatus log = Clusters.fetchFirstLog(cluster);
      try (var former = new WireConnection(head);
          var current = new WireConnection(head)) {
        long formerId = exchangeHello(former).connectionId();
        exchangeHello(current);

        assertThat(declareAndAppend(former, log, 0, 7)).isInstanceOf(Response.Acknowledged.class);
        assertThat(declareAndAppend(current, log, formerId, 5))
            .isInstanceOf(Response.Acknowledged.class);

        assertThat(declareAndAppend(former, log, 0, 9))
            .isInstanceOfSatisfying(
                Response.Refused.class,
                refusal -> assertThat(refusal.message()).contains("replaced this connection"));
      }
    }
  }

  private static Response.Welcome exchangeHello(WireConnection connection) throws IOException {
    var hello = new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, "", ProtocolOptions.ALL);
    return (Response.Welcome) connection.exchangeFrame(encodeFrame(hello));
  }

  private static Response declareAndAppend(
      WireConnection connection, LogStatus log, long formerId, long requestId) throws IOException {
    byte[] entry = EntryFormat.encodeEntry("truck".getBytes(UTF_8), requestId, new byte[1]);
    var frames = new ByteArrayOutputStream();
    frames.writeBytes(
        encodeFrame(new Request.DeclareStream(1, log.logId(), log.epoch(), formerId)));
    frames.writeBytes(
        encodeFrame(new Request.Append(2, log.logId(), Request.NO_REQUEST_ID, entry)));
    return connection.exchangeFrame(frames.toByteArray());
  }
}
