package io.chainlog.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.chainlog.bench.workload.Workload;
import io.chainlog.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  private static final Workload SKEWED =
      WorkloadParser.parseWorkload(
          """
          {"cluster": {"logs": 4}, "log_skew": 1, "clients": {"count": 101, "skew": 0.5, "logs_per_client": 2}}
          """);

  @Test
  void logSkewFixesEachLogsShareWhateverTheClientSkew() {
    var plan = new TrafficPlan(SKEWED, Shard.WHOLE);
    var shares = new double[4];
    for (int client = 0; client < 101; client++) {
      for (int log : plan.listLogs(client)) {
        shares[log] += plan.getShare(client, log);
      }
    }

    assertThat(shares).containsExactly(new double[] {0.48, 0.24, 0.16, 0.12}, within(1e-9));
    assertThat(plan.getShare(0, 0) / plan.getShare(8, 0)).isCloseTo(3, within(1e-9));
  }

  @Test
  void assignsEveryClientAndLogToExactlyOneShard() {
    var clients = new ArrayList<Integer>();
    var logs = new ArrayList<Integer>();
    for (int shardIndex = 0; shardIndex < 3; shardIndex++) {
      var plan = new TrafficPlan(SKEWED, new Shard(shardIndex, 3));
      Arrays.stream(plan.getShard().listOwnedLogs(4)).forEach(logs::add);
      for (int workerIndex = 0; workerIndex <= shardIndex; workerIndex++) {
        for (int client : plan.listClients(workerIndex, shardIndex + 1)) {
          assertThat(plan.findShardIndex(client)).isEqualTo(shardIndex);
          clients.add(client);
        }
      }
    }

    assertThat(clients)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 101).boxed().toList());
    assertThat(logs).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void balancesAppendsAndReadersAcrossShards() {
    Workload workload =
        WorkloadParser.parseWorkload(
            """
            {"cluster": {"logs": 16}, "log_skew": 0.5, "clients": {"count": 2000, "skew": 0.5}}
            """);
    var shares = new double[16];
    for (int shardIndex = 0; shardIndex < 16; shardIndex++) {
      var plan = new TrafficPlan(workload, new Shard(shardIndex, 16));
      var logs = new ArrayList<Integer>();
      for (int client : plan.listClients(0, 1)) {
        logs.add(plan.listLogs(client)[0]);
        shares[shardIndex] += plan.getShare(client, logs.getLast());
      }
      assertThat(logs).contains(plan.getShard().listOwnedLogs(16)[0]);
    }

    // Shard 0 reads the hottest log, and shard 15 the coldest.
    assertThat(shares[0]).isLessThan(shares[1]);
    assertThat(shares[1]).isLessThan(shares[15]);
    assertThat(Arrays.stream(shares).max().orElseThrow()).isLessThan(1.2 / 16);
  }

  @Test
  void balancesTheShardsOfTheNextSize() throws IOException {
    Workload workload =
        WorkloadParser.parseWorkload(Files.readString(Path.of("workloads/next-size.json")));
    int shardCount = 100;
    var plan = new TrafficPlan(workload, new Shard(0, shardCount));
    var appendShares = new double[shardCount];
    var readShares = new double[shardCount];
    for (int client = 0; client < workload.clients().count(); client++) {
      for (int log : plan.listLogs(client)) {
        appendShares[plan.findShardIndex(client)] += plan.getShare(client, log);
        readShares[plan.getShard().findOwnerIndex(log)] += plan.getShare(client, log);
      }
    }
    assertThat(Arrays.stream(appendShares).max().orElseThrow()).isLessThan(1.1 / shardCount);
    assertThat(Arrays.stream(readShares).max().orElseThrow()).isLessThan(2.0 / shardCount);
  }

  @Test
  void weightsDeliverySamplesByTheTrafficOfTheirLog() {
    double[] expectedShares = {0.48, 0.24, 0.16, 0.12};
    for (int log = 0; log < 4; log++) {
      var plan = new TrafficPlan(SKEWED, new Shard(log, 16));
      double sampledShare = 0;
      for (int client : plan.listShardClients()) {
        for (int clientLog : plan.listLogs(client)) {
          sampledShare += clientLog == log ? plan.getShare(client, log) : 0;
        }
      }

      assertThat(sampledShare * plan.getDeliveryWeight(log))
          .isCloseTo(expectedShares[log], withinPercentage(20));
      assertThat(new TrafficPlan(SKEWED, Shard.WHOLE).getDeliveryWeight(log)).isEqualTo(1);
    }
  }

  @Test
  void boundsTheDeliveryWeightOfALogThatOverloadsItsOwner() {
    Workload workload =
        WorkloadParser.parseWorkload(
            """
            {"cluster": {"logs": 4}, "log_skew": 2, "clients": {"count": 4000, "skew": 1}}
            """);

    assertThat(new TrafficPlan(workload, new Shard(0, 20)).getDeliveryWeight(0)).isBetween(1L, 50L);
  }

  @Test
  void balancesShardsWhoseClientsAppendToEveryLog() {
    Workload workload =
        WorkloadParser.parseWorkload(
            """
            {"cluster": {"logs": 64}, "clients": {"count": 1000, "skew": 0.5, "logs_per_client": 64}}
            """);

    for (int shardIndex = 0; shardIndex < 16; shardIndex++) {
      var plan = new TrafficPlan(workload, new Shard(shardIndex, 16));
      double share =
          Arrays.stream(plan.listShardClients())
              .mapToDouble(client -> 64 * plan.getShare(client, 0))
              .sum();
      assertThat(share).isCloseTo(1.0 / 16, withinPercentage(3));
    }
  }

  @Test
  void givesClientsToEachOfManyShards() {
    Workload workload =
        WorkloadParser.parseWorkload(
            """
            {"cluster": {"logs": 64}, "clients": {"count": 5000, "skew": 0.4, "logs_per_client": 64}}
            """);

    for (int shardIndex = 0; shardIndex < 60; shardIndex++) {
      var plan = new TrafficPlan(workload, new Shard(shardIndex, 60));
      double share =
          Arrays.stream(plan.listShardClients())
              .mapToDouble(client -> 64 * plan.getShare(client, 0))
              .sum();
      // Three readers of a log cost 0.3 of its appends, and four shards own two logs.
      double readerShare = 0.3 * plan.getShard().listOwnedLogs(64).length / 64;
      assertThat(share + readerShare).isCloseTo(1.3 / 60, withinPercentage(3));
    }
  }

  @Test
  void arrivalsArePoissonAtEachPhasesRate() {
    Workload workload =
        WorkloadParser.parseWorkload(
            """
            {"phases": [{"duration_s": 10, "appends_per_s": 1000}, {"duration_s": 1, "appends_per_s": 0},
              {"duration_s": 10, "appends_per_s": 10000}]}
            """);
    var arrivals =
        new PoissonArrivals(
            workload.phases(), Workload.Phase::appendsPerS, new SplittableRandom(1));
    var counts = new int[3];
    int longGapCount = 0;
    while (arrivals.getNextNanos() != PoissonArrivals.NEVER) {
      long timeNanos = arrivals.takeArrival();
      counts[workload.findPhaseIndex(timeNanos)]++;
      longGapCount +=
          workload.findPhaseIndex(timeNanos) == 2 && arrivals.getNextNanos() - timeNanos > 100_000
              ? 1
              : 0;
    }

    assertThat(counts[0]).isCloseTo(10_000, withinPercentage(4));
    assertThat(counts[1]).isZero();
    assertThat(counts[2]).isCloseTo(100_000, withinPercentage(2));
    assertThat((double) longGapCount / counts[2]).isCloseTo(1 / Math.E, within(0.01));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequential", "sparse", "shuffled"})
  void recognizesItsEntriesAndEveryChangedByte(String order) {
    var codec =
        new EntryCodec(
            WorkloadParser.parseWorkload(
                "{\"clients\": {\"request_ids\": \"%s\"}, \"payload_bytes\": {\"min\": 16, \"max\": 70}}"
                    .formatted(order)));
    var requestIds = new ArrayList<Long>();
    for (int sequence = 0; sequence < 200; sequence++) {
      long entryId = EntryIds.createEntryId(7, sequence);
      long requestId = codec.getRequestId(entryId);
      byte[] payload = codec.createPayload(entryId, 123);
      requestIds.add(requestId);

      assertThat(payload.length).isBetween(16, 70);
      assertThat(codec.identifyEntry(7, requestId, payload, 0, payload.length)).isEqualTo(entryId);
      assertThat(codec.getIntendedNanos(entryId, payload, 0, payload.length)).isEqualTo(123);
      assertThat(codec.identifyEntry(8, requestId, payload, 0, payload.length))
          .isEqualTo(EntryIds.INVALID);
      payload[sequence % payload.length] ^= 1;
      assertThat(codec.identifyEntry(7, requestId, payload, 0, payload.length))
          .isEqualTo(EntryIds.INVALID);
    }

    assertThat(requestIds).doesNotHaveDuplicates().allMatch(requestId -> requestId >= 0);
    assertThat(requestIds.stream().sorted().toList().equals(requestIds))
        .isEqualTo(!order.equals("shuffled"));
    assertThat(requestIds.getLast() == 199).isEqualTo(order.equals("sequential"));
  }

  @Test
  void payloadsAreIncompressible() {
    var codec = new EntryCodec(WorkloadParser.parseWorkload("{}"));
    ByteBuffer payloads = ByteBuffer.allocate(100 * 1024);
    for (int sequence = 0; sequence < 100; sequence++) {
      payloads.put(codec.createPayload(EntryIds.createEntryId(0, sequence), sequence));
    }
    try (var deflater = new Deflater(Deflater.BEST_COMPRESSION)) {
      deflater.setInput(payloads.array());
      deflater.finish();
      assertThat(deflater.deflate(new byte[200 * 1024])).isGreaterThanOrEqualTo(100 * 1024);
    }
  }
}
