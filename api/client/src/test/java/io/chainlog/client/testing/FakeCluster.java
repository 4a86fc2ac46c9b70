package io.chainlog.client.testing;

import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Nodes that follow the wire protocol, on one thread. All logs have the same chain. */
public final class FakeCluster {
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** One client connection at a node. */
  public record Peer(String address, Consumer<Response> output) {}

  /** A request as a node received it. */
  public record Received(String address, Request request) {}

  private record PendingAcknowledgement(
      Peer peer, Response.Acknowledged response, Request.Append append) {}

  private static final class Reader {
    Peer peer;
    Request.Subscribe request;
    long nextOffset;
    long creditBytes;
  }

  public final List<Received> received = new ArrayList<>();
  public final Map<String, Long> clusterIds = new LinkedHashMap<>();

  public final Map<String, String> sitesByAddress = new LinkedHashMap<>();

  /** These members send heartbeats to their subscribers, and no entries. */
  public final Set<String> unreadableAddresses = new HashSet<>();

  /** The nodes behave as release 1.1.0 does, so a position check downloads a batch. */
  public boolean refusesFingerprintReads;

  /** Those of release 1.1.0, and the list of granted options, which shows a later release. */
  public ProtocolOptions grantedOptions =
      new ProtocolOptions(ProtocolOptions.RELEASE_1_1.bits() | 8);

  /** May return a response that replaces the node's own handling. */
  public Function<Request, Response> script = request -> null;

  private final List<FakeLog> logs = new ArrayList<>();
  private final Map<String, List<Integer>> topics = new LinkedHashMap<>();
  private final List<PendingAcknowledgement> uncommitted = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final Map<List<Object>, Runnable> routeWatchers = new LinkedHashMap<>();
  private final Set<Integer> deletedLogIds = new HashSet<>();
  private List<String> members;
  private long epoch = 1;
  private long topicGeneration;
  private final Set<List<Object>> brokenStreams = new HashSet<>();
  private boolean isStalled;

  public FakeCluster(List<String> members) {
    this.members = members;
  }

  public static Response refuseRequest(Request request, ErrorCode code) {
    return new Response.Refused(request.correlationId(), code, "scripted", null);
  }

  public void createTopic(String name, int logCount) {
    topics.put(name, IntStream.range(logs.size(), logs.size() + logCount).boxed().toList());
    IntStream.range(0, logCount).forEach(index -> logs.add(new FakeLog()));
  }

  public void deleteTopic(String name) {
    deletedLogIds.addAll(topics.remove(name));
  }

  /** Starts a topic generation, as an adoption does. The caller closes the connections. */
  public void renameTopic(String name, String newName) {
    topics.put(newName, topics.remove(name));
    topicGeneration++;
  }

  public FakeLog getLog(String topic, int logIndex) {
    return logs.get(topics.get(topic).get(logIndex));
  }

  public List<String> getMembers() {
    return members;
  }

  public long countRequests(Class<? extends Request> type) {
    return received.stream().filter(item -> type.isInstance(item.request())).count();
  }

  /** Makes clients take the members for a gateway and its spares. */
  public void useGatewayRoutes() {
    epoch += LogRoute.MIN_GATEWAY_EPOCH;
  }

  /** Stops commits and heartbeats, as a failed member does until the next epoch. */
  public void stallChain() {
    isStalled = true;
  }

  /** Starts an epoch. If the head changes, its uncommitted entries are kept or lost as told. */
  public void startEpoch(List<String> newMembers, boolean keepsUncommitted) {
    boolean hasNewHead = !newMembers.get(0).equals(members.get(0));
    members = newMembers;
    epoch++;
    routeWatchers.values().forEach(Runnable::run);
    routeWatchers.clear();
    if (hasNewHead) {
      for (PendingAcknowledgement pending : uncommitted) {
        int correlationId = pending.response().correlationId();
        send(
            pending.peer(),
            new Response.OutcomeUnknown(correlationId, getRoute(pending.append().logId())));
        brokenStreams.add(createStreamKey(pending.peer(), pending.append()));
      }
      uncommitted.clear();
      if (!keepsUncommitted) {
        logs.forEach(FakeLog::truncateUncommitted);
      }
    }
    isStalled = false;
    commitEntries();
  }

