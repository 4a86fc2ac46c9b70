package io.chainlog.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.node.TestLoops;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread acts as the client's loop. */
@Timeout(120)
class LocalReadConnectionTest {
  private static final Request READ = new Request.Read(1, 0, 0, 1, 1);
  private static final Response ENTRIES =
      new Response.Entries(1, List.of(RecordBatch.createMarker(1, 0)), 0);

  private final NodeLoop coreLoop = TestLoops.createLoop();
  private final ChainTable table = new ChainTable();
  private final MemoryPool transitPool = new MemoryPool(4);
  private final BlockingQueue<Runnable> clientTasks = new LinkedBlockingQueue<>();
  private final BlockingQueue<ClientConnection> readers = new LinkedBlockingQueue<>();
  private final List<Request> socketRequests = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();
  private final LocalReadConnection connection =
      new LocalReadConnection(
          new Backend(), transitPool, clientTasks::add, new Listener(), _ -> new Socket());

  @BeforeEach
  void startCoreLoop() {
    coreLoop.startLoop(() -> {});
  }

  @AfterEach
  void closeCoreLoop() {
    coreLoop.close();
  }

  @Test
  void passesOnlyReadsToTheCoreAndChargesTheirBatchesUntilTheDelivery() throws Exception {
    sendWelcome(table.getTopicGeneration());
    connection.sendRequest(new Request.Ping(2));
    connection.sendRequest(READ);
    ClientConnection reader = readers.take();
    reader.sendResponse(ENTRIES);
    assertThat(reader.isWritable()).isFalse();

    clientTasks.take().run();

    assertThat(responses).last().isSameAs(ENTRIES);
    assertThat(reader.isWritable()).isTrue();
    assertThat(socketRequests).containsExactly(new Request.Ping(2));
  }

  @Test
  void discardsAndReleasesAResponseAfterTheClose() throws Exception {
    sendWelcome(table.getTopicGeneration());
    connection.sendRequest(READ);
    readers.take().sendResponse(ENTRIES);
    connection.close();

    clientTasks.take().run();

    assertThat(responses).doesNotContain(ENTRIES);
    assertThat(transitPool.getUsedBytes()).isZero();
  }

  @Test
  void refusesAReadOfAnotherTopicGeneration() throws Exception {
    sendWelcome(table.getTopicGeneration() + 1);
    connection.sendRequest(READ);

    clientTasks.take().run();

    assertThat(responses.getLast())
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(readers).isEmpty();
  }

  private void sendWelcome(long topicGeneration) {
    connection.handleResponse(
        new Response.Welcome(0, 1, "node", 1, topicGeneration, ProtocolOptions.ALL, 1, ""));
  }

  private final class Socket implements Connection {
    @Override
    public void sendRequest(Request request) {
      socketRequests.add(request);
    }

    @Override
    public void close() {}
  }

  private final class Listener implements ConnectionListener {
    @Override
    public void handleResponse(Response response) {
      responses.add(response);
    }

    @Override
    public void handlePartialResponse(int correlationId) {}

    @Override
    public void handleClose(ChainlogException cause) {}
  }

  private final class Backend implements ClientBackend {
    @Override
    public NodeLoop getCoreLoop() {
      return coreLoop;
    }

    @Override
    public ChainTable getTable() {
      return table;
    }

    @Override
    public void handleRequest(ClientConnection client, Request request) {
      readers.add(client);
    }

    @Override
    public void handleClientOpen(long connectionId, ClientConnection client) {}

    @Override
    public void handleAppend(ClientConnection client, AppendView append) {}

    @Override
    public void handleAdmin(
        ClientConnection client, ClientSession session, Request.Admin request) {}

    @Override
    public void handleClientClose(ClientConnection client) {}
  }
}
