package io.chainlog.bench.traffic;

import io.chainlog.bench.workload.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Assigns logs to clients, a share of the rate to each pair of them, and clients to shards and
 * workers. Every process computes the same plan from the workload.
 *
 * <p>Log {@code l} has the Zipf rank {@code l + 1}, as has client {@code c}. A log that no client
 * uses gets no share.
 */
public final class TrafficPlan {
  /** An estimate of the work of reading and verifying an entry, relative to appending one. */
  private static final double DELIVERY_COST_RATIO = 0.1;

  /** Bounds the weight of a delivery sample, so that no single entry determines a percentile. */
  private static final double MIN_SAMPLED_FRACTION = 0.02;

  /** The clients that all owners together reserve. With routing by key, no two can share one. */
  private static final double MAX_RESERVED_FRACTION = 0.5;

  private final Workload workload;
  private final Shard shard;

  private final double[] clientWeights;

  /** A pair's share is its client's weight times this factor of its log. */
  private final double[] logFactors;

  /** Client indexes by descending share. A shard assigns its own to workers round-robin. */
  private final int[] clientsByShare;

  private final int[] shardIndexByClient;
  private final long[] deliveryWeights;

  public TrafficPlan(Workload workload, Shard shard) {
    this.workload = workload;
    this.shard = shard;
    this.clientWeights =
        IntStream.range(0, workload.clients().count())
            .mapToDouble(client -> computeZipfWeight(client, workload.clients().skew()))
            .toArray();
    this.logFactors = computeLogFactors();
    int clientCount = workload.clients().count();
    double[] shares = IntStream.range(0, clientCount).mapToDouble(this::getClientShare).toArray();
    this.clientsByShare =
        IntStream.range(0, clientCount)
            .boxed()
            .sorted(Comparator.comparingDouble(client -> -shares[client]))
            .mapToInt(Integer::intValue)
            .toArray();
    this.shardIndexByClient = assignShards(shares);
    this.deliveryWeights = computeDeliveryWeights();
  }

  public Workload getWorkload() {
    return workload;
  }

  public Shard getShard() {
    return shard;
  }

  /** Returns the distinct logs that a client appends to. */
  public int[] listLogs(int clientIndex) {
    var logs = new int[workload.clients().logsPerClient()];
    long first = (long) clientIndex * logs.length;
    Arrays.setAll(logs, index -> (int) ((first + index) % workload.cluster().logs()));
    return logs;
  }

  /** Returns the share of the whole rate that goes from a client to one of its logs. */
  public double getShare(int clientIndex, int log) {
    return clientWeights[clientIndex] * logFactors[log];
  }

  /** Returns the clients of one of this shard's {@code workerCount} workers. */
  public int[] listClients(int workerIndex, int workerCount) {
    int[] clients = listShardClients();
    return IntStream.iterate(workerIndex, rank -> rank < clients.length, rank -> rank + workerCount)
        .map(rank -> clients[rank])
        .toArray();
  }

  /** Returns this shard's clients by descending share. */
  public int[] listShardClients() {
    return Arrays.stream(clientsByShare)
        .filter(client -> shardIndexByClient[client] == shard.index())
        .toArray();
  }

  /** Returns the shard that runs a client of any kind, or -1 if the run has no such client. */
  public int findShardIndex(int clientIndex) {
    if (clientIndex >= EntryIds.FIRST_MARKER_CLIENT) {
      int index = clientIndex - EntryIds.FIRST_MARKER_CLIENT;
      return index < shard.count() ? index : -1;
    }
    if (clientIndex >= EntryIds.FIRST_PRELOAD_CLIENT) {
      return shard.findOwnerIndex(
          (clientIndex - EntryIds.FIRST_PRELOAD_CLIENT) / EntryIds.PRELOAD_CLIENTS_PER_LOG);
    }
    int clientCount = shardIndexByClient.length;
    return clientIndex >= 0 && clientIndex < clientCount * workload.clients().idsPerClient()
        ? shardIndexByClient[clientIndex % clientCount]
        : -1;
  }

