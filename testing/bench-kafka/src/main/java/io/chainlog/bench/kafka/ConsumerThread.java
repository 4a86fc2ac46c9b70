package io.chainlog.bench.kafka;

import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** A stock consumer on its own thread, which hands each poll's records to a reader's event loop. */
final class ConsumerThread {
  private final String topic;
  private final EventLoop loop;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final BlockingQueue<Runnable> commands = new LinkedBlockingQueue<>();
  private final Map<TopicPartition, Listener> listeners = new HashMap<>();

  private record Listener(Driver.EntryVisitor visitor, Consumer<Throwable> onFailure) {}

  ConsumerThread(Endpoint endpoint, EventLoop loop) {
    this.topic = endpoint.topic();
    this.loop = loop;
    this.consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", endpoint.bootstrap(),
                "auto.offset.reset", "none",
                "enable.metrics.push", false,
                "receive.buffer.bytes", -1,
                "max.poll.records", 5000,
                "retry.backoff.ms", 20,
                "retry.backoff.max.ms", 100,
                "reconnect.backoff.max.ms", 100),
            new ByteBufferDeserializer(),
            new ByteBufferDeserializer());
  }

  ConsumerThread startThread() {
    Thread.ofPlatform().daemon().name("kafka-consumer").start(this::pollRecords);
    return this;
  }

  Driver.Subscription subscribeLog(
      int log, long fromOffset, Driver.EntryVisitor visitor, Consumer<Throwable> onFailure) {
    var partition = new TopicPartition(topic, log);
    runCommand(
        () -> {
          listeners.put(partition, new Listener(visitor, onFailure));
          consumer.assign(listeners.keySet());
          consumer.seek(partition, fromOffset);
        });
    return new Driver.Subscription(
        () -> runCommand(() -> consumer.pause(List.of(partition))),
        () ->
            runCommand(
                () -> {
                  listeners.remove(partition);
                  consumer.assign(listeners.keySet());
                }));
  }

  private void runCommand(Runnable command) {
    commands.add(command);
    consumer.wakeup();
  }

  private void pollRecords() {
    try {
      while (true) {
        while (listeners.isEmpty() || !commands.isEmpty()) {
          commands.take().run();
        }
        try {
          ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(Duration.ofSeconds(1));
          loop.submit(() -> deliverRecords(records)).sync();
        } catch (WakeupException commandArrived) {
          // The next round runs the command.
        }
      }
    } catch (InterruptedException | RuntimeException failure) {
      loop.execute(
          () -> listeners.values().forEach(listener -> listener.onFailure().accept(failure)));
    }
  }

  private void deliverRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    for (TopicPartition partition : records.partitions()) {
      Driver.EntryVisitor visitor = Objects.requireNonNull(listeners.get(partition)).visitor();
      records
          .records(partition)
          .forEach(
              record ->
                  RecordKeys.visitRecord(record.offset(), record.key(), record.value(), visitor));
    }
  }
}
