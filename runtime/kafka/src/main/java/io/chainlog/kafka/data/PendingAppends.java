package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tracks each log's unfinished batches, and refuses further ones while the log is stalled. A head
 * keeps what it cannot commit, and a producer that raises its epoch sends those records again under
 * new request ids. Confined to the gateway's loop.
 */
final class PendingAppends {
  /** Longer than a failover, across which the native client completes a request by itself. */
  private static final long STALL_TIMEOUT_MS = 1000;

  private static final long PROBE_INTERVAL_MS = 100;

  private static final class LogState {
    /** The bytes that each unfinished batch holds of the memory pool. */
    final IdentityHashMap<byte[], Integer> chargedBytes = new IdentityHashMap<>();

    long answerCount;
    boolean isStalled;

    /** Whether the head may still hold a batch that has timed out. */
    boolean isProbing;
  }

  private final ClusterAccess cluster;
  private final MemoryPool memory;
  private final Map<LogName, LogState> states = new HashMap<>();

  PendingAppends(ClusterAccess cluster, MemoryPool memory) {
    this.cluster = cluster;
    this.memory = memory;
  }

  /** A producer with {@code acks=0} does not retry, so it is refused only after a timeout. */
  boolean admitsBatch(LogName log, short acks) {
    LogState state = states.get(log);
    return state == null || !(state.isProbing || (state.isStalled && acks != 0));
  }

  /** Charges {@code entries} until {@code result} completes. */
  CompletableFuture<Long> trackBatch(LogName log, byte[] entries, CompletableFuture<Long> result) {
    LogState state = states.computeIfAbsent(log, this::createState);
    // The native client encodes a copy.
    state.chargedBytes.put(entries, 2 * entries.length);
    memory.addBytes(2L * entries.length);
    return result.whenCompleteAsync(
        (_, failure) -> {
          int byteCount = state.chargedBytes.getOrDefault(entries, 0);
          state.chargedBytes.remove(entries);
          state.answerCount++;
          state.isStalled = false;
          if (isUnanswered(failure) && !state.isProbing) {
            state.isProbing = true;
            probeHead(
                log,
                state,
                EntryFormat.getClientId(entries, 0),
                EntryFormat.getRequestId(entries, 0));
          }
          memory.addBytes(-byteCount);
        },
        cluster.loop());
  }

  private LogState createState(LogName log) {
    var state = new LogState();
    scheduleCheck(log, state);
    return state;
  }

  private void scheduleCheck(LogName log, LogState state) {
    long previousAnswerCount = state.answerCount;
    var _ =
        cluster
            .startTimer(STALL_TIMEOUT_MS)
            .thenRun(() -> checkProgress(log, state, previousAnswerCount));
  }

  private void checkProgress(LogName log, LogState state, long previousAnswerCount) {
    if (state.chargedBytes.isEmpty() && !state.isProbing) {
      states.remove(log);
      return;
    }
    scheduleCheck(log, state);
    if (state.answerCount == previousAnswerCount && !state.chargedBytes.isEmpty()) {
      // Other logs must not wait for this memory. The native client frees it at its timeout.
      state.isStalled = true;
      long byteCount = state.chargedBytes.values().stream().mapToLong(Integer::longValue).sum();
      state.chargedBytes.replaceAll((_, _) -> 0);
      memory.addBytes(-byteCount);
    }
  }

  /**
   * The head answers once {@code requestId} is committed or certainly absent. The probe is an entry
   * that is its own predecessor, and so is never stored.
   */
  private void probeHead(LogName log, LogState state, String clientId, long requestId) {
    byte[] probe = EntryFormat.encodeEntry(clientId.getBytes(UTF_8), requestId, new byte[0]);
    var _ =
        cluster
            .getClient()
            .appendGroup(log, requestId, probe)
            .whenCompleteAsync(
                (_, failure) -> {
                  state.answerCount++;
                  state.isProbing = isUnanswered(failure);
                  if (state.isProbing) {
                    var _ =
                        cluster
                            .startTimer(PROBE_INTERVAL_MS)
                            .thenRun(() -> probeHead(log, state, clientId, requestId));
                  }
                },
                cluster.loop());
  }

  static boolean isUnanswered(@Nullable Throwable failure) {
    ErrorCode code = failure == null ? null : ChainlogException.findErrorCode(failure);
    return code != null
        && code.isRetryable()
        && code != ErrorCode.PREDECESSOR_MISSING
        && code != ErrorCode.QUOTA_EXCEEDED;
  }
}
