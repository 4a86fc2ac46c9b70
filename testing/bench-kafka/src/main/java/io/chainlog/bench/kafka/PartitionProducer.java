package io.chainlog.bench.kafka;

import io.chainlog.bench.history.AppendHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent producer's records for one partition. As the stock producer with {@code
 * linger.ms=0} does, it keeps five batches in flight, batches what waits behind them, and repeats
 * them with the same sequence numbers after a failure.
 */
final class PartitionProducer {
  private static final int PRODUCE_VERSION = 12;
  private static final int MAX_BATCHES_IN_FLIGHT = 5;
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int BROKER_TIMEOUT_MS = 120_000;

  private final KafkaDriver driver;
  private final ClientConnections connections;
  private final int partition;
  private final CompletableFuture<Long> producerId;
  private final ArrayDeque<PendingRecord> waitingRecords = new ArrayDeque<>();
  private final ArrayDeque<Batch> batchesInFlight = new ArrayDeque<>();

  /** Where the batches in flight were sent; null while a retry is scheduled. */
  private @Nullable BrokerConnection connection;

  /** Responses to the requests of an earlier attempt are ignored. */
  private int attempt;

  private int nextSequence;
  private boolean hasAcknowledgement;

  private record PendingRecord(SimpleRecord record, LongConsumer onResult) {}

  private record Batch(MemoryRecords records, List<LongConsumer> callbacks) {}

  PartitionProducer(
      KafkaDriver driver,
      ClientConnections connections,
      int partition,
      CompletableFuture<Long> producerId) {
    this.driver = driver;
    this.connections = connections;
    this.partition = partition;
    this.producerId = producerId;
  }

  void addRecord(SimpleRecord record, LongConsumer onResult) {
    waitingRecords.add(new PendingRecord(record, onResult));
    sendWaitingRecords();
  }

  void sendWaitingRecords() {
    if (!producerId.isDone() || waitingRecords.isEmpty()) {
      return;
    }
    BrokerConnection leader = connections.connectToLeader(partition);
    if (batchesInFlight.isEmpty()) {
      connection = leader;
    } else if (connection != null && !leader.equals(connection)) {
      retryBatches();
    }
    // A broker without state of this producer accepts any sequence number, so the first goes alone.
    int window = hasAcknowledgement ? MAX_BATCHES_IN_FLIGHT : 1;
    while (connection != null && !waitingRecords.isEmpty() && batchesInFlight.size() < window) {
      batchesInFlight.add(createBatch());
      sendBatch(leader, batchesInFlight.getLast());
    }
  }

  private Batch createBatch() {
    var records = new ArrayList<SimpleRecord>();
    var callbacks = new ArrayList<LongConsumer>();
    for (int byteCount = 0; byteCount < MAX_BATCH_BYTES && !waitingRecords.isEmpty(); ) {
      PendingRecord pending = waitingRecords.remove();
      records.add(pending.record());
      callbacks.add(pending.onResult());
      byteCount += pending.record().key().remaining() + pending.record().value().remaining();
    }
    var batch =
        new Batch(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producerId.join(),
                (short) 0,
                nextSequence,
                records.toArray(SimpleRecord[]::new)),
            callbacks);
    nextSequence += records.size();
    return batch;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendBatch(BrokerConnection leader, Batch batch) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(BROKER_TIMEOUT_MS);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(driver.getTopic())
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition)
                            .setRecords(batch.records()))));
    int sentAttempt = attempt;
    leader
        .sendRequest(request, PRODUCE_VERSION, ProduceResponseData.class)
        .whenComplete(
            (response, failure) -> {
              if (sentAttempt != attempt) {
                return;
              }
              if (failure == null) {
                handleResponse(
                    response.responses().iterator().next().partitionResponses().getFirst());
              } else {
                retryBatches();
              }
            });
  }

  private void handleResponse(ProduceResponseData.PartitionProduceResponse response) {
    Errors error = Errors.forCode(response.errorCode());
    if (error.exception() instanceof RetriableException) {
      retryBatches();
      return;
    }
    if (error != Errors.NONE) {
      driver.recordFailure(error.name());
    }
    hasAcknowledgement |= error == Errors.NONE;
    long offset = response.baseOffset();
    for (LongConsumer callback : batchesInFlight.remove().callbacks()) {
      callback.accept(error == Errors.NONE ? offset++ : AppendHistory.UNKNOWN);
    }
    sendWaitingRecords();
  }

  private void retryBatches() {
    attempt++;
    connection = null;
    connections.scheduleRetry(
        () -> {
          BrokerConnection leader = connections.connectToLeader(partition);
          connection = leader;
          for (Batch batch : batchesInFlight) {
            if (connection != null) {
              driver.recordResends(batch.callbacks().size());
              sendBatch(leader, batch);
            }
          }
        });
  }
}
