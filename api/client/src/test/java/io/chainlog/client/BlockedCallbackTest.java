package io.chainlog.client;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Application code waits on the event loop in ways that the client's futures cannot refuse. */
@Timeout(60)
class BlockedCallbackTest {
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private final LoopbackServer server = new LoopbackServer();
  private final ChainlogClient client =
      ChainlogClient.connect(
          server.createOptions().setAppendTimeout(TIMEOUT).setRequestTimeout(TIMEOUT).build(),
          "truck");

  @AfterEach
  void closeResources() {
    client.closeImmediately();
    server.close();
  }

  @Test
  void failsQueryThatItsOwnLoopJoins() {
    var task =
        client
            .getEventLoop()
            .submit(() -> CompletableFuture.allOf(client.getLatestOffset(LOG)).join());

    assertThatThrownBy(task::get).rootCause().hasMessageContaining("has blocked thread=");
    appendUntilAcknowledged(1);
  }

  @Test
  void endsAppendsOnceAndKeepsTheirOrder() throws Exception {
    var results = new LinkedBlockingQueue<AppendResult>();
    var task =
        client
            .getEventLoop()
            .submit(
                () -> {
                  client.append(LOG, 1, "1".getBytes(UTF_8), results::add);
                  client.append(LOG, 2, "2".getBytes(UTF_8), results::add);
                  return List.of(results.take(), results.take());
                });

    assertThat(task.get())
        .allMatch(result -> result.status() == AppendResult.Status.UNKNOWN)
        .map(AppendResult::requestId)
        .containsExactly(1L, 2L);
    appendUntilAcknowledged(1);
    appendUntilAcknowledged(2);
    assertThat(server.getPayloads()).containsExactly("1", "2");
    assertThat(results).isEmpty();
  }

  @Test
  void failsQueryWhileItsLoopIsBlockedInASystemCall() throws Exception {
    Pipe pipe = Pipe.open();
    try (var source = pipe.source();
        var sink = pipe.sink()) {
      var task = client.getEventLoop().submit(() -> source.read(ByteBuffer.allocate(1)));
      assertThatThrownBy(client.getLatestOffset(LOG)::get)
          .hasMessageContaining("has blocked thread=");
      sink.write(ByteBuffer.allocate(1));
      assertThat(task.get()).isEqualTo(1);
    }
  }

  @Test
  void failsLookupsOfOtherLoopsWhileTheFirstLoopIsBlocked() {
    try (var runtime =
        ClientRuntime.start(
            server.createOptions().setThreadCount(2).setRequestTimeout(TIMEOUT).build())) {
      ChainlogClient other = runtime.createClient("other", 1);
      var release = new CompletableFuture<Void>();
      runtime.getEventLoop(0).execute(release::join);
      try {
        var adminRequest = other.sendAdminRequest("{}");
        assertThatThrownBy(other.getLatestOffset(LOG)::get).hasMessageContaining("timed out");
        assertThatThrownBy(adminRequest::get).hasMessageContaining("timed out");
      } finally {
        release.complete(null);
      }
    }
  }

  @Test
  void reportsAnAssignedAutomaticIdAndWithdrawsAnAppendWithoutOne() throws Exception {
    var release = new CompletableFuture<Void>();
    var options = server.createOptions().setAppendTimeout(Duration.ofSeconds(5)).build();
    try (var writer = ChainlogClient.connect(options, "writer")) {
      var receivedId = new CompletableFuture<Long>();
      server.changeCluster(
          fake -> {
            fake.stallChain();
            fake.script =
                request -> {
                  if (request instanceof Request.Append append) {
                    receivedId.complete(EntryFormat.getRequestId(append.entry(), 0));
                  }
                  return null;
                };
          });
      var sent = writer.append(LOG, "sent".getBytes(UTF_8));
      long expectedId = receivedId.get();
      writer.getEventLoop().execute(release::join);
      try {
        var unsent = writer.append(LOG, "unsent".getBytes(UTF_8));
        assertThat(sent.get().status()).isEqualTo(AppendResult.Status.UNKNOWN);
        assertThat(sent.get().requestId()).isEqualTo(expectedId);
        assertThat(unsent.get().status()).isEqualTo(AppendResult.Status.REFUSED);
      } finally {
        server.changeCluster(fake -> fake.startEpoch(fake.getMembers(), true));
        release.complete(null);
      }
      while (!writer.appendAndWait(LOG, 1, "last".getBytes(UTF_8)).isAcknowledged()) {
        Thread.sleep(10);
      }
    }
    assertThat(server.getPayloads()).containsExactly("sent", "last");
  }

  @Test
  void letsNoAppendPassTheRefusedRepeatOfAWithdrawnAppend() throws Exception {
    var release = new CompletableFuture<Void>();
    var repeatCallbackStart = new CompletableFuture<Void>();
    var repeat = new CompletableFuture<AppendResult>();
    var lock = new Object();
    CompletableFuture<AppendResult> successor;
    var options = server.createOptions().setAppendTimeout(Duration.ofSeconds(5)).build();
    try (var writer = ChainlogClient.connect(options, "writer")) {
      writer.getLatestOffset(LOG).get();
      writer.getEventLoop().execute(release::join);
      synchronized (lock) {
        // The watchdog runs this callback, and so cannot detach the repeat before the release.
        writer.append(
            LOG,
            "withdrawn".getBytes(UTF_8),
            withdrawn -> {
              writer.append(
                  LOG,
                  "repeat".getBytes(UTF_8),
                  result -> {
                    repeatCallbackStart.complete(null);
                    synchronized (lock) {
                      repeat.complete(result);
                    }
                  });
              release.complete(null);
            });
        repeatCallbackStart.get();
        successor = writer.append(LOG, "successor".getBytes(UTF_8));
      }
      assertThat(repeat.get().status()).isEqualTo(AppendResult.Status.REFUSED);
      assertThat(successor.get().status()).isEqualTo(AppendResult.Status.REFUSED);
      assertThat(writer.append(LOG, "last".getBytes(UTF_8)).get().offset()).isZero();
    }
  }

  @Test
  void waitsForTheLastCallbackWhenAClientOfASharedRuntimeCloses() throws Exception {
    try (var runtime = ClientRuntime.start(server.createOptions().build())) {
      ChainlogClient writer = runtime.createClient("writer");
      var started = new CompletableFuture<Void>();
      var release = new CompletableFuture<Void>();
      writer.append(
          LOG,
          new byte[1],
          result -> {
            started.complete(null);
            release.join();
          });
      started.get();
      var closing = CompletableFuture.runAsync(writer::close);
      try {
        assertThat(closing).failsWithin(TIMEOUT).withThrowableOfType(TimeoutException.class);
      } finally {
        release.complete(null);
      }
      closing.get();
    }
  }

  private void appendUntilAcknowledged(long requestId) {
    byte[] payload = Long.toString(requestId).getBytes(UTF_8);
    while (!client.append(LOG, requestId, payload).join().isAcknowledged()) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }
}
