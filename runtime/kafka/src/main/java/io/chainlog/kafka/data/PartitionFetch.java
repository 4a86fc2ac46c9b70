package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.core.ChangeListener;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.Broker;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.data.RetainedReads.Read;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.transport.security.Permissions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition of a {@link Fetch}. Its steps never overlap, and none of them fails. */
final class PartitionFetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionFetch.class);

  /** kafka-go, which sends at most version 10, returns to offset 1 after an empty batch. */
  private static final int FIRST_VERSION_WITH_EMPTY_BATCHES = 11;

  private final ChainlogClient client;
  private final RetainedReads retainedReads;
  private final AwaitedReads awaitedReads;
  private final LogName log;
  private final FetchPartition request;
  private final String clientRack;
  private PartitionData response = new PartitionData();
  private long nextOffset;
  private int logId;
  private long epoch;
  private long firstOffset;
  private long compactedOffset;

  /** The nodes may have trimmed the offsets below this, and then serve them from the archive. */
  private long trimOffset;

  /** Whether the response waits for no read: one of the archive, or one that has been late. */
  private boolean readsInBackground;

  /** Null with {@code readsInBackground} if too many reads exist. */
  private @Nullable CompletableFuture<Read> backgroundRead;

  /** Whether this consumer's last read at {@code nextOffset} was answered and has expired. */
  private boolean hasMissedResult;

  private boolean hasUnansweredRead;

  /** Whether the response has the result of an archive's read or of a late one. */
  private boolean hasSlowResult;

  /** The end of the entries that {@link #watchLog} has seen. */
  private volatile long deliveredEndOffset;

  /** The native client prefers followers, whose entries would cross the network twice. */
  private @Nullable String localAddress;

  PartitionFetch(
      ChainlogClient client,
      RetainedReads retainedReads,
      AwaitedReads awaitedReads,
      String topic,
      FetchPartition request,
      String clientRack) {
    this.clientRack = clientRack;
    this.retainedReads = retainedReads;
    this.awaitedReads = awaitedReads;
    this.client = client;
    this.log = new LogName(topic, request.partition());
    this.request = request;
  }

  String getTopic() {
    return log.topic();
  }

  /** The log may have had another history by the time of the read, which {@code view} follows. */
  PartitionData getResponse(ClusterView view, int fetchVersion) {
    try {
      if (!hasFailed() || response.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        view.checkLeaderEpoch(log, request.currentLeaderEpoch());
      }
    } catch (ApiException refusal) {
      response.setErrorCode(Errors.forException(refusal).code()).setRecords(MemoryRecords.EMPTY);
    }
    if (hasFailed()) {
      response.setPreferredReadReplica(-1);
    }
    if (!hasFailed()
        && getRecordBytes() == 0
        && nextOffset > request.fetchOffset()
        && fetchVersion >= FIRST_VERSION_WITH_EMPTY_BATCHES) {
      // Otherwise an idle consumer would stay before the gap, and lag tools would count it.
      response.setRecords(
          RecordEncoder.encodeEmptyBatch(
              nextOffset, LeaderEpochs.normalizeEpoch(request.currentLeaderEpoch())));
    }
    return response;
  }

  boolean hasFailed() {
    return response.errorCode() != Errors.NONE.code();
  }

  /** Returns whether the response names a follower in the consumer's site, and has no entries. */
  boolean isRedirected() {
    return response.preferredReadReplica() >= 0;
  }

  /** The entries of a background read count only once they have arrived. */
  boolean hasUnreadEntries() {
    return !hasFailed()
        && !isRedirected()
        && nextOffset < response.highWatermark()
        && (!readsInBackground || (backgroundRead != null && backgroundRead.isDone()));
  }

  /** Such entries are not read again for a larger response, because that read may be too late. */
  boolean hasSlowResult() {
    return hasSlowResult;
  }

  /** Runs on the gateway's loop. */
  void startBackgroundRead() {
    AwaitedReads.AwaitedRead awaited = awaitedReads.findRead(log, getPosition());
    boolean isRetained = retainedReads.findRead(getPosition()) != null;
    hasMissedResult = awaited != null && !isRetained && awaited.isAnswered().getNow(false);
    readsInBackground = nextOffset < trimOffset ? !hasMissedResult : awaited != null && isRetained;
    backgroundRead = null;
    if (readsInBackground && !hasFailed() && !isRedirected()) {
      retainRead(this::sendRead);
    }
  }

  private void retainRead(Supplier<CompletableFuture<Read>> reader) {
    backgroundRead = retainedReads.startRead(getPosition(), reader);
    if (backgroundRead != null) {
      readsInBackground = true;
      awaitedReads.addRead(log, getPosition(), backgroundRead);
    }
  }

  int getRecordBytes() {
    return response.records().sizeInBytes();
  }

  /** Starts a new response with the log's range, which passes the read barrier. */
  CompletableFuture<Void> queryRange(KafkaExchange exchange, CompletableFuture<Boolean> timeout) {
    response =
        new PartitionData()
            .setPartitionIndex(log.index())
            .setHighWatermark(-1)
            .setRecords(MemoryRecords.EMPTY);
    nextOffset = request.fetchOffset();
    return Results.callAsync(
            () -> {
              exchange.getPrincipal().checkAction(Permissions.Action.READ, log.topic());
              TopicDescriptor topic = selectReplica(exchange);
              logId = topic.logIds().get(log.index());
              firstOffset = topic.getFirstOffset();
              ChainConfiguration chain = exchange.getView().findChain(log);
              epoch = chain == null ? 0 : chain.epoch();
              trimOffset = exchange.getView().findArchivedEndOffset(log);
              localAddress = exchange.getView().findLocalSource(topic, log.index());
              exchange.getView().checkLeaderEpoch(log, request.currentLeaderEpoch());
              CompletableFuture<LogRange> range =
                  (localAddress == null
                          ? client.getOffsetRange(log)
                          : client.getOffsetRangeFromMember(localAddress, log))
                      .copy();
              var _ =
                  timeout.thenRun(
                      () -> range.completeExceptionally(Errors.NOT_LEADER_OR_FOLLOWER.exception()));
              return range;
            })
        .thenAccept(
            range -> {
              compactedOffset = range.getCompactedOffset();
              long startOffset =
                  Math.max(range.startOffset(), exchange.getView().findDeletedEndOffset(log));
              response
                  .setLogStartOffset(startOffset)
                  .setHighWatermark(range.latestOffset())
                  .setLastStableOffset(range.latestOffset());
              // The consumer may have a position in a deleted topic of this name, or in a lost end.
              if (nextOffset >= 0) {
                nextOffset = range.skipLostEnd(Math.max(nextOffset, firstOffset));
              }
              if (nextOffset < startOffset || nextOffset > range.latestOffset()) {
                response.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
              }
            })
        .exceptionallyCompose(this::recordFailure);
  }

  /**
   * A follower serves the consumers of its own site. Its reads pass the same barrier as the
   * leader's, so it is never behind.
   */
  private TopicDescriptor selectReplica(KafkaExchange exchange) {
    ClusterView view = exchange.getView();
    Broker replica = view.findReadReplica(view.checkPartition(log), log.index(), clientRack);
    if (replica != null && replica.equals(view.findLocalBroker())) {
      return view.checkPartition(log);
    }
    TopicDescriptor topic = exchange.checkLeadership(log);
    if (replica != null && !exchange.getProfile().needsRelay()) {
      response.setPreferredReadReplica(replica.id());
    }
    return topic;
  }

  /**
   * Returns what {@link #addEntries} takes, which has no entries after a failure. A read that
   * outlasts {@code timeout} continues in the background, and the result is empty.
   *
   * @param timeout completes on the gateway's loop if this read is unfinished
   */
  CompletableFuture<Optional<Read>> readEntries(CompletableFuture<Boolean> timeout) {
    if (hasMissedResult && awaitedReads.findRead(log, getPosition()) == null) {
      // A read of an earlier group got no answer.
      hasMissedResult = false;
      readsInBackground = true;
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Read> read = backgroundRead != null ? backgroundRead : takeReadAhead();
    return CompletableFuture.anyOf(read, timeout)
        .thenCompose(
            _ -> {
              if (!read.isDone() && !hasMissedResult) {
                retainRead(() -> read);
                if (backgroundRead != null) {
                  return CompletableFuture.completedFuture(Optional.<Read>empty());
                }
              }
              return read.thenApply(result -> Optional.of(limitToHighWatermark(result)));
            })
        .exceptionallyCompose(
            failure -> {
              hasUnansweredRead = !AwaitedReads.isAnswer(failure);
              return recordFailure(failure)
                  .thenApply(_ -> Optional.of(new Read(nextOffset, List.of())));
            });
  }

  private CompletableFuture<Read> takeReadAhead() {
    CompletableFuture<Read> read = retainedReads.takeRead(getPosition());
    return read == null || read.isCompletedExceptionally() ? sendRead() : read;
  }

  /** Another consumer's read may have started after this fetch's query of the range. */
  private Read limitToHighWatermark(Read read) {
    long endOffset = response.highWatermark();
    return new Read(
        Math.min(read.fromOffset(), endOffset),
        read.entries().isEmpty() || read.entries().getLast().getOffset() < endOffset
            ? read.entries()
            : read.entries().stream().takeWhile(entry -> entry.getOffset() < endOffset).toList());
  }

  private RetainedReads.Position getPosition() {
    return new RetainedReads.Position(logId, epoch, compactedOffset, nextOffset);
  }

  /** Assumes entries of 1 KiB. */
  long estimateReadBytes() {
    return Math.min(response.highWatermark() - nextOffset, Fetch.READ_BYTES >> 10) << 10;
  }

  /**
   * Prepares the next fetch of a consumer that is behind. {@code entries} were read for this one,
   * and are used if the response has less than half of them.
   */
  void readAhead(List<LogEntry> entries) {
    if (hasFailed() || entries.isEmpty() || nextOffset >= response.highWatermark()) {
      return;
    }
    List<LogEntry> unused =
        entries.stream().dropWhile(entry -> entry.getOffset() < nextOffset).toList();
    var rest = new Read(nextOffset, unused);
    retainedReads.readAhead(
        getPosition(),
        2 * unused.size() > entries.size()
            ? () -> CompletableFuture.completedFuture(rest)
            : this::sendRead);
    CompletableFuture<Read> read = retainedReads.findRead(getPosition());
    if (read != null && nextOffset < trimOffset) {
      awaitedReads.addRead(log, getPosition(), read);
    }
  }

  private CompletableFuture<Read> sendRead() {
    // A read ahead can fail after this fetch has moved on.
    return sendRead(nextOffset, response.highWatermark());
  }

  /**
   * Passes the lost ends up to {@code endOffset}. The log's range lists none that a snapshot has,
   * and a read of compacted offsets can run into one.
   */
  private CompletableFuture<Read> sendRead(long offset, long endOffset) {
    if (offset == endOffset) {
      return CompletableFuture.completedFuture(new Read(offset, List.of()));
    }
    int entryCount = (int) Math.min(Integer.MAX_VALUE, endOffset - offset);
    CompletableFuture<ReadResult> read =
        localAddress == null
            ? client.read(log, offset, entryCount)
            : client
                .readFromMember(localAddress, log, offset, entryCount)
                .exceptionallyCompose(
                    failure ->
                        CompactedOffsetMessage.findMessage(failure) == null
                            ? CompletableFuture.failedFuture(failure)
                            : client.read(log, offset, entryCount));
    return read.thenApply(result -> new Read(offset, result.entries()))
        .exceptionallyCompose(
            failure -> {
              String message = String.valueOf(failure.getMessage());
              return LostEndMessage.isLostEnd(message)
                      && LostRangeMessage.parseNextOffset(message) <= endOffset
                  ? sendRead(LostRangeMessage.parseNextOffset(message), endOffset)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  void addEntries(Read read, int maxBytes, boolean addsRequestIds) {
    hasSlowResult = backgroundRead != null || hasMissedResult || nextOffset < trimOffset;
    awaitedReads.removeRead(log);
    if (hasMissedResult && hasUnansweredRead) {
      // Otherwise each archived partition would wait for an unavailable store in turn.
      awaitedReads.removeAnsweredReads();
    }
    if (backgroundRead != null) {
      var _ = retainedReads.takeRead(getPosition());
      backgroundRead = null;
    }
    List<LogEntry> entries = read.entries();
    nextOffset = read.fromOffset();
    int leaderEpoch = LeaderEpochs.normalizeEpoch(request.currentLeaderEpoch());
    if (leaderEpoch != LeaderEpochs.NO_EPOCH
        && !entries.isEmpty()
        && entries.getLast().getEpoch() > LeaderEpochs.toChainEpoch(logId, leaderEpoch)) {
      // A node with a later table has served them. With the request's epoch, the consumer would
      // move back to the end of that epoch without a data loss.
      response.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
      return;
    }
    MemoryRecords records =
        RecordEncoder.encodeRecords(
            entries, leaderEpoch, Math.min(maxBytes, request.partitionMaxBytes()), addsRequestIds);
    response.setRecords(records);
    records.lastBatch().ifPresent(batch -> nextOffset = batch.nextOffset());
  }

  /**
   * Raises the high watermark to the entries that a subscription has seen. That needs no read
   * barrier: they are committed, and the range was queried after the request had arrived.
   */
  void applyDeliveries() {
    long endOffset = Math.max(response.highWatermark(), deliveredEndOffset);
    response.setHighWatermark(endOffset).setLastStableOffset(endOffset);
  }

  /**
   * Completes {@code change} when the log has a further entry, or the subscription or the
   * background read ends.
   */
  Optional<Subscription> watchLog(CompletableFuture<Boolean> change) {
    if (!readsInBackground) {
      return Optional.of(subscribeToLog(change));
    }
    if (backgroundRead != null) {
      var _ = backgroundRead.whenComplete((_, _) -> change.complete(false));
    }
    return Optional.empty();
  }

  private Subscription subscribeToLog(CompletableFuture<Boolean> change) {
    return client.subscribe(
        log,
        StartPosition.atOffset(nextOffset),
        new ChangeListener() {
          @Override
          public void handleEntry(LogEntry entry) {
            deliveredEndOffset = entry.getOffset() + 1;
            change.complete(false);
          }

          @Override
          public void handleError(ChainlogException error) {
            change.complete(false);
          }
        });
  }

  private CompletableFuture<Void> recordFailure(Throwable failure) {
    if (ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_LOST) {
      if (LostEndMessage.isLostEnd(String.valueOf(failure.getMessage()))) {
        // The loss was accepted after the query of the range, so a retry passes its gap.
        response.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        return CompletableFuture.allOf();
      }
      LOGGER.warn(
          "A Kafka consumer of log {} must seek past lost offsets: {}", log, failure.getMessage());
    }
    if (ChainlogException.findErrorCode(failure) == ErrorCode.ARCHIVE_CORRUPT) {
      LOGGER.warn("A Kafka consumer of log {} cannot continue: {}", log, failure.getMessage());
    }
    response.setErrorCode(Results.convertFailure(failure, PartitionFetch::convertCode).code());
    return CompletableFuture.allOf();
  }

  /**
   * OFFSET_OUT_OF_RANGE makes a consumer skip to either end of the log, so it must be true. Of the
   * codes for a temporary failure, only NOT_LEADER_OR_FOLLOWER is retried by every client.
   */
  private static Errors convertCode(ErrorCode code) {
    return switch (code) {
      case OFFSET_TRIMMED, OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case OFFSET_LOST, ARCHIVE_CORRUPT -> Errors.CORRUPT_MESSAGE;
      default -> Errors.NOT_LEADER_OR_FOLLOWER;
    };
  }
}
