package io.chainlog.bench.kafka;

import io.chainlog.bench.system.Driver;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A client with its own producer id and connections. The stock producer needs a thread each, which
 * 20,000 clients on one machine cannot have, so this sends the same requests from an event loop.
 */
final class KafkaAppender implements Driver.Appender {
  private static final int INIT_PRODUCER_ID_VERSION = 4;
  private static final Duration INIT_TIMEOUT = Duration.ofMinutes(2);

  private final KafkaDriver driver;
  private final ClientConnections connections;
  private final int clientIndex;
  private final Map<Integer, PartitionProducer> producers = new HashMap<>();
  private @Nullable CompletableFuture<Long> producerId;

  KafkaAppender(KafkaDriver driver, ClientConnections connections, int clientIndex) {
    this.driver = driver;
    this.connections = connections;
    this.clientIndex = clientIndex;
  }

  @Override
  public CompletableFuture<?> connectLogs(int[] logs) {
    Arrays.stream(logs).forEach(connections::connectToLeader);
    return fetchProducerId(logs[0]);
  }

  @Override
  public void sendAppend(int log, long requestId, byte[] payload, LongConsumer onResult) {
    producers
        .computeIfAbsent(
            log, _ -> new PartitionProducer(driver, connections, log, fetchProducerId(log)))
        .addRecord(
            new SimpleRecord(
                System.currentTimeMillis(), RecordKeys.encodeKey(clientIndex, requestId), payload),
            onResult);
  }

  @Override
  public void dropConnections() {
    connections.dropConnections();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Long> fetchProducerId(int partition) {
    if (producerId == null) {
      var request =
          new InitProducerIdRequestData()
              .setTransactionalId(null)
              .setTransactionTimeoutMs(Integer.MAX_VALUE);
      producerId =
          connections.callWithRetries(
              INIT_TIMEOUT,
              () ->
                  connections
                      .connectToLeader(partition)
                      .sendRequest(
                          request, INIT_PRODUCER_ID_VERSION, InitProducerIdResponseData.class)
                      .thenApply(
                          response -> {
                            Errors.forCode(response.errorCode()).maybeThrow();
                            return response.producerId();
                          }));
      producerId.thenRun(() -> producers.values().forEach(PartitionProducer::sendWaitingRecords));
    }
    return producerId;
  }
}
