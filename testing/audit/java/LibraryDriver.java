import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.queue.DiskQueue;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Turns lines of standard input into calls of the client library, and prints their results. It
 * makes no decisions and no checks. Arguments: MODE BOOTSTRAP TOPIC CLIENT_ID [QUEUE_DIRECTORY].
 */
final class LibraryDriver {
  private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final ClientOptions.Builder options;
  private final String topic;
  private final String clientId;
  private int submittedCount;

  private LibraryDriver(String bootstrap, String topic, String clientId) {
    this.options = ClientOptions.builder(bootstrap);
    this.topic = topic;
    this.clientId = clientId;
    if (System.getenv("CHAINLOG_CA_FILE") != null) {
      options.setTrustedCertificates(Path.of(System.getenv("CHAINLOG_CA_FILE")));
      options.setCredentialFile(Path.of(System.getenv("CHAINLOG_CREDENTIAL_FILE")));
    }
  }

  public static void main(String[] arguments) throws Exception {
    var driver = new LibraryDriver(arguments[1], arguments[2], arguments[3]);
    switch (arguments[0]) {
      case "queue" -> driver.enqueueEvents(Path.of(arguments[4]));
      case "shared-queue" -> driver.enqueueConcurrently(Path.of(arguments[4]));
      case "devices" -> driver.appendForDevices();
      case "producer" -> driver.appendEvents();
      case "checkpoints" -> driver.accessCheckpoints();
      default -> throw new IllegalArgumentException("unknown mode=" + arguments[0]);
    }
  }

  /** Input: LOG PAYLOAD. At its end, the queue is drained. */
  private void enqueueEvents(Path directory) throws IOException, InterruptedException {
    try (var queue = openQueue(directory)) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        System.out.println(queue.enqueueEvent(parseLog(fields[0]), fields[1].getBytes(UTF_8)));
      }
      drainQueue(queue);
    }
  }

  /** Input: THREAD LOG PAYLOAD. Output: the process id, and then each confirmed payload. */
  private void enqueueConcurrently(Path directory) throws Exception {
    System.out.println(ProcessHandle.current().pid());
    var threads = new HashMap<String, ExecutorService>();
    var results = new ArrayList<Future<?>>();
    try (var queue = openQueue(directory)) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        Callable<?> call =
            () -> {
              queue.enqueueEvent(parseLog(fields[1]), fields[2].getBytes(UTF_8));
              System.out.println(fields[2]);
              return null;
            };
        results.add(
            threads
                .computeIfAbsent(fields[0], unused -> Executors.newSingleThreadExecutor())
                .submit(call));
      }
      threads.values().forEach(ExecutorService::close);
      for (Future<?> result : results) {
        result.get();
      }
      drainQueue(queue);
    }
  }

  private DiskQueue openQueue(Path directory) throws IOException {
    return DiskQueue.open(directory, 1L << 30, options.build(), clientId, result -> {});
  }

  private static void drainQueue(DiskQueue queue) throws IOException, InterruptedException {
    if (!queue.waitUntilSent(Duration.ofHours(1))) {
      throw new IOException("the queue has pendingBytes=" + queue.getPendingBytes());
    }
  }

  /** Input: LOG PAYLOAD. The timeout is shorter than most faults. */
  private void appendEvents() throws IOException {
    options.setAppendTimeout(Duration.ofMillis(300));
    try (var client = ChainlogClient.connect(options.build(), clientId)) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        synchronized (this) {
          int index = submittedCount++;
          client.append(
              parseLog(fields[0]), fields[1].getBytes(UTF_8), result -> printResult(index, result));
        }
      }
    }
  }

  /** Input: CLIENT_ID LOG PAYLOAD. Each client id has its own connections. */
  private void appendForDevices() throws IOException {
    var clients = new HashMap<String, ChainlogClient>();
    try (var runtime = ClientRuntime.start(options.build())) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        int index = submittedCount++;
        clients
            .computeIfAbsent(fields[0], runtime::createClient)
            .append(
                parseLog(fields[1]),
                fields[2].getBytes(UTF_8),
                result -> printResult(index, result));
      }
    }
  }

  private synchronized void printResult(int index, AppendResult result) {
    System.out.println(index + " " + result.offset() + " " + submittedCount + " " + result.status());
  }

  /** Input: STORE OPERATION NAME OFFSET. Output: OK or an error code, and the offset. */
  private void accessCheckpoints() throws IOException {
    var stores = new HashMap<String, CheckpointStore>();
    var log = new LogName(topic, 0);
    try (var client = ChainlogClient.connect(options.build(), clientId)) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] fields = line.split(" ");
        var store = stores.computeIfAbsent(fields[0], unused -> new CheckpointStore(client));
        long offset = Long.parseLong(fields[3]);
        try {
          switch (fields[1]) {
            case "load" -> offset = store.loadOffset(fields[2], log).join().orElse(-1);
            case "save" -> store.saveOffset(fields[2], log, offset).join();
            case "reset" -> store.resetOffset(fields[2], log, offset).join();
            default -> throw new IllegalArgumentException("unknown operation=" + fields[1]);
          }
          System.out.println("OK " + offset);
        } catch (CompletionException e) {
          System.out.println(ChainlogException.findErrorCode(e) + " " + offset);
        }
      }
    }
  }

  private LogName parseLog(String index) {
    return new LogName(topic, Integer.parseInt(index));
  }
}
