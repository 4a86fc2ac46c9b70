package io.chainlog.node.client;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.transport.InputBudget;
import io.chainlog.transport.metrics.EventCounts;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of client sockets, and its exchange with the core: one chunk of requests for each
 * iteration of this loop, and one chunk of responses for each iteration of the core.
 */
final class ClientLoop {
  /** How long a round's requests wait for those of another loop. */
  private static final long BARRIER_TIMEOUT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each loop's dropped streams take this fraction, out of the heap's part for connections. */
  private static final int DROP_BUDGET_HEAP_DIVISOR = 128;

  private final NodeLoop coreLoop;
  private final NodeLoop loop;
  private final RequestDispatcher dispatcher;

  /** Batches that the core has sent and no client loop has encoded yet. They are on the heap. */
  private final MemoryPool transitPool;

  private final RequestHandoff requests;
  private final RoundPacer pacer;
  private final ClientLoopMetrics metrics;
  private final RoundBarrier.Participant barrier;
  private final Queue<ResponseChunk> pendingResponses = new ConcurrentLinkedQueue<>();

  private final Runnable responseEncoder = this::encodeResponses;
  private final SessionChecker sessionChecker;
  private final EventCounts<ErrorCode> refusals;
  private final List<ClientChannel> dirtyChannels = new ArrayList<>();
  private final ResponseBudget responseBudget;
  private final InputBudget inputBudget;
  private final ReadQuantum readQuantum = new ReadQuantum();
  private final ReaderOutput readerOutput = new ReaderOutput();
  private final DirectSender directSender = new DirectSender();
  private int chunkCountSinceFlush;

  /** When the present iteration began, or read its first request after an unbounded wait. */
  private long pollNanos;

  private boolean hasPollTime;

  /** Responses end only the pause of a round, and not the shorter one of a loaded loop. */
  private volatile boolean isInRound;

  // Confined to the core loop.
  private final DroppedAppends.Budget dropBudget =
      new DroppedAppends.Budget(
          MemoryBudget.getProcessBudget().maxHeapBytes() / DROP_BUDGET_HEAP_DIVISOR);
  private @Nullable ResponseChunk coreResponses;

  ClientLoop(
      ClientPort port,
      NodeLoop loop,
      RequestDispatcher dispatcher,
      MemoryPool transitPool,
      InputBudget inputBudget,
      ResponseBudget responseBudget,
      RoundPacer pacer,
      RoundBarrier barrier,
      ClientLoopMetrics metrics) {
    this.metrics = metrics;
    this.coreLoop = dispatcher.getBackend().getCoreLoop();
    this.refusals = port.refusals();
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.transitPool = transitPool;
    this.inputBudget = inputBudget;
    this.responseBudget = responseBudget;
    this.pacer = pacer;
    this.requests =
        new RequestHandoff(
            coreLoop, dispatcher, metrics, /* runsOnCoreLoop= */ coreLoop.equals(loop));
    this.barrier = barrier.addParticipant(requests::notifyCore);
    this.sessionChecker = new SessionChecker(port, loop);
  }

  void startLoop() {
    sessionChecker.startChecks();
    loop.execute(this::closeStalledConnections);
    loop.startLoop(this::finishIteration);
  }

  /** Returns the chunk that collects responses. Runs on the core loop. */
  ResponseChunk getCoreResponses() {
    if (coreResponses == null) {
      coreResponses = new ResponseChunk();
    }
    return coreResponses;
  }

  /** Hands the collected responses to this loop. Runs on the core loop. */
  void submitCoreResponses() {
    ResponseChunk responses = coreResponses;
    if (responses != null) {
      coreResponses = null;
      pendingResponses.add(responses);
      loop.execute(responseEncoder);
      if (isInRound) {
        loop.unparkThread();
      }
    }
  }

  DroppedAppends.Budget getDropBudget() {
    return dropBudget;
  }

  EventLoop getEventLoop() {
    return loop.getEventLoop();
  }

  /** Takes over a connection that has completed its handshake and is registered with this loop. */
  ClientChannel addClient(Channel channel, ClientSession session, Response.Welcome welcome) {
    var client = new ClientChannel(channel, this, session);
    sessionChecker.addClient(client);
    dispatcher.dispatchOpen(welcome.connectionId(), client);
    client.sendLocalResponse(welcome);
    channel
        .pipeline()
        .replace(ClientHandshake.class, "requests", new RequestDecoder(this, client, inputBudget));
    return client;
  }

  void removeClient(ClientChannel client) {
    sessionChecker.removeClient(client);
    responseBudget.removeClient(client);
    if (!coreLoop.isStopped()) {
      reserveChunk(0).addEvent(() -> dispatcher.dispatchClose(client), 0);
    }
  }

