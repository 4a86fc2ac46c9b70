package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of {@link LogStore} for clients. A head that has a missing range, and no serving member
 * to which it could send readers, fetches the batches from a holder for each read. It verifies them
 * like those of a copy.
 */
public final class ReadThroughLog {
  private static final int MAX_RUNNING_FETCH_COUNT = 2;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record RemoteRead(
      NodeIdentity holder,
      PeerMessage.Fetch fetch,
      long startNanos,
      Consumer<List<RecordBatch>> callback) {}

  private final CopyServices services;
  private final LogStore log;
  private final CopySources sources;

  /** By fetch id. The ids descend from -1, because a copy uses the positive ones. */
  private final SequencedMap<Long, RemoteRead> runningReads = new LinkedHashMap<>();

  private final SequencedMap<Long, RemoteRead> queuedReads = new LinkedHashMap<>();

  private @Nullable ChainConfiguration configuration;
  private long lastFetchId;

  ReadThroughLog(CopyServices services, CopySources sources) {
    this.services = services;
    this.log = services.log();
    this.sources = sources;
  }

  /** See {@link LogStore#readBatches}. */
  public void readBatches(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback) {
    if (!queueRemoteRead(fromOffset, toOffset, maxBytes, callback)) {
      log.readBatches(fromOffset, toOffset, maxBytes, callback);
    }
  }

  /** See {@link LogStore#readFollowingBatches}. A holder omits no batch. */
  public void readFollowingBatches(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback) {
    if (!queueRemoteRead(fromOffset, toOffset, maxBytes, callback)) {
      log.readFollowingBatches(fromOffset, toOffset, maxBytes, callback);
    }
  }

  /** See {@link LogStore#findTimestamp}. */
  public void findTimestamp(long timestampMs, LongConsumer callback) {
    log.findTimestamp(
        timestampMs,
        offset -> {
          if (offset < 0 && configuration != null && isEnabled(configuration)) {
            bisectOffsets(timestampMs, log.getStartOffset(), log.getCommitOffset(), callback);
          } else {
            callback.accept(offset);
          }
        });
  }

  /** See {@link LogStore#findProducerTimestamp}. An entry of a missing range may have any time. */
  public void findProducerTimestamp(long timestampMs, LongConsumer callback) {
    log.findProducerTimestamp(
        timestampMs,
        offset ->
            callback.accept(
                offset < 0 && configuration != null && isEnabled(configuration)
                    ? log.getMissingRanges().stream()
                        .mapToLong(OffsetRange::fromOffset)
                        .findFirst()
                        .orElse(-1)
                    : offset));
  }

  void setConfiguration(@Nullable ChainConfiguration configuration) {
    this.configuration = configuration;
    expireReads();
  }

  /** Ends the late reads without batches, and all of them once the replica has no role. */
  void expireReads() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    for (SequencedMap<Long, RemoteRead> reads : List.of(runningReads, queuedReads)) {
      while (!reads.isEmpty()
          && (configuration == null
              || nowNanos - reads.firstEntry().getValue().startNanos > TIMEOUT_NANOS)) {
        completeRead(reads.pollFirstEntry().getValue(), List.of());
      }
    }
    sendFetches();
  }

  void handleFetchReply(NodeIdentity sender, PeerMessage.FetchReply reply) {
    RemoteRead read = runningReads.remove(reply.fetchId());
    if (read != null) {
      completeRead(
          read,
          FetchVerifier.selectOwnBatches(
              log, sources.findSource(sender), read.fetch.fromOffset(), reply.batches()));
      sendFetches();
    }
  }

  private void completeRead(RemoteRead read, List<RecordBatch> batches) {
    if (batches.isEmpty()) {
      sources.removeSource(read.holder);
    }
    read.callback.accept(batches);
  }

  private static boolean isEnabled(ChainConfiguration chain) {
    return chain.members().stream()
        .skip(1)
        .noneMatch(member -> member.state() == ChainMember.State.SERVING);
  }

  /** Returns false if the read is left to the store. */
  private boolean queueRemoteRead(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback) {
    if (configuration == null || !isEnabled(configuration)) {
      return false;
    }
    OffsetRange missing = OffsetRanges.findRange(log.getMissingRanges(), fromOffset);
    NodeIdentity holder = sources.selectSource(configuration, fromOffset, _ -> 0);
    if (missing == null || holder == null) {
      return false;
    }
    var fetch =
        new PeerMessage.Fetch(
            log.getLogId(),
            configuration.epoch(),
            --lastFetchId,
            fromOffset,
            Math.min(toOffset, missing.toOffset()),
            maxBytes,
            services.bulkPacer().computeMaxFetchDelayMs());
    queuedReads.put(
        fetch.fetchId(),
        new RemoteRead(holder, fetch, services.scheduler().getMonotonicNanos(), callback));
    sendFetches();
    return true;
  }

  private void sendFetches() {
    while (runningReads.size() < MAX_RUNNING_FETCH_COUNT && !queuedReads.isEmpty()) {
      RemoteRead read = queuedReads.pollFirstEntry().getValue();
      runningReads.put(read.fetch.fetchId(), read);
      services.messenger().sendMessage(read.holder, read.fetch);
    }
  }

  /** The entries below {@code fromOffset} are older, and none from {@code toOffset} on is. */
  private void bisectOffsets(
      long timestampMs, long fromOffset, long toOffset, LongConsumer callback) {
    if (fromOffset >= toOffset) {
      callback.accept(fromOffset);
      return;
    }
    long middleOffset = (fromOffset + toOffset) >>> 1;
    readBatches(
        middleOffset,
        middleOffset + 1,
        /* maxBytes= */ 1,
        batches -> {
          if (batches.isEmpty()) {
            callback.accept(-1);
          } else if (batches.getFirst().getTimestampMs() < timestampMs) {
            bisectOffsets(timestampMs, batches.getFirst().getEndOffset(), toOffset, callback);
          } else {
            bisectOffsets(timestampMs, fromOffset, batches.getFirst().getFirstOffset(), callback);
          }
        });
  }
}
