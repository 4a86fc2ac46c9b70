package io.chainlog.client.queue;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DiskQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private final LoopbackServer server = new LoopbackServer();
  private final List<AppendResult> results = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopServer() {
    server.close();
  }

  private DiskQueue openQueue() throws IOException {
    return DiskQueue.open(directory, 20 << 20, server.createOptions().build(), "t", results::add);
  }

  private void setOffline(boolean isOffline) {
    server.changeCluster(
        fake ->
            fake.script =
                request -> isOffline ? refuseRequest(request, ErrorCode.UNAVAILABLE) : null);
  }

  private List<Long> enqueueOffline(String... payloads) throws IOException {
    setOffline(true);
    var requestIds = new ArrayList<Long>();
    try (DiskQueue queue = openQueue()) {
      for (String payload : payloads) {
        requestIds.add(queue.enqueueEvent(LOG, payload.getBytes(UTF_8)));
      }
    }
    return requestIds;
  }

  private void sendAll(String... payloads) throws Exception {
    setOffline(false);
    try (DiskQueue queue = openQueue()) {
      for (String payload : payloads) {
        queue.enqueueEvent(LOG, payload.getBytes(UTF_8));
      }
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.getPendingBytes()).isZero();
    }
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".events")).sorted().toList();
    }
  }

  @Test
  void sendsEventsFromBeforeRestartsWithTheirOriginalIds() throws Exception {
    List<Long> requestIds = enqueueOffline("a", "b");
    requestIds.addAll(enqueueOffline("c"));
    sendAll();

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
    assertThat(results).extracting(AppendResult::requestId).isEqualTo(requestIds);
  }

  @Test
  void appendsOnceWhenPowerLossUndoesTheRecordOfDelivery() throws Exception {
    sendAll("a", "b");
    Files.write(directory.resolve("progress"), new byte[] {1, 2, 3});
    sendAll("c");

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
    assertThat(results).extracting(AppendResult::offset).containsExactly(0L, 1L, 0L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 30})
  void continuesAfterATornWrite(int lostByteCount) throws Exception {
    enqueueOffline("a", "torn");
    Path segment = listSegments().get(0);
    byte[] bytes = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(bytes, bytes.length - lostByteCount));
    sendAll("b");

    assertThat(server.getPayloads()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 12, 15, 25, 33})
  void skipsOnlyTheCorruptEventAndKeepsItsBytes(int byteIndex) throws Exception {
    List<Long> requestIds = enqueueOffline("a", "b", "c");
    Path segment = listSegments().get(0);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 3 + byteIndex] ^= 0x10;
    Files.write(segment, bytes);
    sendAll();

    assertThat(server.getPayloads()).containsExactly("a", "c");
    assertThat(directory.resolve("undeliverable/" + requestIds.get(1) + ".damaged")).exists();
  }

  @Test
  void keepsAnUndeliverableEventAndContinues() throws Exception {
    String oversized = "x".repeat(FakeCluster.MAX_PAYLOAD_BYTES + 1);
    sendAll("a", oversized, "b");

    assertThat(server.getPayloads()).containsExactly("a", "b");
    assertThat(results.get(1).errorCode()).isEqualTo(ErrorCode.PAYLOAD_TOO_LARGE);
    assertThat(directory.resolve("undeliverable/" + results.get(1).requestId() + ".payload"))
        .hasContent(oversized);
  }

  @Test
  void retriesInOrderAfterARefusalThatAnOperatorCanCorrect() throws Exception {
    enqueueOffline("a", "b", "c");
    var attemptCount = new AtomicInteger();
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append && attemptCount.incrementAndGet() <= 2
                        ? refuseRequest(request, ErrorCode.PERMISSION_DENIED)
                        : null);
    try (DiskQueue queue = openQueue()) {
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }

    assertThat(server.getPayloads()).containsExactly("a", "b", "c");
  }

  @Test
  void refusesEventsAtItsLimitAndFreesSentSegments() throws Exception {
    String[] payloads = Collections.nCopies(20, "x".repeat(1_000_000)).toArray(String[]::new);
    enqueueOffline(payloads);
    assertThatThrownBy(() -> enqueueOffline(payloads[0])).hasMessageContaining("maxBytes");

    sendAll();

    assertThat(server.getPayloads()).hasSize(20);
    assertThat(listSegments()).hasSize(1);
  }

  @Test
  void refusesADirectoryInUseOrOfAnotherClientId() throws Exception {
    try (DiskQueue queue = openQueue()) {
      assertThatThrownBy(this::openQueue).hasMessageContaining("in use");
      assertThat(queue.getPendingBytes()).isZero();
    }
    assertThatThrownBy(
            () -> DiskQueue.open(directory, 1, server.createOptions().build(), "u", results::add))
        .hasMessageContaining("clientId=t");
    sendAll("a");
  }
}
