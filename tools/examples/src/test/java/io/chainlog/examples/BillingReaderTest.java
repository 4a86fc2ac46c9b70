package io.chainlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.NewEntry;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.AdminClient;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.protocol.Header;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BillingReaderTest {
  private static final int PARCEL_COUNT = 30_000;

  @TempDir private Path directory;

  @Test
  void billsEachParcelOnceAcrossCrashes() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createBuilder(directory.resolve("cluster"))
            .setNodeCount(3)
            .setLogCount(2)
            .build();
    try (LocalCluster cluster = LocalCluster.startCluster(options)) {
      appendParcels(cluster, 0, PARCEL_COUNT + 1);
      var random = new Random(1);
      for (int crash = 0; crash < 6; crash++) {
        runUntilKilled(cluster, () -> true, random.nextInt(20_000_000));
      }
      assertThat(queryNumber("SELECT count(*) FROM charges")).isBetween(1L, PARCEL_COUNT - 1L);

      runUntilKilled(
          cluster, () -> queryNumber("SELECT sum(next_offset) FROM positions") > PARCEL_COUNT, 0);
    }

    assertEachParcelBilledOnce();
  }

  @Test
  @Timeout(180)
  void billsEachParcelOnceWithThreeGroupMembersThatAreKilledInTurn() throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createBuilder(directory.resolve("cluster"))
            .setNodeCount(1)
            .setControllerCount(1)
            .setLogCount(6)
            .setServesKafka(true)
            .build();
    var members = new ArrayDeque<Process>();
    try (LocalCluster cluster = LocalCluster.startCluster(options)) {
      new BillingLedger(directory.resolve("billing.db")).close();
      int stepCount = 100;
      for (int step = 0; step < stepCount; step++) {
        while (members.size() < 3) {
          members.add(
              createReader(BillingGroupMember.class, cluster.getKafkaBootstrap())
                  .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                  .start());
        }
        int endIndex = (PARCEL_COUNT + 1) * (step + 1) / stepCount;
        appendParcels(cluster, (PARCEL_COUNT + 1) * step / stepCount, endIndex);
        if (step % 25 == 12) {
          members.remove().destroyForcibly().waitFor();
        }
        while (queryNumber("SELECT total(next_offset) FROM positions") < endIndex) {
          assertThat(members).allMatch(Process::isAlive);
          Thread.sleep(10);
        }
      }
    } finally {
      for (Process member : members) {
        member.destroyForcibly().waitFor();
      }
    }
    assertEachParcelBilledOnce();
  }

  @Test
  @Timeout(120)
  void billsEveryEventOfARecreatedTopic() throws Exception {
    try (LocalCluster cluster = startClusterWithOneLog()) {
      appendParcels(cluster, 10, 20);
      runGroupMemberUntil(cluster, "parcel-19");
      recreateTopic(cluster);
      appendParcels(cluster, 20, 50);
      runGroupMemberUntil(cluster, "parcel-49");
    }

    assertThat(queryNumber("SELECT count(DISTINCT parcel_id) FROM charges")).isEqualTo(40);
    assertThat(queryNumber("SELECT count(*) FROM charges")).isEqualTo(40);
  }

  @Test
  @Timeout(120)
  void billsALostAndRepeatedEventOnceByItsHeader() throws Exception {
    NewEntry event = createEvent("scan-1");

    billAcrossLoss(event, List.of(event, createEvent("scan-2")));

    assertThat(queryNumber("SELECT count(*) FROM charges WHERE parcel_id = 'parcel-1'"))
        .isEqualTo(2);
  }

  @Test
  @Timeout(120)
  void billsALostAndRepeatedRequestOnceWithoutAHeader() throws Exception {
    NewEntry event = createEvent("scan-1").withHeaders(List.of()).withRequestId(1);

    billAcrossLoss(event, List.of(event));

    assertThat(queryNumber("SELECT count(*) FROM charges WHERE parcel_id = 'parcel-1'"))
        .as("charges of one request")
        .isEqualTo(1);
  }

  /**
   * Like a restore, a re-created topic has lost entries and their ids, and continues after a gap.
   */
  private void billAcrossLoss(NewEntry lostEvent, List<NewEntry> laterEvents) throws Exception {
    try (LocalCluster cluster = startClusterWithOneLog()) {
      appendEvents(cluster, List.of(lostEvent));
      runGroupMemberUntil(cluster, "parcel-1");
      recreateTopic(cluster);
      appendEvents(cluster, laterEvents);
      appendParcels(cluster, 2, 3);
      runGroupMemberUntil(cluster, "parcel-2");
    }
  }

  private static NewEntry createEvent(String eventId) {
    return NewEntry.of(Destination.ofKey("default", "parcel-1"), "parcel-1,250".getBytes(UTF_8))
        .withHeaders(List.of(Header.ofText("event-id", eventId)));
  }

  private static void appendEvents(LocalCluster cluster, List<NewEntry> events) {
    try (var client = ChainlogClient.connect(cluster.createClientOptions().build(), "device")) {
      events.forEach(event -> client.append(event).join().getOffsetOrThrow());
    }
  }

  private LocalCluster startClusterWithOneLog() throws Exception {
    return LocalCluster.startCluster(
        LocalClusterOptions.createBuilder(directory.resolve("cluster"))
            .setNodeCount(1)
            .setControllerCount(1)
            .setLogCount(1)
            .setServesKafka(true)
            .build());
  }

  private static void recreateTopic(LocalCluster cluster) throws Exception {
    AdminClient admin = cluster.getAdminClient();
    admin.sendRequest(new AdminRequest.DeleteTopic("default", false), AdminResponse.Result.class);
    admin.sendRequest(
        new AdminRequest.CreateTopic("default", 1, 1, 1, 0, 0), AdminResponse.Result.class);
  }

  private void runGroupMemberUntil(LocalCluster cluster, String parcelId) throws Exception {
    new BillingLedger(directory.resolve("billing.db")).close();
    Process member =
        createReader(BillingGroupMember.class, cluster.getKafkaBootstrap())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      while (queryNumber("SELECT count(*) FROM charges WHERE parcel_id = '" + parcelId + "'")
          == 0) {
        assertThat(member.isAlive()).isTrue();
        Thread.sleep(10);
      }
    } finally {
      member.destroyForcibly().waitFor();
    }
  }

  private void assertEachParcelBilledOnce() throws SQLException {
    assertThat(queryNumber("SELECT count(*) FROM charges")).isEqualTo(PARCEL_COUNT);
    assertThat(queryNumber("SELECT count(DISTINCT parcel_id) FROM charges"))
        .isEqualTo(PARCEL_COUNT);
    assertThat(queryNumber("SELECT sum(cents) FROM charges")).isEqualTo(250L * PARCEL_COUNT);
    assertThat(queryNumber("SELECT count(*) FROM invalid_events")).isEqualTo(1);
  }

  private static void appendParcels(LocalCluster cluster, int firstIndex, int endIndex) {
    try (var client = ChainlogClient.connect(cluster.createClientOptions().build(), "scanner")) {
      IntStream.range(firstIndex, endIndex)
          .mapToObj(index -> index == 7 ? "no price" : "parcel-" + index + ",250")
          .map(event -> client.append(Destination.ofKey("default", event), event.getBytes(UTF_8)))
          .toList()
          .forEach(result -> result.join().getOffsetOrThrow());
    }
  }

  /** Sends SIGKILL {@code delayNanos} after the first transaction at which the condition holds. */
  private void runUntilKilled(LocalCluster cluster, Callable<Boolean> condition, long delayNanos)
      throws Exception {
    Process reader = createReader(BillingReader.class, cluster.getBootstrap()).start();
    var _ =
        CompletableFuture.runAsync(
            reader::destroyForcibly, CompletableFuture.delayedExecutor(60, TimeUnit.SECONDS));
    try (BufferedReader output = reader.inputReader(UTF_8)) {
      do {
        assertThat(output.readLine()).startsWith("log=");
      } while (!condition.call());
      LockSupport.parkNanos(delayNanos);
    } finally {
      reader.destroyForcibly().waitFor();
    }
  }

  private ProcessBuilder createReader(Class<?> mainClass, List<String> bootstrap) {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            String.join(",", bootstrap),
            "default",
            directory.resolve("billing.db").toString())
        .redirectErrorStream(true);
  }

  private long queryNumber(String sql) throws SQLException {
    try (var database = DriverManager.getConnection("jdbc:sqlite:" + directory + "/billing.db");
        var statement = database.createStatement();
        var row = statement.executeQuery(sql)) {
      row.next();
      return row.getLong(1);
    }
  }
}
