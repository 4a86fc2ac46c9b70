package io.chainlog.bench.chainlog;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.protocol.ErrorCode;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Drives a cluster through the public API of the Java client. */
public final class ChainlogDriver implements Driver {
  /** Keys of {@link Endpoint#settings}. */
  static final String CA_FILE = "ca_file";

  static final String CREDENTIAL_FILE = "credential_file";

  static final String GATEWAY_BOOTSTRAP = "gateway_bootstrap";

  private static final String BASE_OFFSETS = "base_offsets";

  /** The generator's own windows bound the memory, so the client never refuses for lack of it. */
  private static final int BUFFER_BYTES = 1 << 30;

  private final ClientRuntime runtime;
  private final ClientOptions appenderOptions;
  private final boolean usesGateways;
  private final String topic;

  /** By log, the entries that precede the run, which sees offsets relative to them. */
  private final long[] baseOffsets;

  private final Map<Integer, LogName> logNames = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();

  public ChainlogDriver(Endpoint endpoint, int threadCount) {
    this.topic = endpoint.topic();
    this.baseOffsets =
        Arrays.stream(endpoint.settings().getOrDefault(BASE_OFFSETS, "0").split(","))
            .mapToLong(Long::parseLong)
            .toArray();
    this.runtime = ClientRuntime.start(createLoadOptions(endpoint, threadCount));
    this.usesGateways = endpoint.settings().containsKey(GATEWAY_BOOTSTRAP);
    String appenderBootstrap =
        endpoint.settings().getOrDefault(GATEWAY_BOOTSTRAP, endpoint.bootstrap());
    this.appenderOptions =
        createLoadOptions(new Endpoint(appenderBootstrap, topic, endpoint.settings()), threadCount);
  }

  private static ClientOptions createLoadOptions(Endpoint endpoint, int threadCount) {
    return createOptions(endpoint)
        .setThreadCount(threadCount)
        .setAppendTimeout(ClientOptions.UNLIMITED_TIMEOUT)
        .setBufferBytes(BUFFER_BYTES)
        .build();
  }

  static Endpoint addBaseOffsets(Endpoint endpoint, LongStream offsets) {
    return endpoint.withSetting(
        BASE_OFFSETS, offsets.mapToObj(Long::toString).collect(Collectors.joining(",")));
  }

  static ClientOptions.Builder createOptions(Endpoint endpoint) {
    ClientOptions.Builder options = ClientOptions.builder(endpoint.bootstrap());
    String caFile = endpoint.settings().get(CA_FILE);
    if (caFile != null) {
      options.setTrustedCertificates(Path.of(caFile));
    }
    String credentialFile = endpoint.settings().get(CREDENTIAL_FILE);
    if (credentialFile != null) {
      options.setCredentialFile(Path.of(credentialFile));
    }
    return options;
  }

  @Override
  public ScheduledExecutorService getThread(int threadIndex) {
    return runtime.getEventLoop(threadIndex);
  }

  @Override
  public Appender createAppender(int threadIndex, int clientIndex) {
    return new Client(
        runtime.createIsolatedClient(
            EntryIds.formatClientId(clientIndex), threadIndex, appenderOptions));
  }

  @Override
  public Reader createReader(int threadIndex) {
    return new Client(runtime.createClient("bench-reader", threadIndex));
  }

  @Override
  public long getResendCount() {
    return runtime.getResendCount();
  }

  @Override
  public Optional<String> findFirstFailure() {
    return Optional.ofNullable(firstFailure.get());
  }

  @Override
  public void close() {
    runtime.closeImmediately();
  }

  private LogName getLogName(int log) {
    LogName name = logNames.get(log);
    return name != null ? name : logNames.computeIfAbsent(log, _ -> new LogName(topic, log));
  }

  private long getBaseOffset(int log) {
    return log < baseOffsets.length ? baseOffsets[log] : 0;
  }

  private long convertResult(int log, AppendResult result) {
    if (result.isAcknowledged()) {
      return result.offset() - getBaseOffset(log);
    }
    firstFailure.compareAndSet(
        null, result.status() + " " + result.errorCode() + ": " + result.message());
    return result.status() == AppendResult.Status.REFUSED
        ? AppendHistory.REFUSED
        : AppendHistory.UNKNOWN;
  }

