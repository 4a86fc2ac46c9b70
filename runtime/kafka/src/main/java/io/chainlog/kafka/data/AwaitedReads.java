package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.protocol.ErrorCode;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RetainedReads} for which one connection's fetches have not waited, at most one for
 * each log. If such a result expires before the next fetch, that fetch must wait for its own read,
 * or a slow consumer would never get these entries. Confined to the gateway's loop.
 */
final class AwaitedReads {
  private static final AttributeKey<AwaitedReads> KEY = AttributeKey.valueOf("awaitedReads");

  /** {@code isAnswered} follows {@link #isAnswer}, and does not keep the entries. */
  record AwaitedRead(RetainedReads.Position position, CompletableFuture<Boolean> isAnswered) {}

  private final Map<LogName, AwaitedRead> readsByLog = new HashMap<>();

  private AwaitedReads() {}

  static AwaitedReads getInstance(Channel channel) {
    if (!channel.hasAttr(KEY)) {
      channel.attr(KEY).set(new AwaitedReads());
    }
    return channel.attr(KEY).get();
  }

  /** A permanent failure must reach the consumer as entries must, and a timeout need not. */
  static boolean isAnswer(@Nullable Throwable failure) {
    ErrorCode code = failure == null ? null : ChainlogException.findErrorCode(failure);
    return code == null || !code.isRetryable();
  }

  void addRead(
      LogName log, RetainedReads.Position position, CompletableFuture<RetainedReads.Read> read) {
    AwaitedRead previous = findRead(log, position);
    if (previous == null || previous.isAnswered().isDone()) {
      readsByLog.put(
          log, new AwaitedRead(position, read.handle((_, failure) -> isAnswer(failure))));
    }
  }

  @Nullable AwaitedRead findRead(LogName log, RetainedReads.Position position) {
    AwaitedRead read = readsByLog.get(log);
    return read != null && read.position().equals(position) ? read : null;
  }

  /** After a failed repetition, the results that were missed no longer show that reads succeed. */
  void removeAnsweredReads() {
    readsByLog.values().removeIf(read -> read.isAnswered().getNow(false));
  }

  void removeRead(LogName log) {
    readsByLog.remove(log);
  }
}
