package io.chainlog.node.client;

import io.chainlog.node.NodeLoop;
import io.chainlog.node.NodeRuntime;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.transport.InputBudget;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One event loop of client sockets, and its exchange with the core: one chunk of requests for each
 * iteration of this loop, and one chunk of responses for each iteration of the core.
 */
final class ClientLoop {
  /** With all chunks at the core, the loop blocks, which pushes back through TCP. */
  private static final int CHUNK_COUNT = 16;

  /** A large frame counts as several chunks, but two fit, so decoding overlaps the core's work. */
  private static final int MAX_PERMITS_PER_CHUNK = CHUNK_COUNT / 2;

  private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeLoop coreLoop;
  private final NodeLoop loop;
  private final RequestDispatcher dispatcher;
  private final TransitBudget transitBudget;
  private final Semaphore chunkPermits = new Semaphore(CHUNK_COUNT);
  private final Deque<RequestChunk> freeChunks = new ConcurrentLinkedDeque<>();
  private final Queue<RequestChunk> submittedChunks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger submittedCount = new AtomicInteger();
  private final BlockingQueue<ResponseChunk> pendingResponses = new LinkedBlockingQueue<>();
  private final List<ResponseChunk> drainedResponses = new ArrayList<>();
  private final Runnable responseEncoder = this::encodeResponses;
  private final SessionChecker sessionChecker;
  private final List<ClientChannel> dirtyChannels = new ArrayList<>();
  private final ResponseBudget responseBudget = new ResponseBudget();
  private final InputBudget inputBudget;
  private final ReadQuantum readQuantum = new ReadQuantum();
  private final ReaderOutput readerOutput = new ReaderOutput();
  private @Nullable RequestChunk requests;
  private int chunkCountSinceFlush;

  /** The time of this iteration's first request, if {@code hasRequests}. */
  private long firstRequestNanos;

  private boolean hasRequests;

  // Confined to the core loop.
  private final AppendView appendView = new AppendView();
  private @Nullable ResponseChunk coreResponses;

  ClientLoop(
      NodeRuntime runtime,
      NodeLoop loop,
      RequestDispatcher dispatcher,
      TransitBudget transitBudget,
      InputBudget inputBudget) {

    this.coreLoop = runtime.coreLoop();
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.transitBudget = transitBudget;
    this.inputBudget = inputBudget;
    this.sessionChecker = new SessionChecker(runtime, loop);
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
    }
  }

  EventLoop getEventLoop() {
    return loop.getEventLoop();
  }

  /** Takes over a connection that has completed its handshake and is registered with this loop. */
  ClientChannel addClient(Channel channel, ClientSession session, Response.Welcome welcome) {
    var client = new ClientChannel(channel, this, session);
    sessionChecker.addClient(client);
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
    if (requests != null && !requests.hasCapacity(frameBytes)) {
      submitRequests();
      // One iteration reads all that the sockets hold, which can be a million requests.
      if (++chunkCountSinceFlush >= CHUNK_COUNT) {
        flushIteration();
      }
    }
    if (requests == null) {
      firstRequestNanos = hasRequests ? firstRequestNanos : System.nanoTime();
      hasRequests = true;
      requests = takeFreeChunk(frameBytes);
    }
    loop.recordEntries(1, frameBytes);
    return requests;
  }

  void addDirtyChannel(ClientChannel client) {
    dirtyChannels.add(client);
  }

  ResponseBudget getResponseBudget() {
    return responseBudget;
  }

  TransitBudget getTransitBudget() {
    return transitBudget;
  }

  ReaderOutput getReaderOutput() {
    return readerOutput;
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
    pendingResponses.drainTo(drainedResponses);
    drainedResponses.forEach(ResponseChunk::encodeResponses);
    drainedResponses.clear();
  }

  private void finishIteration() {
    flushIteration();
    readQuantum.finishIteration();
    if (readerOutput.sendResponses(hasRequests ? System.nanoTime() - firstRequestNanos : 0)) {
      // A pending task keeps the next iteration from waiting for a socket.
      loop.execute(responseEncoder);
    }
    hasRequests = false;
  }

  private void flushIteration() {
    chunkCountSinceFlush = 0;
    submitRequests();
    encodeResponses();
    flushChannels();
  }

  private void submitRequests() {
    RequestChunk chunk = requests;
    if (chunk != null) {
      requests = null;
      submittedChunks.add(chunk);
      if (submittedCount.getAndIncrement() == 0) {
        coreLoop.execute(this::dispatchNextChunk);
      }
    }
  }

  /** The core's queue holds one chunk at a time, so a backlog delays no timer and no sync. */
  private void dispatchNextChunk() {
    RequestChunk chunk = submittedChunks.remove();
    int byteCount = chunk.getUsedBytes();
    coreLoop.recordEntries(chunk.dispatchEvents(dispatcher, appendView), byteCount);
    // The most recently used chunk is the one most likely to be in a CPU cache.
    freeChunks.addFirst(chunk);
    chunkPermits.release(countPermits(byteCount));
    if (submittedCount.decrementAndGet() > 0) {
      coreLoop.execute(this::dispatchNextChunk);
    }
  }

  private void flushChannels() {
    for (int index = 0; index < dirtyChannels.size(); index++) {
      dirtyChannels.get(index).flushOutput();
    }
    dirtyChannels.clear();
  }

  private RequestChunk takeFreeChunk(int frameBytes) {
    try {
      // A stopped core dispatches nothing, so the chunk needs no permit.
      boolean acquired = false;
      while (!acquired && !coreLoop.isStopped()) {
        acquired = chunkPermits.tryAcquire(countPermits(frameBytes), 100, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Objects.requireNonNullElseGet(freeChunks.pollFirst(), RequestChunk::new);
  }

  /** A frame that exceeds the capacity of a chunk is the only event in its chunk. */
  private static int countPermits(int byteCount) {
    return Math.clamp(
        Math.ceilDiv(byteCount, RequestChunk.CAPACITY_BYTES), 1, MAX_PERMITS_PER_CHUNK);
  }

  private void closeStalledConnections() {
    inputBudget.closeStalledConnections(System.nanoTime());
    loop.schedule(STALL_CHECK_INTERVAL_NANOS, this::closeStalledConnections);
  }
}
