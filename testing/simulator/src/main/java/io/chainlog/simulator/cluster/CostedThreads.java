package io.chainlog.simulator.cluster;

import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.Request;
import io.chainlog.replication.metrics.UtilizationMeter;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Processor;
import io.chainlog.simulator.runtime.SimulatedProcess;
import io.chainlog.simulator.runtime.StolenTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * A real node's core, client, handshake and echo threads, which pay the {@link CostModel} on shared
 * cores. As on a real node, peer messages and timers pass the queue of client requests.
 */
final class CostedThreads implements NodeThreads {
  /** The requests that the core takes before it turns to its sockets and timers again. */
  private static final int CHUNK_REQUEST_COUNT = 256;

  /** Far above the cost of a real chunk, which scaled costs would otherwise multiply. */
  private static final long MAX_CHUNK_NANOS = 20_000_000;

  /** The least time between two flushes of a busy core thread. */
  private static final long FLUSH_INTERVAL_NANOS = 400_000;

  private static final long COMPETING_TASK_NANOS = 1_000_000;

  private static final long MAX_LIVE_LAG_ENTRY_COUNT = 100;

  private record Input(long costNanos, Runnable handler) {}

  private final EventLoop loop;
  private final SimulatedProcess runtime;
  private final CostModel costs;
  private final Runnable flushOutput;
  private final IntToLongFunction getCommitOffset;
  private final Processor processor;
  private final Processor.SimulatedThread coreThread;
  private final Processor.SimulatedThread clientLoop;
  private final Processor.SimulatedThread handshakeThread;
  private final Processor.SimulatedThread echoThread;
  private final ArrayDeque<Input> decodedRequests = new ArrayDeque<>();
  private final Set<Object> writtenPeerSockets = new HashSet<>();
  private final UtilizationMeter meter;
  private NodeUtilization utilization = NodeUtilization.UNKNOWN;
  private boolean isChunkQueued;
  private boolean isFlushQueued;
  private boolean isFlushDue;
  private long nextFlushNanos;

  /** {@code getCommitOffset} takes a log id. */
  CostedThreads(
      EventLoop loop,
      SimulatedProcess runtime,
      CostModel costs,
      IntToLongFunction getCommitOffset,
      Runnable flushOutput) {
    this.getCommitOffset = getCommitOffset;
    this.loop = loop;
    this.runtime = runtime;
    this.costs = costs;
    this.flushOutput = flushOutput;
    processor = new Processor(loop, costs.coreCount());
    coreThread = processor.createThread();
    clientLoop = processor.createThread();
    handshakeThread = processor.createThread();
    echoThread = processor.createThread();
    runtime.setFlushHandler(this::handleStepEnd);
    meter = new UtilizationMeter(costs.coreCount());
    sampleUtilization();
  }

  @Override
  public ClientSocket acceptConnection() {
    return new BufferedSocket();
  }

  @Override
  public void submitTask(Runnable task) {
    runOnCore(costs.taskNanos(), task);
  }

  @Override
  public void receivePeerMessage(PeerMessage message, Runnable handler) {
    long costNanos = costs.taskNanos();
    if (message instanceof PeerMessage.Replicate replicate && !replicate.batch().isGap()) {
      long lagEntryCount =
          getCommitOffset.applyAsLong(replicate.logId()) - replicate.batch().getEndOffset();
      costNanos +=
          replicate.batch().getEntryCount()
              * (lagEntryCount > MAX_LIVE_LAG_ENTRY_COUNT
                  ? costs.catchUpEntryNanos()
                  : costs.entryNanos());
    }
    runOnCore(costNanos, handler);
  }

  @Override
  public void submitThroughClientThreads(Runnable task) {
    Runnable handOff =
        () -> {
          decodedRequests.add(new Input(costs.taskNanos(), task));
          dispatchNextChunk();
        };
    handshakeThread.submitTask(0, () -> clientLoop.submitTask(0, handOff));
  }

  @Override
  public void submitEcho(Runnable task) {
    echoThread.submitTask(costs.readNanos() + costs.writeNanos(), () -> runtime.deliverInput(task));
  }

  @Override
  public void recordPeerWrite(Object peerSocket) {
    // Both ends of a link exchange about as many writes, so the writer also pays for one read.
    if (writtenPeerSockets.add(peerSocket)) {
      coreThread.submitTask(costs.writeNanos() + costs.readNanos(), () -> {});
    }
  }

  @Override
  public long getBusyNanos() {
    return coreThread.getBusyNanos() + clientLoop.getBusyNanos() + handshakeThread.getBusyNanos();
  }