  /** Returns whether an entry comes from a client of this shard. */
  public boolean isLocalEntry(long entryId) {
    return findShardIndex(EntryIds.getClientIndex(entryId)) == shard.index();
  }

  /** Returns how many entries of {@code log} each entry from this shard represents. */
  public long getDeliveryWeight(int log) {
    return deliveryWeights[log];
  }

  private long[] computeDeliveryWeights() {
    double[] totalShares = sumLogShares(clientsByShare);
    double[] localShares = sumLogShares(listShardClients());
    return IntStream.range(0, totalShares.length)
        .mapToLong(
            log -> localShares[log] == 0 ? 0 : Math.round(totalShares[log] / localShares[log]))
        .toArray();
  }

  private double[] sumLogShares(int[] clients) {
    var shares = new double[workload.cluster().logs()];
    for (int client : clients) {
      for (int log : listLogs(client)) {
        shares[log] += getShare(client, log);
      }
    }
    return shares;
  }

  /** Assigns each client, the busiest first, to the shard with the least load, readers included. */
  private int[] assignShards(double[] clientShares) {
    var loads = new double[shard.count()];
    double readerCost = workload.readers().tailingPerLog() * DELIVERY_COST_RATIO;
    double[] logShares = sumLogShares(clientsByShare);
    for (int log = 0; log < logShares.length; log++) {
      loads[shard.findOwnerIndex(log)] += logShares[log] * readerCost;
    }
    Map<Integer, Integer> ownerByClient = reserveOwnerClients(logShares);
    ownerByClient.forEach((client, owner) -> loads[owner] += clientShares[client]);
    var shardIndexes = new int[clientShares.length];
    for (int client : clientsByShare) {
      shardIndexes[client] = ownerByClient.getOrDefault(client, findMinimumIndex(loads));
      if (!ownerByClient.containsKey(client)) {
        loads[shardIndexes[client]] += clientShares[client];
      }
    }
    return shardIndexes;
  }

  /**
   * Maps the smallest clients of each log to the log's owner, because delivery latency is measured
   * only for entries from the reader's own shard.
   */
  private Map<Integer, Integer> reserveOwnerClients(double[] logShares) {
    var ownerByClient = new TreeMap<Integer, Integer>();
    var reservedShares = new double[logShares.length];
    double fraction = Math.min(MIN_SAMPLED_FRACTION, MAX_RESERVED_FRACTION / shard.count());
    for (int rank = clientsByShare.length - 1; rank >= 0; rank--) {
      int client = clientsByShare[rank];
      for (int log : listLogs(client)) {
        if (reservedShares[log] < fraction * logShares[log]) {
          int owner = shard.findOwnerIndex(log);
          ownerByClient.put(client, owner);
          Arrays.stream(listLogs(client))
              .filter(sampledLog -> shard.findOwnerIndex(sampledLog) == owner)
              .forEach(sampledLog -> reservedShares[sampledLog] += getShare(client, sampledLog));
          break;
        }
      }
    }
    return ownerByClient;
  }

  private static int findMinimumIndex(double[] values) {
    return IntStream.range(0, values.length)
        .reduce(0, (best, index) -> values[index] < values[best] ? index : best);
  }

  private double getClientShare(int clientIndex) {
    return Arrays.stream(listLogs(clientIndex))
        .mapToDouble(log -> getShare(clientIndex, log))
        .sum();
  }

  private double[] computeLogFactors() {
    var logClientWeights = new double[workload.cluster().logs()];
    for (int client = 0; client < workload.clients().count(); client++) {
      for (int log : listLogs(client)) {
        logClientWeights[log] += clientWeights[client];
      }
    }
    var factors = new double[logClientWeights.length];
    Arrays.setAll(
        factors,
        log -> logClientWeights[log] == 0 ? 0 : computeZipfWeight(log, workload.logSkew()));
    double totalWeight = Arrays.stream(factors).sum();
    Arrays.setAll(
        factors, log -> factors[log] == 0 ? 0 : factors[log] / totalWeight / logClientWeights[log]);
    return factors;
  }

  private static double computeZipfWeight(int index, double exponent) {
    return Math.pow(index + 1, -exponent);
  }
}
