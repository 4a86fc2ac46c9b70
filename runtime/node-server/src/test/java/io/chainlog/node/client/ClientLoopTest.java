package io.chainlog.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.node.TestLoops;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.metrics.EventCounts;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.Credential;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread acts as the core, and reads the other end of one connection. */
@Timeout(120)
class ClientLoopTest {
  private static final int SOCKET_BUFFER_BYTES = 4096;
  private static final int READ_TIMEOUT_MS = 60_000;

  private static final ClientSession SESSION =
      new ClientSession(
          "", Credential.UNRESTRICTED, 0, 0, ProtocolOptions.ALL, 1 << 20, /* isInternal= */ false);

  private static final long NODE_LIMIT_BYTES = 1 << 30;

  private final MemoryPool unsentPool = new MemoryPool(NODE_LIMIT_BYTES);
  private final NodeLoop nodeLoop = TestLoops.createLoop();
  private final MemoryPool transitPool = new MemoryPool(1);
  private final ClientLoop loop =
      new ClientLoop(
          new ClientPort(
              "node",
              "",
              CertificateRole.MEMBER,
              null,
              0,
              0,
              null,
              null,
              null,
              null,
              null,
              null,
              new EventCounts<>(ErrorCode.class)),
          nodeLoop,
          new RequestDispatcher(
              (ClientBackend)
                  Proxy.newProxyInstance(
                      getClass().getClassLoader(),
                      new Class<?>[] {ClientBackend.class},
                      (_, _, _) -> TestLoops.createLoop()),
              false,
              null),
          transitPool,
          new InputBudget(1),
          new ResponseBudget(unsentPool, /* loopCount= */ 1024),
          new RoundPacer(0, 1, /* hasSyncs= */ true, 0),
          new RoundBarrier(),
          new ClientLoopMetrics());
  private final SocketChannel channel = EventLoops.createSocketChannel();
  private final ClientChannel client = new ClientChannel(channel, loop, SESSION);
  private Socket socket;

  @BeforeEach
  void connectSocket() throws IOException {
    loop.startLoop();
    try (var listener = new ServerSocket()) {
      listener.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      channel
          .config()
          .setSendBufferSize(SOCKET_BUFFER_BYTES)
          .setWriteBufferWaterMark(new WriteBufferWaterMark(1, 1));
      nodeLoop.getEventLoop().register(channel).syncUninterruptibly();
      channel.connect(listener.getLocalSocketAddress()).syncUninterruptibly();
      socket = listener.accept();
      socket.setSoTimeout(READ_TIMEOUT_MS);
    }
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.close();
    nodeLoop.close();
  }

  @Test
  void closesClientAboveTheShareOfItsLoopWhileOtherLoopsUseTheNodeLimit() throws Exception {
    unsentPool.addBytes(NODE_LIMIT_BYTES);
    for (int id = 0; id < 100_000; id++) {
      submitAcknowledgement(id);
    }
    assertThat(channel.closeFuture().await(READ_TIMEOUT_MS)).isTrue();
  }

  @Test
  void sendsAllPendingResponsesInIterationThatExceedsTaskTimeout() throws IOException {
    var slowTaskEnd = new CompletableFuture<Boolean>();
    var blockedTaskEnd = new CompletableFuture<Boolean>();
    nodeLoop.execute(() -> slowTaskEnd.thenCompose(_ -> createDelay()).join());
    nodeLoop.execute(blockedTaskEnd::join);
    try {
      for (int id = 0; id < 3; id++) {
        submitAcknowledgement(id);
      }
      slowTaskEnd.complete(true);

      assertAcknowledgements(0, 3);
    } finally {
      blockedTaskEnd.complete(true);
    }
  }

  @Test
  void keepsOrderOfAcknowledgementsAndOtherResponses() throws IOException {
    client.sendAcknowledgement(0, 0, 0);
    client.sendResponse(new Response.Pong(9));
    submitAcknowledgement(1);

    assertAcknowledgements(0, 1);
    assertThat(receiveResponse()).isEqualTo(new Response.Pong(9));
    assertAcknowledgements(1, 2);
  }

  @Test
  void isUnwritableWhileOtherConnectionsUseTheTransitBudget() throws IOException {
    var otherClient = new ClientChannel(channel, loop, SESSION);
    client.sendResponse(new Response.Entries(1, List.of(RecordBatch.createMarker(1, 0)), 0));
    assertThat(otherClient.isWritable()).isFalse();

    loop.submitCoreResponses();
    assertThat(socket.getInputStream().read()).isNotNegative();

    assertThat(transitPool.hasCapacity()).isTrue();
  }

  @Test
  void queuesSingleAcknowledgementsWhileSocketIsFull() throws IOException {
    int sentCount = 0;
    for (int queuedCount = 0; queuedCount < 10; queuedCount += channel.isWritable() ? 0 : 1) {
      int id = sentCount++;
      runOnLoop(
          () -> {
            client.encodeAcknowledgement(id, id, id);
            client.flushOutput();
          });
    }
    assertAcknowledgements(0, sentCount);

    submitAcknowledgement(sentCount);
    assertAcknowledgements(sentCount, sentCount + 1);
  }

  @Test
  void sendsAcknowledgementAfterQueuedBytesWhenSocketHasCapacity() throws IOException {
    ByteBuf queuedFrame = Unpooled.buffer();
    ResponseCodec.encodeAcknowledgement(0, 0, 0, queuedFrame);
    runOnLoop(
        () -> {
          var _ = channel.write(queuedFrame);
          client.encodeAcknowledgement(1, 1, 1);
        });

    assertAcknowledgements(0, 2);
  }

  @Test
  void discardsAcknowledgementOfClosedConnection() throws IOException {
    runOnLoop(
        () -> {
          client.encodeAcknowledgement(0, 0, 0);
          var _ = channel.close();
          client.flushOutput();
        });

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void sendsAcknowledgementBeforeEarlierEntriesAndTheirRefusalAfterThem() throws IOException {
    client.sendResponse(new Response.Entries(1, List.of(), 0));
    client.sendResponse(new Response.Refused(1, ErrorCode.NOT_SERVING, "", null));
    submitAcknowledgement(2);

    assertAcknowledgements(2, 3);
    assertThat(receiveResponse()).isInstanceOf(Response.Entries.class);
    assertThat(receiveResponse()).isInstanceOf(Response.Refused.class);
  }

  /** Lasts longer than the loop's timeout for the tasks of one iteration. */
  private static CompletableFuture<Boolean> createDelay() {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, 10, TimeUnit.MILLISECONDS);
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, nodeLoop).join();
  }

  private void submitAcknowledgement(int id) {
    client.sendAcknowledgement(id, id, id);
    loop.submitCoreResponses();
  }

  private void assertAcknowledgements(int fromId, int toId) throws IOException {
    for (int id = fromId; id < toId; id++) {
      assertThat(receiveResponse()).isEqualTo(new Response.Acknowledged(id, id, id));
    }
  }

  private Response receiveResponse() throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    ByteBuf frame = Unpooled.wrappedBuffer(new byte[4], input.readNBytes(input.readInt()));
    return ResponseCodec.decodeResponse(frame, frame.readableBytes());
  }
}
