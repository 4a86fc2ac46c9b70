package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.NewEntry;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A head of release 1.1.0 accepts entries that need cluster version 4. */
@Timeout(60)
class FormerReleaseTest {
  private final LoopbackServer server = new LoopbackServer();
  private ChainlogClient client;

  @BeforeEach
  void connectClient() {
    server.changeCluster(fake -> fake.grantedOptions = ProtocolOptions.RELEASE_1_1);
    client = ChainlogClient.connect(server.createOptions().build(), "truck");
  }

  @AfterEach
  void stopAll() {
    client.close();
    server.close();
  }

  @Test
  void sendsNoProducerTimestamp() throws Exception {
    NewEntry entry = NewEntry.of(LOG, new byte[] {'a'}).withRequestId(1);

    AppendResult result = client.append(entry.withProducerTimestampMs(5)).get();

    assertThat(result.status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(result.errorCode()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(server.getPayloads()).isEmpty();
    assertThat(client.append(entry).get().getOffsetOrThrow()).isZero();
  }

  @Test
  void deletesNoCheckpoint() throws Exception {
    server.changeCluster(fake -> fake.createTopic(CheckpointStore.DEFAULT_TOPIC, 2));
    var store = new CheckpointStore(client);
    store.saveOffset("reader", LOG, 0).get();

    assertThatThrownBy(() -> store.deleteReader("reader").get())
        .hasMessageContaining("finalize-upgrade");
    assertThat(store.listCheckpoints().get()).hasSize(1);
  }
}
