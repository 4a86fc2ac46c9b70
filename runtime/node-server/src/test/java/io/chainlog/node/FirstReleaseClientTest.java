package io.chainlog.node;

import static io.chainlog.node.TestController.LOG_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FirstReleaseClientTest {
  /** The handshake of the client of release 1.0.0. */
  private static final byte[] HELLO = HexFormat.of().parseHex("0000000d01000000000000000200000000");

  @Test
  void receivesNoExtensionsAndIsChargedCreditOnlyForReceivedBytes(@TempDir Path directory)
      throws Exception {
    byte[] clientId = {'t'};
    EntryExtension extension = EntryExtension.EMPTY.withKey(new byte[1000]);
    try (var cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "head");
        SocketTestClient writer = cluster.openConnection("head");
        SocketTestClient reader = cluster.openConnection("head")) {
      writer.completeHandshake("");
      reader.sendBytes(HELLO);
      assertThat(reader.receiveResponse()).isInstanceOf(Response.Welcome.class);
      reader.sendRequest(new Request.Subscribe(1, LOG_ID, 0, 1));

      for (int requestId = 0; requestId < 3; requestId++) {
        byte[] entry = EntryFormat.encodeEntry(clientId, requestId, new byte[1], extension);
        assertThat(writer.exchangeRequest(new Request.Append(1, LOG_ID, -1, entry)))
            .isInstanceOf(Response.Acknowledged.class);
        RecordBatch batch = receiveBatch(reader);

        assertThat(batch.getBytes())
            .endsWith(EntryFormat.encodeEntry(clientId, requestId, new byte[1]));
        reader.sendRequest(new Request.GrantCredit(1, LOG_ID, batch.getByteCount()));
      }
    }
  }

  private static RecordBatch receiveBatch(SocketTestClient reader) throws IOException {
    for (int heartbeatCount = 0; heartbeatCount < 1000; heartbeatCount++) {
      List<RecordBatch> batches = ((Response.Entries) reader.receiveResponse()).batches();
      if (!batches.isEmpty()) {
        return batches.getFirst();
      }
    }
    throw new AssertionError("the subscription receives only heartbeats");
  }
}