  private static long findFingerprint(FakeLog log, long offset) {
    if (offset >= log.commitOffset) {
      return EntryFingerprints.UNKNOWN;
    }
    RecordBatch batch = log.readBatch(offset);
    return EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(offset));
  }

  public void sendHeartbeats() {
    for (Reader reader : readers) {
      if (!isStalled && members.contains(reader.peer.address())) {
        long latestOffset = logs.get(reader.request.logId()).commitOffset;
        send(
            reader.peer,
            new Response.Entries(reader.request.correlationId(), List.of(), latestOffset));
      }
    }
  }

  /** Ends every subscription after the entries that it has received. */
  public void refuseSubscriptions(ErrorCode code) {
    readers.forEach(reader -> send(reader.peer, refuseRequest(reader.request, code)));
    readers.clear();
  }

  public void handleClose(Peer peer) {
    readers.removeIf(reader -> reader.peer.equals(peer));
  }

  public void handleRequest(Peer peer, Request request) {
    received.add(new Received(peer.address(), request));
    Response response = script.apply(request);
    if (response == null) {
      response = answerRequest(peer, request);
    }
    if (request instanceof Request.Append append && response instanceof Response.Refused) {
      brokenStreams.add(createStreamKey(peer, append));
    }
    if (response != null) {
      send(peer, response);
    }
    commitEntries();
  }

  private Response answerRequest(Peer peer, Request request) {
    int id = request.correlationId();
    if (request instanceof Request.Hello) {
      long clusterId = clusterIds.getOrDefault(peer.address(), 7L);
      return new Response.Welcome(
          id,
          clusterId,
          "node-" + peer.address(),
          MAX_PAYLOAD_BYTES,
          topicGeneration,
          grantedOptions,
          0,
          sitesByAddress.getOrDefault(peer.address(), ""));
    } else if (request instanceof Request.LogRequest stale
        && deletedLogIds.contains(stale.logId())) {
      return refuseRequest(request, ErrorCode.UNKNOWN_TOPIC);
    } else if (request instanceof Request.GetTopic topic) {
      return topics.containsKey(topic.name())
          ? new Response.Topic(
              id,
              topic.name(),
              topics.get(topic.name()).stream().map(this::getRoute).toList(),
              KeyHashType.CRC32C,
              1L + topics.get(topic.name()).get(0))
          : refuseRequest(request, ErrorCode.UNKNOWN_TOPIC);
    } else if (request instanceof Request.GetRoute route) {
      return new Response.Route(id, getRoute(route.logId()));
    } else if (request instanceof Request.WatchRoute poll) {
      if (poll.epoch() < epoch) {
        return new Response.Route(id, getRoute(poll.logId()));
      }
      routeWatchers.put(
          List.of(peer, poll.logId()),
          () -> send(peer, new Response.Route(id, getRoute(poll.logId()))));
      return null;
    } else if (request instanceof Request.ReportLateAppend) {
      return null;
    } else if (request instanceof Request.Admin admin) {
      return new Response.Admin(id, admin.json());
    } else if (request instanceof Request.AppendGroup group) {
      // Only groups of one entry. An earlier refusal does not affect a group.
      var append =
          new Request.Append(id, group.logId(), group.previousRequestId(), group.entries());
      brokenStreams.remove(createStreamKey(peer, append));
      return admitAppend(peer, append);
    } else if (request instanceof Request.Append append) {
      return admitAppend(peer, append);
    } else if (request instanceof Request.LogRequest query) {
      return members.contains(peer.address())
          ? answerQuery(peer, query, logs.get(query.logId()))
          : new Response.Refused(id, ErrorCode.NOT_SERVING, "", getRoute(query.logId()));
    }
    return new Response.Pong(id);
  }

  private Response admitAppend(Peer peer, Request.Append append) {
    int id = append.correlationId();
    if (!peer.address().equals(members.get(0))) {
      return new Response.Refused(id, ErrorCode.NOT_HEAD, "", getRoute(append.logId()));
    }
    if (append.previousRequestId() < 0) {
      brokenStreams.remove(createStreamKey(peer, append));
    }
    FakeLog log = logs.get(append.logId());
    String clientId = EntryFormat.getClientId(append.entry(), 0);
    long requestId = EntryFormat.getRequestId(append.entry(), 0);
    int offset = log.findOffset(clientId, requestId);
    if (offset >= 0 && !Arrays.equals(log.entries.get(offset), append.entry())) {
      return refuseRequest(append, ErrorCode.REQUEST_ID_REUSED);
    } else if (offset >= 0 && offset < log.commitOffset) {
      return new Response.Acknowledged(id, requestId, offset);
    } else if (offset < 0) {
      if (EntryFormat.getPayloadLength(append.entry(), 0) > MAX_PAYLOAD_BYTES) {
        return refuseRequest(append, ErrorCode.PAYLOAD_TOO_LARGE);
      }
      if (append.previousRequestId() >= 0
          && (brokenStreams.contains(createStreamKey(peer, append))
              || log.findOffset(clientId, append.previousRequestId()) < 0)) {
        return refuseRequest(append, ErrorCode.PREDECESSOR_MISSING);
      }
      offset = log.addEntry(append.entry());
    }
    uncommitted.add(
        new PendingAcknowledgement(peer, new Response.Acknowledged(id, requestId, offset), append));
    return null;
  }

  private static List<Object> createStreamKey(Peer peer, Request.Append append) {
    return List.of(peer, append.logId(), EntryFormat.getClientId(append.entry(), 0));
  }

  private Response answerQuery(Peer peer, Request.LogRequest request, FakeLog log) {
    int id = request.correlationId();
    if (request instanceof Request.GetOffsetRange) {
      return log.describeRange(id);
    } else if (request instanceof Request.ListRequestIds) {
      return new Response.RequestIdPage(id, log.encodeClientRows(), new byte[0]);
    } else if (request instanceof Request.GetHighestRequestId highest) {
      return new Response.QueryResult(id, log.findHighestRequestId(highest.clientId()));
    } else if (request instanceof Request.FindRequest find) {
      int offset = log.findOffset(find.clientId(), find.requestId());
      if (offset >= 0 && offset == log.lostOffset) {
        return new Response.Refused(id, ErrorCode.REQUEST_EXPIRED, "the entry is lost", null);
      }
      return new Response.QueryResult(id, offset < log.commitOffset ? offset : -1);
    } else if (request instanceof Request.FindTimestamp find) {
      return new Response.QueryResult(id, find.timestampMs() / 1000);
    } else if (request instanceof Request.Read read) {
      if (read.fromOffset() == log.startOffset - 1) {
        return refuseTrimmedOffset(id, log, read.fromOffset());
      }
      if (read.fromOffset() == log.lostOffset) {
        return new Response.Refused(
            id, ErrorCode.OFFSET_LOST, "nextOffset=" + (log.lostOffset + 1), null);
      }
      if (read.isFingerprintRead()) {
        return refusesFingerprintReads
            ? refuseRequest(read, ErrorCode.INVALID_ARGUMENT)
            : new Response.QueryResult(id, findFingerprint(log, read.fromOffset()));
      }
      var batches = new ArrayList<RecordBatch>();
      long endOffset =
          Math.min(log.findReadLimit(read.fromOffset()), read.fromOffset() + read.maxEntries());
      for (long offset = read.fromOffset(); offset < endOffset; ) {
        batches.add(log.readBatch(offset));
        offset = batches.get(batches.size() - 1).getEndOffset();
      }
      return new Response.Entries(id, batches, log.commitOffset);
    } else if (request instanceof Request.Subscribe subscribe) {
      if (subscribe.fromOffset() < log.startOffset) {
        return refuseTrimmedOffset(id, log, subscribe.fromOffset());
      }
      var reader = new Reader();
      reader.peer = peer;
      reader.request = subscribe;
      reader.nextOffset = subscribe.fromOffset();
      reader.creditBytes = subscribe.creditBytes();
      readers.add(reader);
      return null;
    }
    for (Reader reader : List.copyOf(readers)) {
      if (reader.peer.equals(peer) && reader.request.correlationId() == id) {
        if (request instanceof Request.GrantCredit grant) {
          reader.creditBytes += grant.creditBytes();
        } else {
          readers.remove(reader);
        }
      }
    }
    return null;
  }

  private static Response refuseTrimmedOffset(int id, FakeLog log, long offset) {
    String message = "startOffset=" + log.startOffset + ", latestOffset=" + log.commitOffset;
    if (offset == log.startOffset - 1 && log.hasTrimFingerprint) {
      RecordBatch batch = log.readBatch(offset);
      message =
          EntryFingerprints.addToMessage(
              message, EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(offset)));
    }
    return new Response.Refused(id, ErrorCode.OFFSET_TRIMMED, message, null);
  }

  private void commitEntries() {
    if (isStalled) {
      return;
    }
    logs.forEach(log -> log.commitOffset = log.entries.size());
    uncommitted.forEach(pending -> send(pending.peer(), pending.response()));
    uncommitted.clear();
    for (Reader reader : readers) {
      FakeLog log = logs.get(reader.request.logId());
      while (members.contains(reader.peer.address())
          && !unreadableAddresses.contains(reader.peer.address())
          && reader.creditBytes > 0
          && reader.nextOffset < log.commitOffset) {
        RecordBatch batch = log.readBatch(reader.nextOffset);
        reader.nextOffset = batch.getEndOffset();
        reader.creditBytes -= batch.getByteCount();
        send(reader.peer, new Response.Entries(reader.request.correlationId(), List.of(batch), -1));
      }
    }
  }

  private LogRoute getRoute(int logId) {
    return new LogRoute(logId, epoch, members);
  }

  private static void send(Peer peer, Response response) {
    peer.output().accept(response);
  }
}
