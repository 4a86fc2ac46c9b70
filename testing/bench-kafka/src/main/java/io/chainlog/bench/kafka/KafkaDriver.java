package io.chainlog.bench.kafka;

import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.platform.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Kafka clients on the same kind of event loops as chainlog's. */
public final class KafkaDriver implements Driver {
  private final Endpoint endpoint;
  private final EventLoopGroup group;
  private final List<EventLoop> loops;
  private final LeaderTable leaders;
  private final AtomicLong resendCount = new AtomicLong();
  private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();

  public KafkaDriver(Endpoint endpoint, int threadCount) {
    this.endpoint = endpoint;
    this.group = EventLoops.createGroup("kafka-client", threadCount);
    this.loops = Stream.generate(group::next).limit(threadCount).toList();
    this.leaders = new LeaderTable(endpoint, loops.getFirst());
  }

  @Override
  public ScheduledExecutorService getThread(int threadIndex) {
    return loops.get(threadIndex);
  }

  @Override
  public Appender createAppender(int threadIndex, int clientIndex) {
    return new KafkaAppender(
        this, new ClientConnections(loops.get(threadIndex), leaders), clientIndex);
  }

  @Override
  public Reader createReader(int threadIndex) {
    return new KafkaReader(endpoint, new ClientConnections(loops.get(threadIndex), leaders));
  }

  @Override
  public long getResendCount() {
    return resendCount.get();
  }

  @Override
  public Optional<String> findFirstFailure() {
    return Optional.ofNullable(firstFailure.get());
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  String getTopic() {
    return endpoint.topic();
  }

  void recordResends(int recordCount) {
    resendCount.addAndGet(recordCount);
  }

  void recordFailure(String reason) {
    firstFailure.compareAndSet(null, reason);
  }
}
