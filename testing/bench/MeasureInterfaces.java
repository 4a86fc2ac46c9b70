import module java.base;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.queue.DiskQueue;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.LocalCluster;
import io.netty.buffer.ByteBufAllocator;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.chainlog.platform.EventLoops;
import java.net.http.HttpClient;

/** The cases of {@code measure-interfaces}. Appends are a closed loop on one log, and on one node. */
final class MeasureInterfaces {
  static final LogName LOG = new LogName("default", 0);
  static final int CONNECTION_COUNT = 32;
  static final int BATCH_CALLER_COUNT = 8;

  /** One call, which returns how many operations have succeeded. */
  interface Operation {
    long runOperation(long index) throws Exception;
  }

  final MeasureIsolation clients = new MeasureIsolation();
  final LongAdder successCount = new LongAdder();
  Path directory;
  Duration duration;
  String token;

  /** Takes the cluster's directory, the seconds to measure, and the cases. */
  void main(String[] arguments) throws Exception {
    directory = Path.of(arguments[0]);
    duration = Duration.ofSeconds(Integer.parseInt(arguments[1]));
    clients.cluster = LocalCluster.openCluster(directory);
    token = clients.issueCredential();
    for (String name : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      String[] fields = name.split(":");
      String clientId = name.replace(':', '-') + "-" + System.nanoTime();
      String result =
          switch (fields[0]) {
            case "https" -> measureConnections(clientId);
            case "native" -> measureNative(clientId, Integer.parseInt(fields[1]));
            case "batch" -> measureBatches(clientId, Integer.parseInt(fields[1]));
            case "queue" ->
                measureQueue(clientId, Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
            case "replay" -> measureReplay(clientId, Integer.parseInt(fields[1]));
            default -> throw new IllegalArgumentException("unknown case=" + name);
          };
      IO.println("%-16s %s".formatted(name, result));
    }
    Runtime.getRuntime().halt(0);
  }

  /** Each append has a full handshake. Meanwhile one open connection asks for the health. */
  String measureConnections(String clientId) throws Exception {
    String address = clients.cluster.getNodes().getFirst().getHttpAddress();
    HttpClient http = clients.createHttpClient();
    var healthRequest =
        java.net.http.HttpRequest.newBuilder(URI.create("https://" + address + "/health")).build();
    var healthMs = new CopyOnWriteArrayList<Double>();
    SslContext tls =
        SslContextBuilder.forClient()
            .trustManager(clients.getAuthorityFile().toFile())
            .endpointIdentificationAlgorithm(null)
            .build();
    EventLoopGroup group = EventLoops.createGroup("load", 8);
    var operations = new ArrayList<Operation>();
    operations.add(
        _ -> {
          long startNanos = System.nanoTime();
          http.send(healthRequest, java.net.http.HttpResponse.BodyHandlers.discarding());
          healthMs.add((System.nanoTime() - startNanos) / 1e6);
          Thread.sleep(10);
          return 0;
        });
    for (int caller = 0; caller < CONNECTION_COUNT; caller++) {
      String request =
          "POST /v1/topics/default/append?log=0&client_id=%s-%d&request_id=%%d HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: 1000\r\n\r\n%s"
              .formatted(clientId, caller, token, "x".repeat(1000));
      operations.add(index -> sendOnNewConnection(group, tls, address, request.formatted(index)));
    }
    String rate = measureRate(operations);
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    List<Double> sorted = healthMs.stream().skip(healthMs.size() / 2).sorted().toList();
    return "%s, health p50 %.1f ms, max %.1f ms"
        .formatted(rate, sorted.get(sorted.size() / 2), sorted.getLast());
  }

  /** Without a peer's name, the client resumes no session. */
  static long sendOnNewConnection(
      EventLoopGroup group, SslContext tls, String address, String request) throws Exception {
    var response = new StringBuffer();
    URI uri = URI.create("https://" + address);
    Channel channel =
        new Bootstrap()
            .group(group)
            .channelFactory(EventLoops::createSocketChannel)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel added) {
                    added
                        .pipeline()
                        .addLast(
                            tls.newHandler(ByteBufAllocator.DEFAULT),
                            new SimpleChannelInboundHandler<ByteBuf>() {
                              @Override
                              protected void channelRead0(
                                  ChannelHandlerContext context, ByteBuf bytes) {
                                response.append(bytes.toString(StandardCharsets.UTF_8));
                              }
                            });
                  }
                })
            .connect(uri.getHost(), uri.getPort())
            .sync()
            .channel();
    channel.writeAndFlush(Unpooled.copiedBuffer(request, StandardCharsets.UTF_8));
    channel.closeFuture().sync();
    return response.indexOf("\"acknowledged\"") >= 0 ? 1 : 0;
  }

  String measureNative(String clientId, int payloadBytes) throws Exception {
    var payload = new byte[payloadBytes];
    try (ChainlogClient client = clients.connectClient(token, clientId)) {
      return measureRate(
          List.of(
              index -> {
                client.append(
                    LOG, index, payload, result -> successCount.add(result.isAcknowledged() ? 1 : 0));
                return 0;
              }));
    }
  }

  /** A batch has 1 MB of payloads, or 10,000 entries. */
  String measureBatches(String clientId, int payloadBytes) throws Exception {
    int entryCount = Math.clamp(1_000_000 / payloadBytes, 1, 10_000);
    var operations = new ArrayList<Operation>();
    String lineEnd = ",\"payload\":\"" + "x".repeat(payloadBytes) + "\"}\n";
    for (int caller = 0; caller < BATCH_CALLER_COUNT; caller++) {
      // Each client has one thread for all its connections.
      HttpClient http = clients.createHttpClient();
      String target = "default/append-batch?log=0&client_id=%s-%d".formatted(clientId, caller);
      operations.add(
          index -> {
            var body = new StringBuilder(entryCount * (lineEnd.length() + 30));
            for (int line = 0; line < entryCount; line++) {
              body.append("{\"request_id\":").append(index * entryCount + line).append(lineEnd);
            }
            byte[] bytes = body.toString().getBytes(StandardCharsets.UTF_8);
            return clients.postBody(http, token, 0, target, bytes).join() ? entryCount : 0;
          });
    }
    return measureRate(operations);
  }

  String measureQueue(String clientId, int threadCount, int payloadBytes) throws Exception {
    var payload = new byte[payloadBytes];
    try (DiskQueue queue =
        DiskQueue.open(
            directory.resolveSibling(clientId),
            Long.MAX_VALUE / 2,
            clients.cluster.createClientOptions().setCredential(token).build(),
            clientId,
            _ -> {})) {
      Operation enqueue =
          _ -> {
            queue.enqueueEvent(LOG, payload);
            return 1;
          };
      return measureRate(Collections.nCopies(threadCount, enqueue));
    }
  }

  /**
   * Stores 1.2 GB in rounds of 448 entries, divided among the logs of a new topic. It then replays
   * the 70% of each log that no cache holds, with one subscription at a time, twice.
   */
  String measureReplay(String topic, int logCount) throws Exception {
    clients
        .cluster
        .getAdminClient()
        .sendRequest(
            new AdminRequest.CreateTopic(topic, logCount, 3, 2, 0, 0), AdminResponse.Result.class);
    var payload = new byte[1000];
    int entryCount = 448 * 2700;
    try (ChainlogClient client = clients.connectClient(token, topic)) {
      for (int round = 0; round < entryCount / 448; round++) {
        IntStream.range(0, 448)
            .mapToObj(index -> client.append(new LogName(topic, index * logCount / 448), payload))
            .toList()
            .forEach(result -> result.join().getOffsetOrThrow());
      }
      long replayedCount = entryCount / logCount * 7L / 10;
      var rates = new ArrayList<Long>();
      for (int pass = 0; pass < 2; pass++) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < logCount; index++) {
          replayLog(client, new LogName(topic, index), replayedCount);
        }
        rates.add(replayedCount * logCount * 1_000_000 / (System.nanoTime() - startNanos));
      }
      return rates + " MB/s";
    }
  }

  static void replayLog(ChainlogClient client, LogName log, long entryCount) {
    var end = new CompletableFuture<Boolean>();
    var listener =
        new SubscriptionListener() {
          long receivedCount;

          @Override
          public void handleEntry(LogEntry entry) {
            if (++receivedCount == entryCount) {
              end.complete(true);
            }
          }

          @Override
          public void handleError(ChainlogException error) {
            end.completeExceptionally(error);
          }
        };
    try (Subscription _ = client.subscribe(log, StartPosition.atStart(), listener)) {
      end.join();
    }
  }

  /** Repeats each operation on a thread of its own. */
  String measureRate(List<Operation> operations) throws Exception {
    var isRunning = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var ends = new ArrayList<Future<?>>();
      for (Operation operation : operations) {
        ends.add(
            executor.submit(
                () -> {
                  for (long index = 0; isRunning.get(); index++) {
                    successCount.add(operation.runOperation(index));
                  }
                  return null;
                }));
      }
      Thread.sleep(duration);
      long earlierCount = successCount.sum();
      Thread.sleep(duration);
      long rate = (successCount.sum() - earlierCount) / duration.toSeconds();
      isRunning.set(false);
      for (Future<?> end : ends) {
        end.get();
      }
      return rate + "/s";
    }
  }
}
