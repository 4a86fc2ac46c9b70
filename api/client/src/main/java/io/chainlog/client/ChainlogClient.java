package io.chainlog.client;

import io.chainlog.client.core.AppendSubmission;
import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.DetachableCallback;
import io.chainlog.client.core.LogSubscription;
import io.chainlog.client.core.PositionQueries;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends under one client id, and reads. Thread-safe.
 *
 * <p>Appends to one log get offsets in the order of the calls, from any thread and across retries
 * and failovers. Each ends with an {@link AppendResult}, never with an exception. One that fails
 * also ends the later appends to its log that were submitted before the application could see the
 * failure. The future of any other operation fails with {@link ChainlogException}. Futures complete
 * and callbacks run on the client's event loop, so they must not block.
 */
public final class ChainlogClient implements AutoCloseable {
  private final ClientHandle handle;
  private final String clientId;
  private final byte[] clientIdBytes;

  /** Null in a view. */
  private final @Nullable Runnable closeAction;

  private final @Nullable RelayedSender sender;

  ChainlogClient(ClientHandle handle, String clientId, @Nullable Runnable closeAction) {
    this(handle, clientId, closeAction, null);
  }

  private ChainlogClient(
      ClientHandle handle,
      String clientId,
      @Nullable Runnable closeAction,
      @Nullable RelayedSender sender) {
    this.sender = sender;
    this.handle = handle;
    this.clientId = clientId;
    this.clientIdBytes = Arguments.encodeClientId(clientId);
    this.closeAction = closeAction;
  }

  /** Creates a client with a {@link ClientRuntime} of its own, which closes with it. */
  public static ChainlogClient connect(ClientOptions options, String clientId) {
    Arguments.encodeClientId(clientId);
    return ClientRuntime.start(options).createClient(clientId, null, 0, true);
  }

  /**
   * Returns a view that appends as {@code otherClientId} over this client's connections and buffer,
   * for a gateway. A view is cheap, and closing it has no effect.
   */
  public ChainlogClient withClientId(String otherClientId) {
    return new ChainlogClient(handle, otherClientId, null);
  }

  /** Returns a view that appends for {@code relayedSender}, which needs an admin of all topics. */
  public ChainlogClient withSender(RelayedSender relayedSender) {
    return new ChainlogClient(handle, clientId, null, relayedSender);
  }

  /** Returns a view of a client that has the credential of this client's runtime. */
  public ChainlogClient getRuntimeClient() {
    return handle.runtime().getSharedClient().withClientId(clientId);
  }

  /** Makes {@link #close} wait for {@code operation} as it waits for an unfinished append. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  public void delayClose(CompletableFuture<?> operation) {
    handle.buffer().addOperations(1);
    operation.whenComplete((result, failure) -> handle.buffer().addOperations(-1));
  }

  public String getClientId() {
    return clientId;
  }

  /** Returns the thread on which this client's calls run without a thread switch. */
  public EventLoop getEventLoop() {
    return handle.loop();
  }

  /**
   * Returns an incomplete future like those of this client: a wait for it on one of the runtime's
   * event loops throws {@link IllegalStateException} instead of causing a deadlock.
   */
  public <T> CompletableFuture<T> createFuture() {
    return new EventLoopFuture<>(handle.runtime());
  }

  /**
   * Appends with one of the {@link AutomaticRequestIds}, which increase. An application that
   * repeats an append after its own restart must choose the request id instead.
   */
  public CompletableFuture<AppendResult> append(Destination destination, byte[] payload) {
    return append(NewEntry.of(destination, payload));
  }

  /** Appends an entry that may have headers, and a request id or an automatic one. */
  public CompletableFuture<AppendResult> append(NewEntry entry) {
    CompletableFuture<AppendResult> result = createFuture();
    submitAppend(entry, result::complete, result, null);
    return result;
  }

  /** The callback form of {@link #append(NewEntry)}. */
  public void append(NewEntry entry, Consumer<AppendResult> callback) {
    submitAppend(entry, callback, null, null);
  }

  /**
   * Like {@link #append(NewEntry, Consumer)}, but refused with {@code UNKNOWN_TOPIC} if the topic
   * was created again after {@link #getTopicLayout} returned {@code expectedLayout}.
   */
  public void appendToTopic(
      TopicLayout expectedLayout, NewEntry entry, Consumer<AppendResult> callback) {
    submitAppend(entry, callback, null, Objects.requireNonNull(expectedLayout, "expectedLayout"));
  }

  /** Appends unless the log holds {@code requestId}, in which case its offset is the result. */
  public CompletableFuture<AppendResult> append(
      Destination destination, long requestId, byte[] payload) {
    return append(NewEntry.of(destination, payload).withRequestId(requestId));
  }