  private void visitEntry(int log, LogEntry entry, EntryVisitor visitor) {
    ByteBuffer payload = entry.getPayloadBuffer();
    visitor.visitEntry(
        entry.getOffset() - getBaseOffset(log),
        EntryIds.parseClientId(entry.getClientId()),
        entry.getRequestId(),
        payload.array(),
        payload.arrayOffset(),
        payload.remaining());
  }

  private final class Client implements Appender, Reader {
    private final ChainlogClient client;

    Client(ChainlogClient client) {
      this.client = client;
    }

    @Override
    public CompletableFuture<?> connectLogs(int[] logs) {
      // One connection to a gateway serves all logs.
      return CompletableFuture.allOf(
          Arrays.stream(logs)
              .limit(usesGateways ? 1 : logs.length)
              .mapToObj(log -> client.connectToHead(getLogName(log)))
              .toArray(CompletableFuture[]::new));
    }

    @Override
    public void sendAppend(int log, long requestId, byte[] payload, LongConsumer onResult) {
      client.append(
          getLogName(log),
          requestId,
          payload,
          result -> onResult.accept(convertResult(log, result)));
    }

    @Override
    public void dropConnections() {
      client.dropConnections();
    }

    @Override
    public Appender withClientIndex(int clientIndex) {
      return new Client(client.withClientId(EntryIds.formatClientId(clientIndex)));
    }

    @Override
    public CompletableFuture<Long> fetchLatestOffset(int log) {
      return client
          .getLatestOffset(getLogName(log))
          .thenApply(offset -> offset - getBaseOffset(log));
    }

    @Override
    public CompletableFuture<Long> fetchStartOffset(String member, int log) {
      return client
          .getOffsetRangeFromMember(member, getLogName(log))
          .thenApply(range -> Math.max(0, range.startOffset() - getBaseOffset(log)));
    }

    @Override
    public CompletableFuture<List<String>> listMembers(int log) {
      return client
          .getRoutes(topic)
          .thenApply(
              routes -> {
                if (routes.get(log).addresses().isEmpty()) {
                  throw new IllegalStateException("log " + log + " has no serving member");
                }
                return routes.get(log).addresses();
              });
    }

    @Override
    public CompletableFuture<?> readEntries(
        @Nullable String member, int log, long fromOffset, int maxEntries, EntryVisitor visitor) {
      CompletableFuture<ReadResult> read =
          member == null
              ? client.read(getLogName(log), fromOffset + getBaseOffset(log), maxEntries)
              : client.readFromMember(
                  member, getLogName(log), fromOffset + getBaseOffset(log), maxEntries);
      return read.handle(
          (result, failure) -> {
            if (failure == null) {
              result.entries().forEach(entry -> visitEntry(log, entry, visitor));
            } else if (!isPastEnd(failure)) {
              throw new CompletionException(failure);
            }
            return true;
          });
    }

    @Override
    public CompletableFuture<Boolean> containsRequest(int log, int clientIndex, long requestId) {
      return client
          .findRequest(getLogName(log), EntryIds.formatClientId(clientIndex), requestId)
          .thenApply(offset -> offset >= 0);
    }

    @Override
    public Subscription subscribeLog(
        int log, long fromOffset, EntryVisitor visitor, Consumer<Throwable> onFailure) {
      var subscription =
          client.subscribe(
              getLogName(log),
              StartPosition.atOffset(fromOffset + getBaseOffset(log)),
              new SubscriptionListener() {
                @Override
                public void handleEntry(LogEntry entry) {
                  visitEntry(log, entry, visitor);
                }

                @Override
                public void handleError(ChainlogException error) {
                  onFailure.accept(error);
                }
              });
      return new Subscription(subscription::pauseDelivery, subscription::close);
    }

    /** This refusal is an answer: it says that the log ends before the offset. */
    private static boolean isPastEnd(Throwable failure) {
      return Failures.unwrapFailure(failure) instanceof ChainlogException exception
          && exception.getErrorCode() == ErrorCode.OFFSET_OUT_OF_RANGE;
    }
  }
}
