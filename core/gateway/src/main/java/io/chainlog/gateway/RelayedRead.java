package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A device's query or subscription at one member. It moves to another member when that one leaves
 * the route or its link closes; a subscription then continues at its next offset.
 */
final class RelayedRead implements Consumer<Response> {
  /** The credit that a subscription has at its member, which bounds what a slow device queues. */
  private static final int MAX_MEMBER_CREDIT_BYTES = 1 << 20;

  final ClientConnection device;
  final DeviceDownlink downlink;
  final Request.LogRequest request;
  final LogChain chain;

  private final ReadRelay relay;

  private @Nullable NodeLink member;
  private long connectionNumber;
  private int attemptId;

  /** When it arrived, or lost its member. */
  long waitStartNanos;

  private long nextOffset;
  private long deviceCreditBytes;
  private long memberCreditBytes;

  /** The size of the last response with entries. */
  private long lastEntryBytes;

  RelayedRead(
      ReadRelay relay,
      ClientConnection device,
      DeviceDownlink downlink,
      Request.LogRequest request,
      LogChain chain) {
    this.downlink = downlink;
    this.relay = relay;
    this.device = device;
    this.request = request;
    this.chain = chain;
    if (request instanceof Request.Subscribe subscribe) {
      nextOffset = subscribe.fromOffset();
      deviceCreditBytes = subscribe.creditBytes();
    }
  }

  boolean isSubscription() {
    return request instanceof Request.Subscribe;
  }

  boolean readsEntries() {
    return isSubscription() || request instanceof Request.Read;
  }

  /** Only the head is sure to know every request id. */
  boolean prefersHead() {
    return request instanceof Request.GetHighestRequestId || request instanceof Request.FindRequest;
  }

  Uplink selectLink(NodeLink node) {
    return readsEntries() ? node.getReadLink() : node.getAppendLink();
  }

  boolean isSent() {
    return member != null && selectLink(member).getConnectionNumber() == connectionNumber;
  }

  boolean isAtRouteMember() {
    return member != null && isSent() && chain.getAddresses().contains(member.getClientAddress());
  }

  void sendAttempt(NodeLink node) {
    member = node;
    Uplink link = selectLink(node);
    connectionNumber = link.getConnectionNumber();
    attemptId = link.addHandler(this);
    memberCreditBytes = Math.min(deviceCreditBytes, MAX_MEMBER_CREDIT_BYTES);
    link.sendRequest(createAttempt());
  }

  private Request createAttempt() {
    int logId = request.logId();
    return switch (request) {
      case Request.Subscribe _ ->
          new Request.Subscribe(attemptId, logId, nextOffset, (int) Math.max(0, memberCreditBytes));
      case Request.Read read ->
          new Request.Read(attemptId, logId, read.fromOffset(), read.maxEntries(), read.maxBytes());
      case Request.GetOffsetRange _ -> new Request.GetOffsetRange(attemptId, logId);
      case Request.FindTimestamp query ->
          new Request.FindTimestamp(
              attemptId, logId, query.timestampMs(), query.includesProducerTimestamps());
      case Request.FindSizeBoundary query ->
          new Request.FindSizeBoundary(attemptId, logId, query.byteCount());
      case Request.GetHighestRequestId query ->
          new Request.GetHighestRequestId(attemptId, logId, query.clientId());
      case Request.ListRequestIds query ->
          new Request.ListRequestIds(
              attemptId, logId, query.endOffset(), query.exact(), query.resumeKey());
      case Request.FindRequest query ->
          new Request.FindRequest(attemptId, logId, query.clientId(), query.requestId());
      default -> throw new InvariantViolationError("request=" + request + " is not a read");
    };
  }

  void cancelAttempt() {
    if (member != null && isSent()) {
      selectLink(member).removeHandler(attemptId);
      if (isSubscription()) {
        selectLink(member).sendRequest(new Request.Unsubscribe(attemptId, request.logId()));
      }
    }
    member = null;
  }

  void addDeviceCredit(int byteCount) {
    deviceCreditBytes += byteCount;
  }

  /** Credit that is held back is missing in flight, and so lowers the rate of each round trip. */
  boolean needsCredit() {
    long targetBytes = Math.min(deviceCreditBytes, MAX_MEMBER_CREDIT_BYTES);
    return isSent() && targetBytes > 0 && memberCreditBytes <= targetBytes * 7 / 8;
  }

  /** Returns whether it has used all its credit, or has lost entries that it must read again. */
  boolean isBehind() {
    return !isSent() || memberCreditBytes <= 0;
  }

  /** Returns what the member sends for full credit, if the subscription is behind. */
  long estimateReplayBytes() {
    return Math.max(lastEntryBytes, Math.min(deviceCreditBytes, MAX_MEMBER_CREDIT_BYTES));
  }

  /** Passes the device's credit on. */
  void grantCredit() {
    long targetBytes = Math.min(deviceCreditBytes, MAX_MEMBER_CREDIT_BYTES);
    int grantedBytes = (int) (targetBytes - memberCreditBytes);
    memberCreditBytes = targetBytes;
    selectLink(Objects.requireNonNull(member))
        .sendRequest(new Request.GrantCredit(attemptId, request.logId(), grantedBytes));
  }

  @Override
  public void accept(Response response) {
    if (isSubscription() && response instanceof Response.Entries entries) {
      relayEntries(entries);
      return;
    }
    if (member != null
        && response instanceof Response.Refused refusal
        && refusal.code().isRetryable()) {
      relay.localMembers.recordRefusal(member);
    }
    relay.removeRead(this);
    device.sendResponse(
        response instanceof Response.Entries page
                && !downlink.admitEntries(RecordBatch.countBytes(page.batches()))
            ? relay.createOverloadRefusal(request)
            : createAnswer(response));
    chain.learnRoute(response);
  }

  private void relayEntries(Response.Entries entries) {
    long byteCount = RecordBatch.countBytes(entries.batches());
    downlink.recordResponse(this, byteCount, relay.getNowNanos());
    if (!entries.batches().isEmpty()) {
      lastEntryBytes = byteCount;
      if (!downlink.admitEntries(byteCount)) {
        downlink.removeSubscription(this);
        relay.queueSubscription(this);
        return;
      }
      deviceCreditBytes -= byteCount;
      memberCreditBytes -= byteCount;
      nextOffset = entries.batches().getLast().getEndOffset();
    } else if (!device.isWritable()) {
      return;
    }
    device.sendResponse(createAnswer(entries));
    relay.grantCredit(this);
  }

  /** A refusal loses its route, whose addresses the device could not reach. */
  private Response createAnswer(Response response) {
    int id = request.correlationId();
    return switch (response) {
      case Response.Entries entries ->
          new Response.Entries(id, entries.batches(), entries.latestOffset());
      case Response.OffsetRange range ->
          new Response.OffsetRange(
              id, range.startOffset(), range.latestOffset(), range.gaps(), range.trimmedGaps());
      case Response.QueryResult result -> new Response.QueryResult(id, result.value());
      case Response.RequestIdPage page ->
          new Response.RequestIdPage(id, page.rows(), page.resumeKey());
      case Response.Refused refusal ->
          new Response.Refused(id, refusal.code(), refusal.message(), null);
      default ->
          new Response.Refused(
              id,
              ErrorCode.UNAVAILABLE,
              "unexpected response type=" + response.getClass().getSimpleName(),
              null);
    };
  }
}