  void submitRequest(ClientChannel client, Request request, int frameBytes) {
    reserveChunk(frameBytes)
        .addEvent(() -> dispatcher.dispatchRequest(client, request), frameBytes);
  }

  /** Refuses an append through the core, so that the appends behind it are refused too (P7). */
  void submitRefusal(ClientChannel client, int logId, String clientId, Response.Refused refusal) {
    reserveChunk(0)
        .addEvent(() -> AppendRefusals.refuseInvalidAppend(client, logId, clientId, refusal), 0);
  }

  /** Returns a chunk that is empty or has room, which goes to the core after this iteration. */
  RequestChunk reserveChunk(int frameBytes) {
    startPoll();
    if (!requests.hasCapacity(frameBytes)) {
      requests.submitChunk();
      requests.notifyCore();
      // With thousands of backlogged connections, one iteration reads tens of megabytes.
      if (++chunkCountSinceFlush >= RequestHandoff.CHUNK_COUNT) {
        flushResponses();
      }
    }
    loop.recordEntries(1, frameBytes);
    return requests.openChunk(frameBytes);
  }

  void recordRefusal(ErrorCode code) {
    refusals.recordEvent(code);
  }

  ClientLoopMetrics getMetrics() {
    return metrics;
  }

  RoundPacer getPacer() {
    return pacer;
  }

  void addDirtyChannel(ClientChannel client) {
    dirtyChannels.add(client);
  }

  ResponseBudget getResponseBudget() {
    return responseBudget;
  }

  MemoryPool getTransitPool() {
    return transitPool;
  }

  ReaderOutput getReaderOutput() {
    return readerOutput;
  }

  DirectSender getDirectSender() {
    return directSender;
  }

  ReadQuantum getReadQuantum() {
    return readQuantum;
  }

  /**
   * Encodes all that the core has sent so far. A loop limits the time of its tasks and not that of
   * its reads, so with one task for each chunk the backlog of an overloaded loop would have no
   * bound.
   */
  private void encodeResponses() {
    for (ResponseChunk chunk; (chunk = pendingResponses.poll()) != null; ) {
      chunk.encodeResponses(metrics);
    }
  }

  private void finishIteration() {
    startPoll();
    hasPollTime = false;
    requests.submitChunk();
    long nextPollNanos = pacer.computeNextPollNanos(pollNanos);
    if (readQuantum.finishIteration() || nextPollNanos - System.nanoTime() <= 0) {
      barrier.leaveRounds();
      flushResponses();
      if (readerOutput.sendResponses(System.nanoTime() - pollNanos)) {
        skipNextWait();
      }
      return;
    }
    if (!barrier.finishPoll(pollNanos, nextPollNanos)) {
      long nowNanos = System.nanoTime();
      sendResponsesUntil(nowNanos + Math.min(nextPollNanos - nowNanos, BARRIER_TIMEOUT_NANOS));
      requests.notifyCore();
    }
    sendResponsesUntil(nextPollNanos);
    skipNextWait();
  }

  private void startPoll() {
    if (!hasPollTime) {
      hasPollTime = true;
      pollNanos = System.nanoTime();
    }
  }

  /** A pending task keeps the next iteration from waiting for a socket. */
  private void skipNextWait() {
    loop.execute(responseEncoder);
  }

  /** Responses are not paced: the core's handoff unparks this thread. */
  private void sendResponsesUntil(long deadlineNanos) {
    isInRound = true;
    do {
      flushResponses();
      if (!readerOutput.sendResponses(0)) {
        LockSupport.parkNanos(deadlineNanos - System.nanoTime());
      }
    } while (deadlineNanos - System.nanoTime() > 0);
    isInRound = false;
  }

  private void flushResponses() {
    chunkCountSinceFlush = 0;
    if (coreLoop.equals(loop)) {
      dispatcher.getBackend().flushOutput();
      if (coreResponses != null) {
        pendingResponses.add(coreResponses);
        coreResponses = null;
      }
    }
    encodeResponses();
    flushChannels();
    if (coreLoop.equals(loop)) {
      dispatcher.getBackend().handleResponsesWritten();
    }
  }

  private void flushChannels() {
    for (int index = 0; index < dirtyChannels.size(); index++) {
      dirtyChannels.get(index).flushOutput();
    }
    dirtyChannels.clear();
  }

  private void closeStalledConnections() {
    responseBudget.enforceBudget();
    inputBudget.closeStalledConnections(System.nanoTime());
    loop.schedule(STALL_CHECK_INTERVAL_NANOS, this::closeStalledConnections);
  }
}