  /** The callback form of {@link #append(Destination, byte[])}. */
  public void append(Destination destination, byte[] payload, Consumer<AppendResult> callback) {
    append(NewEntry.of(destination, payload), callback);
  }

  /**
   * The callback form of {@link #append(Destination, long, byte[])}. Every form copies {@code
   * payload} before it returns. A refusal for lack of buffer space runs {@code callback} at once.
   */
  public void append(
      Destination destination, long requestId, byte[] payload, Consumer<AppendResult> callback) {
    append(NewEntry.of(destination, payload).withRequestId(requestId), callback);
  }

  /** The blocking form of {@link #append(Destination, byte[])}. */
  public AppendResult appendAndWait(Destination destination, byte[] payload)
      throws InterruptedException {
    EventLoopFuture.checkMayBlock(handle.runtime());
    return ChainlogException.awaitResult(append(destination, payload));
  }

  /** The blocking form of {@link #append(Destination, long, byte[])}. */
  public AppendResult appendAndWait(Destination destination, long requestId, byte[] payload)
      throws InterruptedException {
    EventLoopFuture.checkMayBlock(handle.runtime());
    return ChainlogException.awaitResult(append(destination, requestId, payload));
  }

  /**
   * Appends encoded {@code entries} atomically at consecutive offsets, and returns the first one.
   * It is for gateways, which order and bound their own requests: it uses no buffer, and fails at
   * once with {@code PREDECESSOR_MISSING} unless {@code previousRequestId} is -1 or in the log.
   * After any other retryable failure, the outcome is unknown.
   *
   * @param entries see {@link EntryGroups}; the caller must not modify them
   */
  public CompletableFuture<Long> appendGroup(LogName log, long previousRequestId, byte[] entries) {
    return appendGroup(log, previousRequestId, Request.AppendGroup.NO_LIMIT, entries);
  }

  /**
   * Appends a group like {@link #appendGroup(LogName, long, byte[])}. A new one also fails with
   * {@code PREDECESSOR_MISSING} if its client has appended an id above {@code maxPriorRequestId}
   * with this method.
   */
  public CompletableFuture<Long> appendGroup(
      LogName log, long previousRequestId, long maxPriorRequestId, byte[] entries) {
    Arguments.checkRange("byte count of entries", entries.length, 1, EntryGroups.MAX_BYTES);
    EntryGroups.checkGroup(entries);
    return handle.callCore(
        core -> core.appendGroup(log, previousRequestId, maxPriorRequestId, entries, sender));
  }

  /**
   * Reads up to {@code maxEntries} entries, and at least one unless the log ends there. In a
   * compacted topic their offsets may skip, so continue after the last one's.
   */
  public CompletableFuture<ReadResult> read(LogName log, long fromOffset, int maxEntries) {
    checkReadRange(fromOffset, maxEntries);
    return handle.callCore(
        core -> core.getCompactedReader().readEntries(log, fromOffset, maxEntries));
  }

