package io.chainlog.simulator.workload;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Sends what the client library never would: request ids in any order, retries of any age, reused
 * ids, and queries to nodes that were removed or are still copying.
 */
final class RandomRequestSource {
  static final String MACHINE = "wire-client";

  private static final int CLIENT_COUNT = 3;

  /** These clients are rarely in the client cache of a store. */
  private static final int RARE_CLIENT_COUNT = 100;

  private static final int REQUEST_ID_RANGE = 60;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final WireClient client;

  RandomRequestSource(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.random = loop.getRandom();
    this.client = new WireClient(cluster, MACHINE);
  }

  void sendRandomRequest() {
    ChainConfiguration chain = loop.drawElement(cluster.getChains());
    ReferenceLog log = cluster.getChecker().getLog(chain.logId());
    List<SimulatedNode> members = cluster.getMembers(chain);
    boolean usesGateway = !cluster.getGateways().isEmpty() && loop.drawChance(0.5);
    String anyServer =
        usesGateway
            ? loop.drawElement(cluster.getGateways()).getName()
            : loop.drawElement(cluster.getNodes()).getName();
    if (loop.drawChance(0.02)) {
      client.closeConnection(anyServer);
    } else if (loop.drawChance(0.5)) {
      sendAppend(
          usesGateway || members.isEmpty() || loop.drawChance(0.3)
              ? anyServer
              : members.getFirst().getName(),
          log);
    } else {
      client.sendRequest(anyServer, correlationId -> drawQuery(correlationId, log));
    }
  }

  private void sendAppend(String server, ReferenceLog log) {
    RequestKey key = drawKey(log);
    CommittedEntry original = log.findEntry(key);
    // Reuse of an id that is still unused would make a library client's own append the reuse.
    boolean reusesId = loop.drawChance(0.05) && (original != null || isOwnKey(key));
    byte[] entry = Payloads.encodeEntry(key, reusesId ? 1 : 0);
    long previousRequestId =
        loop.drawChance(0.1) ? random.nextLong(REQUEST_ID_RANGE) : Request.NO_REQUEST_ID;
    // Groups overlap each other and single appends, which the head must detect for every id.
    byte[] group =
        isOwnKey(key) && loop.drawChance(0.3)
            ? Payloads.encodeGroup(key, random.nextInt(1, 6))
            : null;
    for (int copies = loop.drawChance(0.2) ? 2 : 1; copies > 0; copies--) {
      client.sendRequest(
          server,
          id ->
              group == null
                  ? new Request.Append(id, log.getLogId(), previousRequestId, entry)
                  : new Request.AppendGroup(id, log.getLogId(), previousRequestId, group));
    }
  }

  private Request drawQuery(int id, ReferenceLog log) {
    int logId = log.getLogId();
    RequestKey key = drawKey(log);
    long endOffset = log.getCommitOffset();
    long offset =
        loop.drawChance(0.5)
            ? Math.max(0, endOffset + random.nextInt(-3, 3))
            : log.drawOffset(random);
    return switch (random.nextInt(7)) {
      case 0, 1 ->
          id % 8 == 0
              ? Request.Read.createFingerprintRead(id, logId, offset)
              : new Request.Read(
                  id, logId, offset, random.nextInt(1, 50), random.nextInt(1, 4_000));
      case 2 -> new Request.GetHighestRequestId(id, logId, key.clientId());
      case 3 -> new Request.FindRequest(id, logId, key.clientId(), key.requestId());
      case 4 -> {
        CommittedEntry entry = log.findEntryAtOrAfter(offset);
        long timestampMs = entry == null ? 0 : entry.batch().getTimestampMs();
        yield new Request.FindTimestamp(id, logId, timestampMs + random.nextInt(2));
      }
      default ->
          id % 4 == 0
              ? createInvalidRequest(id, logId, key)
              : new Request.GetOffsetRange(id, logId);
    };
  }

  /** Returns a request with a field just or far outside its range. */
  private static Request createInvalidRequest(int id, int logId, RequestKey key) {
    return switch (id / 4 % 5) {
      case 0 -> new Request.FindRequest(id, logId, key.clientId(), -1);
      case 1 -> new Request.FindRequest(id, logId, key.clientId(), Long.MIN_VALUE);
      case 2 -> new Request.FindRequest(id, logId, "a".repeat(256), 0);
      case 3 -> new Request.GetHighestRequestId(id, logId, "a".repeat(16_350));
      default -> new Request.GetHighestRequestId(id, logId, "");
    };
  }

  /** Draws a committed request of any client and any age, or an arbitrary id of an own client. */
  private RequestKey drawKey(ReferenceLog log) {
    if (!log.getEntries().isEmpty() && loop.drawChance(0.3)) {
      return loop.drawElement(log.getEntries()).key();
    }
    if (loop.drawChance(0.1)) {
      return new RequestKey(MACHINE + random.nextInt(RARE_CLIENT_COUNT), random.nextInt(2));
    }
    // The range moves, so that some ids stay above the highest one.
    long lowestId = loop.drawChance(0.5) ? 0 : loop.getNowNanos() / EventLoop.convertMillis(50);
    return new RequestKey(
        MACHINE + random.nextInt(CLIENT_COUNT), lowestId + random.nextLong(REQUEST_ID_RANGE));
  }

  private static boolean isOwnKey(RequestKey key) {
    return key.clientId().startsWith(MACHINE);
  }
}
