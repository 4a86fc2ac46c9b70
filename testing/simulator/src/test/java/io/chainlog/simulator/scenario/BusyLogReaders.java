package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.core.ClientCore;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An open-loop load on one log, and its readers, with the client's default options. Latencies count
 * from the submission of an append, and include appends and deliveries that are still pending.
 */
final class BusyLogReaders {
  private static final LogName LOG_NAME = new LogName(Operator.TOPIC, 0);
  static final int PAYLOAD_BYTES = 32_000;
  private static final int WRITER_COUNT = 16;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<ClientCore> writers;
  private final List<Reader> readers = new ArrayList<>();

  /** By request id, which all writers draw from one sequence. */
  private final List<Long> submitNanos = new ArrayList<>();

  private final SequencedSet<Long> pendingRequestIds = new LinkedHashSet<>();
  private long maxAppendNanos;
  private long idleEndNanos;

  BusyLogReaders(SimulatedCluster cluster, long bytesPerSecond) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    writers =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(index -> "writer-" + index)
            .map(name -> createMachine(name).createClient(name))
            .toList();
    submitAppends(PAYLOAD_BYTES * 1_000_000_000L / bytesPerSecond);
  }

  /** Starts a reader on a machine of its own. */
  Reader startReader(long offset) {
    var reader = new Reader(createMachine("reader-" + readers.size()), offset);
    readers.add(reader);
    reader
        .machine
        .createClient("reader")
        .subscribe(LOG_NAME, StartPosition.atOffset(offset), reader);
    return reader;
  }

  /** Submits no appends for {@code durationMs}. */
  void suspendLoad(long durationMs) {
    idleEndNanos = loop.getNowNanos() + EventLoop.convertMillis(durationMs);
  }

  List<Reader> getReaders() {
    return readers;
  }

  long getMaxAppendMs() {
    long pendingNanos =
        pendingRequestIds.isEmpty() ? 0 : computeAgeNanos(pendingRequestIds.getFirst());
    return Math.max(maxAppendNanos, pendingNanos) / 1_000_000;
  }

  long getMaxDeliveryMs() {
    return readers.stream()
        .mapToLong(reader -> Math.max(reader.maxDeliveryNanos / 1_000_000, reader.getLagMs()))
        .max()
        .orElseThrow();
  }

  long getMaxLagMs() {
    return readers.stream().mapToLong(Reader::getLagMs).max().orElseThrow();
  }

  void resetLatencies() {
    maxAppendNanos = 0;
    readers.forEach(reader -> reader.maxDeliveryNanos = 0);
  }

  private ClientMachine createMachine(String name) {
    return new ClientMachine(cluster, name, /* usesGateways= */ true, options -> options);
  }

  private long computeAgeNanos(long requestId) {
    return loop.getNowNanos() - submitNanos.get((int) requestId);
  }

  private void submitAppends(long intervalNanos) {
    long requestId = submitNanos.size();
    submitNanos.add(loop.getNowNanos());
    pendingRequestIds.add(requestId);
    writers
        .get((int) (requestId % WRITER_COUNT))
        .append(
            LOG_NAME,
            requestId,
            new byte[PAYLOAD_BYTES],
            result -> {
              if (result.isAcknowledged()) {
                pendingRequestIds.remove(requestId);
                maxAppendNanos = Math.max(maxAppendNanos, computeAgeNanos(requestId));
              }
            });
    loop.schedule(
        Math.max(intervalNanos, idleEndNanos - loop.getNowNanos()),
        () -> submitAppends(intervalNanos));
  }

  /** Must get every entry once and in order. */
  final class Reader implements SubscriptionListener {
    final ClientMachine machine;
    private long nextOffset;
    private long maxDeliveryNanos;
    private @Nullable String failure;

    private Reader(ClientMachine machine, long offset) {
      this.machine = machine;
      this.nextOffset = offset;
    }

    /** Returns the age of the first committed entry that was not delivered, or 0. */
    long getLagMs() {
      assertThat(failure).isNull();
      var log = cluster.getChecker().getLog(Scenario.LOG_ID);
      return nextOffset == log.getCommitOffset()
          ? 0
          : computeAgeNanos(log.getEntry(nextOffset).key().requestId()) / 1_000_000;
    }

    @Override
    public void handleEntry(LogEntry entry) {
      if (entry.getOffset() != nextOffset++) {
        failure = "received offset=%d, expected %d".formatted(entry.getOffset(), nextOffset - 1);
      }
      maxDeliveryNanos = Math.max(maxDeliveryNanos, computeAgeNanos(entry.getRequestId()));
    }

    @Override
    public void handleError(ChainlogException error) {
      failure = error.toString();
    }
  }
}