  /**
   * Returns the entry at {@code offset}, or empty if it is trimmed, lost, past the end or in the
   * compacted part.
   */
  public CompletableFuture<Optional<LogEntry>> findEntry(LogName log, long offset) {
    checkReadRange(offset, 1);
    return handle
        .<ReadResult>callCore(core -> core.read(log, offset, 1))
        .thenApply(result -> result.entries().stream().findFirst())
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code == ErrorCode.OFFSET_OUT_OF_RANGE
                      || (code != null && code.isEntryRemoved())
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Reads from the member at {@code address} only, so that replicas can be compared. */
  public CompletableFuture<ReadResult> readFromMember(
      String address, LogName log, long fromOffset, int maxEntries) {
    checkReadRange(fromOffset, maxEntries);
    return handle.callCore(core -> core.readFromMember(address, log, fromOffset, maxEntries));
  }

  /** Returns the next offset, which reflects every append acknowledged before this call. */
  public CompletableFuture<Long> getLatestOffset(LogName log) {
    return getOffsetRange(log).thenApply(LogRange::latestOffset);
  }

  public CompletableFuture<LogRange> getOffsetRange(LogName log) {
    return handle.callCore(core -> core.getOffsetRange(log));
  }

  /** Asks the member at {@code address} only. */
  public CompletableFuture<LogRange> getOffsetRangeFromMember(String address, LogName log) {
    return handle.callCore(core -> core.getOffsetRangeFromMember(address, log));
  }

  /**
   * Returns the offset to which a size limit of {@code byteCount} would trim the log now. For the
   * command line's preview; not a supported API.
   */
  public CompletableFuture<Long> findOffsetBySize(LogName log, long byteCount) {
    Arguments.checkNonNegative("byteCount", byteCount);
    return handle.callCore(core -> core.findOffsetBySize(log, byteCount));
  }

  /** Returns one page of the log's client index. For internal use; not a supported API. */
  public CompletableFuture<Response.RequestIdPage> listRequestIds(
      LogName log, long endOffset, boolean exact, byte[] resumeKey) {
    return handle.callCore(core -> core.listRequestIds(log, endOffset, exact, resumeKey));
  }

  /** Returns the first offset appended at or after {@code timestampMs}, else the latest offset. */
  public CompletableFuture<Long> findOffsetByTime(LogName log, long timestampMs) {
    return handle.callCore(core -> core.findOffsetByTime(log, timestampMs));
  }

  /**
   * Returns an offset below which no entry has an append time or a producer timestamp at or after
   * {@code timestampMs}. It is for gateways, and needs cluster version 4; not a supported API.
   */
  public CompletableFuture<Long> findOffsetByProducerTime(LogName log, long timestampMs) {
    return handle.callCore(core -> core.findOffsetByProducerTime(log, timestampMs));
  }

  /**
   * Returns the position of a reader whose next offset is {@code offset}. It has no fingerprint if
   * the log no longer knows that of the previous entry.
   */
  public CompletableFuture<ReadPosition> findPosition(LogName log, long offset) {
    return findPosition(log, StartPosition.atOffset(offset));
  }

  /** Returns the position at which a subscription would begin now. */
  public CompletableFuture<ReadPosition> findPosition(LogName log, StartPosition start) {
    return handle.callCore(core -> PositionQueries.findPosition(core, log, start));
  }

  /**
   * Fails with {@code HISTORY_CHANGED} if {@code position} belongs to another history of the log,
   * and with {@code OFFSET_TRIMMED} or {@code OFFSET_LOST} if the log can no longer tell.
   */
  public CompletableFuture<Void> checkPosition(LogName log, ReadPosition position) {
    return handle.callCore(core -> PositionQueries.checkPosition(core, log, position));
  }

  /** Returns the offset of a committed request, or -1. */
  public CompletableFuture<Long> findRequest(LogName log, String clientId, long requestId) {
    Arguments.encodeClientId(clientId);
    Arguments.checkNonNegative("requestId", requestId);
    return handle.callCore(core -> core.findRequest(log, clientId, requestId));
  }

  /** Returns the highest committed request id of {@code clientId}, or -1. */
  public CompletableFuture<Long> getHighestRequestId(LogName log, String clientId) {
    Arguments.encodeClientId(clientId);
    return handle.callCore(core -> core.getHighestRequestId(log, clientId));
  }

  /** Returns the number of logs of a topic, from the cached routes if there are any. */
  public CompletableFuture<Integer> getLogCount(String topic) {
    return handle.callCore(core -> core.getLogCount(topic));
  }

  /** Returns how a topic maps destinations to logs, from the cached routes if there are any. */
  public CompletableFuture<TopicLayout> getTopicLayout(String topic) {
    return handle.callCore(core -> core.getTopicLayout(topic));
  }

  /** Returns the cluster-wide id of a log, from the cached routes if there are any. */
  public CompletableFuture<Integer> getLogId(LogName log) {
    return handle.callCore(core -> core.getLogId(log));
  }

  /** Asks a node for the routes of a topic, by log index. */
  public CompletableFuture<List<LogRoute>> getRoutes(String topic) {
    return handle.callCore(core -> core.getRoutes(topic));
  }

  /** Opens the connection to the log's head ahead of the first append, and returns the route. */
  public CompletableFuture<LogRoute> connectToHead(LogName log) {
    return handle.callCore(core -> core.connectToHead(log));
  }

  /** Completes when a node of the cluster answers at {@code address}, even without controllers. */
  public CompletableFuture<Void> pingNode(String address) {
    return handle.callCore(core -> core.pingNode(address));
  }

  /** Completes when the node at {@code address} has had an answer from a controller majority. */
  public CompletableFuture<Void> confirmControllerContact(String address) {
    return handle.callCore(core -> core.confirmControllerContact(address));
  }

  /** Relays an operator's request to the controller leader. It is never executed twice. */
  public CompletableFuture<String> sendAdminRequest(String json) {
    return handle.callCore(core -> core.sendAdminRequest(json));
  }

  /** Like {@link #sendAdminRequest}, but avoids the last node, which may lack the controllers. */
  public CompletableFuture<String> resendAdminRequest(String json) {
    return handle.callCore(core -> core.resendAdminRequest(json));
  }

  /** Follows a log. Once it has found its first offset, it retries without a timeout. */
  public Subscription subscribe(LogName log, StartPosition start, SubscriptionListener listener) {
    Objects.requireNonNull(log.topic(), "topic");
    Objects.requireNonNull(start, "start");
    Objects.requireNonNull(listener, "listener");
    LogSubscription subscription = handle.core().createSubscription(log, listener);
    if (!handle.submitCall(() -> subscription.startDelivery(start))) {
      listener.handleError(ClientCore.createClosedFailure());
    }
    // A call on the loop overtakes the queued calls of other threads, so each applies the last
    // state.
    var isPaused = new AtomicBoolean();
    Runnable stateUpdate =
        () -> {
          if (isPaused.get()) {
            subscription.pauseDelivery();
          } else {
            subscription.resumeDelivery();
          }
        };
    return new Subscription() {
      @Override
      public void pauseDelivery() {
        isPaused.set(true);
        handle.runOnLoop(stateUpdate);
      }

      @Override
      public void resumeDelivery() {
        isPaused.set(false);
        handle.runOnLoop(stateUpdate);
      }

      @Override
      public boolean isBehindDownloads() {
        return subscription.isBehindDownloads();
      }

      @Override
      public void close() {
        handle.runOnLoop(subscription::close);
      }
    };
  }

  /** Closes this client's connections as a network failure would. Operations continue. */
  public void dropConnections() {
    handle.submitCall(handle.core()::dropConnections);
  }

  /**
   * Waits for the results of unfinished appends, at most for the append timeout, and then closes as
   * {@link #closeImmediately} does. On an event loop, or after an interrupt, it does not wait.
   */
  @Override
  public void close() {
    if (closeAction != null && !handle.runtime().isEventLoopThread()) {
      handle.buffer().waitUntilEmpty();
    }
    closeImmediately();
  }

  /**
   * Closes the connections. Unfinished appends end as refused or unknown, and other operations and
   * subscriptions fail.
   */
  public void closeImmediately() {
    if (closeAction != null) {
      closeAction.run();
    }
  }

  private void submitAppend(
      NewEntry newEntry,
      Consumer<AppendResult> callback,
      @Nullable Future<?> future,
      @Nullable TopicLayout expectedLayout) {
    Destination destination = newEntry.destination();
    long requestId = newEntry.requestId();
    Objects.requireNonNull(callback, "callback");
    boolean isOnLoop = handle.loop().inEventLoop();
    ClientCore core = handle.core();
    // Before the wait for space, which a failure of earlier appends ends.
    SubmissionGuard.Verdict verdict =
        handle.guard().checkSubmission(clientId, destination, isOnLoop);
    if (verdict.refuseSynchronously(requestId, callback)) {
      return;
    }
    LogName log = core.findLog(destination);
    byte[] entry;
    AppendBuffer.Reservation completion;
    try {
      entry = newEntry.encodeEntry(clientIdBytes);
      boolean mayBlock = !isOnLoop && !handle.runtime().isEventLoopThread();
      int payloadBytes = entry.length - EntryFormat.getPayloadIndex(entry, 0);
      completion = handle.buffer().reserveBytes(log, payloadBytes, mayBlock, requestId, callback);
    } catch (ChainlogException e) {
      callback.accept(AppendResult.createRefusal(requestId, e));
      return;
    }

    ChainlogException failure = verdict.failure();
    if (failure != null) {
      var refusal = new SubmissionGuard.PendingRefusal(clientId, log, failure, future);
      handle.refuseLater(
          refusal, () -> completion.accept(AppendResult.createRefusal(requestId, failure)));
      return;
    }
    var submission =
        new AppendSubmission(
            clientId,
            destination,
            entry,
            new ReservationCallback(completion),
            future,
            verdict.lastSeenFailure(),
            expectedLayout,
            completion::publishRequestId,
            sender);
    if (!handle.submitCall(() -> core.submitAppend(submission))) {
      completion.accept(AppendResult.createRefusal(requestId, ClientCore.createClosedFailure()));
    }
  }

  private record ReservationCallback(AppendBuffer.Reservation reservation)
      implements DetachableCallback {
    @Override
    public void accept(AppendResult result) {
      reservation.accept(result);
    }

    @Override
    public boolean isDetached() {
      return reservation.isDetached();
    }
  }

  private static void checkReadRange(long fromOffset, int maxEntries) {
    Arguments.checkNonNegative("fromOffset", fromOffset);
    Arguments.checkRange("maxEntries", maxEntries, 1, Integer.MAX_VALUE);
  }
}