  @Override
  public NodeUtilization getUtilization() {
    return utilization;
  }

  @Override
  public void startCompetingThread() {
    runCompetingTask(processor.createThread());
  }

  @Override
  public void setStolenTime(StolenTime stolenTime) {
    processor.setStolenTime(stolenTime);
  }

  @Override
  public long getMonotonicNanos() {
    return runtime.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return runtime.getWallClockMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    runtime.schedule(delayNanos, () -> submitTask(task));
  }

  private void runCompetingTask(Processor.SimulatedThread thread) {
    if (runtime.isAlive()) {
      thread.submitTask(COMPETING_TASK_NANOS, () -> runCompetingTask(thread));
    }
  }

  private void sampleUtilization() {
    long nowNanos = loop.getNowNanos();
    utilization =
        meter.recordSample(
            new UtilizationMeter.Sample(
                nowNanos,
                getBusyNanos(),
                costs.coreCount() * nowNanos - processor.getBusyNanos() - processor.getStealNanos(),
                processor.getStealNanos(),
                coreThread.getBusyNanos()));
    if (runtime.isAlive()) {
      loop.schedule(UtilizationMeter.SAMPLE_INTERVAL_NANOS, this::sampleUtilization);
    }
  }

  private void runOnCore(long costNanos, Runnable task) {
    coreThread.submitTask(costNanos, () -> runtime.deliverInput(task));
  }

  /** A flush queues behind the inputs that are ready, so one flush serves them all. */
  private void handleStepEnd() {
    if (isFlushDue) {
      isFlushDue = false;
      isFlushQueued = false;
      nextFlushNanos = loop.getNowNanos() + FLUSH_INTERVAL_NANOS;
      writtenPeerSockets.clear();
      flushOutput.run();
    } else if (!isFlushQueued) {
      isFlushQueued = true;
      loop.schedule(
          nextFlushNanos - loop.getNowNanos(), () -> runOnCore(0, () -> isFlushDue = true));
    }
  }

  private void dispatchNextChunk() {
    if (isChunkQueued || decodedRequests.isEmpty()) {
      return;
    }
    isChunkQueued = true;
    long chunkNanos = 0;
    for (int count = 0;
        count < CHUNK_REQUEST_COUNT && chunkNanos < MAX_CHUNK_NANOS && !decodedRequests.isEmpty();
        count++) {
      Input input = decodedRequests.remove();
      chunkNanos += input.costNanos();
      runOnCore(input.costNanos(), input.handler());
    }
    coreThread.submitTask(
        0,
        () -> {
          isChunkQueued = false;
          dispatchNextChunk();
        });
  }

  /** Holds what has arrived since the last read, and what awaits the next write. */
  private final class BufferedSocket implements ClientSocket {
    private final List<Input> unreadRequests = new ArrayList<>(0);
    private final List<Runnable> unwrittenResponses = new ArrayList<>(0);

    @Override
    public void receiveRequest(Request request, Runnable handler) {
      long entryCount =
          switch (request) {
            case Request.Append _ -> 1;
            case Request.AppendGroup group ->
                EntryGroups.streamEntryIndexes(group.entries()).count();
            default -> 0;
          };
      addInput(
          new Input(
              costs.taskNanos() + entryCount * (costs.entryNanos() + costs.admissionNanos()),
              handler),
          request instanceof Request.Hello);
    }

    @Override
    public void receiveClose(Runnable handler) {
      addInput(new Input(costs.taskNanos(), handler), false);
    }

    @Override
    public void writeResponse(Runnable transmission) {
      unwrittenResponses.add(transmission);
      if (unwrittenResponses.size() == 1) {
        clientLoop.submitTask(costs.writeNanos(), this::writeResponses);
      }
    }

    private void addInput(Input input, boolean needsHandshake) {
      unreadRequests.add(input);
      if (unreadRequests.size() == 1 && needsHandshake) {
        handshakeThread.submitTask(costs.handshakeNanos(), this::readRequests);
      } else if (unreadRequests.size() == 1) {
        clientLoop.submitTask(costs.readNanos(), this::readRequests);
      }
    }

    private void readRequests() {
      decodedRequests.addAll(unreadRequests);
      unreadRequests.clear();
      dispatchNextChunk();
    }

    private void writeResponses() {
      if (runtime.isAlive()) {
        unwrittenResponses.forEach(Runnable::run);
      }
      unwrittenResponses.clear();
    }
  }
}
