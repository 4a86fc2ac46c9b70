import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.Destination;
import io.chainlog.client.TopicLayout;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Appends keyed events of 1 KiB for {@code measure-archive}, and prints a key that log 0 has. The
 * share of log N is proportional to 1 / (N + 1). Arguments: BOOTSTRAP TOPIC json|random COUNT.
 */
public final class AppendParcelEvents {
  private static final int CLIENT_COUNT = 4;
  private static final int PARCEL_COUNT = 9_000_000;
  private static final int EVENT_BYTES = 1024;
  private static final int WINDOW = 4096;
  private static final String[] STATUSES = {"collected", "sorted", "loaded", "in_transit", "held"};

  private AppendParcelEvents() {}

  public static void main(String[] arguments) {
    ClientOptions options = ClientOptions.builder(arguments[0]).build();
    int eventCount = Integer.parseInt(arguments[3]) / CLIENT_COUNT;
    IntStream.range(0, CLIENT_COUNT)
        .parallel()
        .mapToObj(
            index -> {
              try (var client = ChainlogClient.connect(options, "scanner-" + index)) {
                return appendEvents(client, arguments[1], arguments[2].equals("json"), eventCount);
              }
            })
        .toList()
        .forEach(System.out::println);
  }

  /** Returns the last key of log 0. {@code measure-archive} checks the number of entries. */
  private static String appendEvents(
      ChainlogClient client, String topic, boolean isJson, int eventCount) {
    TopicLayout layout = client.getTopicLayout(topic).join();
    var random = new SplittableRandom();
    var window = new Semaphore(WINDOW);
    String firstLogKey = "";
    for (int count = 0; count < eventCount; ) {
      String key = "parcel-" + random.nextInt(PARCEL_COUNT);
      Destination parcel = Destination.ofKey(topic, key);
      int logIndex = layout.selectLog(parcel).index();
      if (random.nextInt(logIndex + 1) == 0) {
        firstLogKey = logIndex == 0 ? key : firstLogKey;
        window.acquireUninterruptibly();
        client
            .append(parcel, count++, isJson ? createJson(key, random) : createRandomBytes(random))
            .whenComplete((_, _) -> window.release());
      }
    }
    return firstLogKey;
  }

  private static byte[] createRandomBytes(SplittableRandom random) {
    var bytes = new byte[EVENT_BYTES];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] createJson(String key, SplittableRandom random) {
    var json = new StringBuilder(EVENT_BYTES);
    json.append("{\"parcel\":\"").append(key);
    json.append("\",\"event_id\":\"").append(Long.toHexString(random.nextLong()));
    json.append("\",\"scans\":[");
    while (json.length() < EVENT_BYTES - 130) {
      json.append("{\"status\":\"").append(STATUSES[random.nextInt(STATUSES.length)]);
      json.append("\",\"depot\":\"depot-").append(random.nextInt(300));
      json.append("\",\"device\":\"scanner-").append(random.nextInt(20_000));
      json.append("\",\"time_ms\":").append(1_800_000_000_000L + random.nextInt(86_400_000));
      json.append(",\"weight_g\":").append(random.nextInt(30_000)).append("},");
    }
    json.setLength(json.length() - 1);
    json.append("]}");
    return json.repeat(' ', EVENT_BYTES - json.length()).toString().getBytes(UTF_8);
  }
}
