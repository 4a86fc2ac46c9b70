package io.chainlog.kafka.data;

import io.chainlog.protocol.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The last consecutive batches that this server has stored for each recent producer and log, on any
 * connection. With them, {@link RenumberingGuard} admits later records without reading the log,
 * which a trim or a gateway's certificate can prevent. Confined to the gateway's loop.
 */
final class StoredRuns {
  private static final int MAX_RUN_COUNT = 32_768;

  record ProducerLog(String clientId, long topicId, int partition) {}

  /** Both ids are inclusive. No record of the run has a timestamp above {@code maxTimestampMs}. */
  record Run(long firstId, long lastId, int batchCount, long maxTimestampMs) {
    static final Run EMPTY = new Run(0, Request.NO_REQUEST_ID, 0, Long.MIN_VALUE);
  }

  private final SequencedMap<ProducerLog, Run> runs = new LinkedHashMap<>();

  Run getRun(ProducerLog producerLog) {
    return runs.getOrDefault(producerLog, Run.EMPTY);
  }

  void recordBatch(ProducerLog producerLog, long firstId, long lastId, long maxTimestampMs) {
    Run run = getRun(producerLog);
    if (firstId >= run.firstId() && lastId <= run.lastId()) {
      return;
    }
    // Sarama states no max timestamp.
    long boundMs = maxTimestampMs == RecordBatch.NO_TIMESTAMP ? Long.MAX_VALUE : maxTimestampMs;
    runs.putLast(
        producerLog,
        firstId == run.lastId() + 1
            ? new Run(
                run.firstId(),
                lastId,
                Math.min(run.batchCount() + 1, RenumberingGuard.MAX_UNRESOLVED_BATCH_COUNT),
                Math.max(run.maxTimestampMs(), boundMs))
            : new Run(firstId, lastId, 1, boundMs));
    if (runs.size() > MAX_RUN_COUNT) {
      runs.pollFirstEntry();
    }
  }
}
