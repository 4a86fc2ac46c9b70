package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Relays devices' queries and subscriptions. The members decide every answer, so P4 holds. */
final class ReadRelay {
  private static final int MAX_READ_COUNT = 200_000;
  private static final int MAX_DEVICE_READ_COUNT = 20_000;

  /** Each answer to a {@code Read} can have megabytes, which the device may not take. */
  private static final int MAX_DEVICE_PAGE_COUNT = 64;

  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class DeviceReads {
    final Map<Integer, RelayedRead> readsByCorrelationId = new HashMap<>();
    final DeviceDownlink downlink;
    int pageCount;

    DeviceReads(ClientConnection device) {
      downlink = new DeviceDownlink(device);
    }
  }

  private final GatewayContext context;
  private final NodeLinks nodes;
  final LocalMembers localMembers;
  private final Map<ClientConnection, DeviceReads> readsByDevice = new HashMap<>();
  private final Set<RelayedRead> reads = new LinkedHashSet<>();

  /** The reads that wait for a member. */
  private final Set<RelayedRead> waitingReads = new LinkedHashSet<>();

  /** Those with a subscription that waits for its turn. */
  private final Set<DeviceDownlink> busyDownlinks = new LinkedHashSet<>();

  ReadRelay(GatewayContext context, NodeLinks nodes) {
    this.context = context;
    this.nodes = nodes;
    localMembers = new LocalMembers(context, nodes);
  }

  void startRead(ClientConnection device, Request.LogRequest request, LogChain chain) {
    // A repeated correlation id replaces its request, so that none stays without an owner.
    cancelRead(device, request.correlationId());
    DeviceReads deviceReads = readsByDevice.computeIfAbsent(device, DeviceReads::new);
    boolean isPage = request instanceof Request.Read;
    if (reads.size() >= MAX_READ_COUNT
        || deviceReads.readsByCorrelationId.size() >= MAX_DEVICE_READ_COUNT
        || (isPage && (deviceReads.pageCount >= MAX_DEVICE_PAGE_COUNT || !device.isWritable()))) {
      device.sendResponse(createOverloadRefusal(request));
      return;
    }
    var read = new RelayedRead(this, device, deviceReads.downlink, request, chain);
    deviceReads.readsByCorrelationId.put(request.correlationId(), read);
    deviceReads.pageCount += isPage ? 1 : 0;
    reads.add(read);
    if (read.readsEntries()) {
      nodes.enableReads();
    }
    moveRead(read);
  }

  long getNowNanos() {
    return context.getNowNanos();
  }

  Response createOverloadRefusal(Request request) {
    return new Response.Refused(
        request.correlationId(),
        ErrorCode.OVERLOADED,
        context.formatMessage("has too many unanswered reads"),
        null);
  }

  void handleCredit(ClientConnection device, Request.GrantCredit grant) {
    RelayedRead read = findRead(device, grant.correlationId());
    if (read != null && read.isSubscription()) {
      read.addDeviceCredit(grant.creditBytes());
      grantCredit(read);
    }
  }

  void grantCredit(RelayedRead subscription) {
    if (subscription.needsCredit()) {
      subscription.downlink.queueSubscription(subscription);
    }
    startTurns(subscription.downlink);
  }

  /** The subscription leaves its member, and continues at its next offset in its turn. */
  void queueSubscription(RelayedRead subscription) {
    subscription.cancelAttempt();
    subscription.downlink.queueSubscription(subscription);
    startTurns(subscription.downlink);
  }

  private void startTurns(DeviceDownlink downlink) {
    RelayedRead next;
    while ((next = downlink.startNextTurn(context.getNowNanos())) != null) {
      if (!next.isSent()) {
        moveRead(next);
      } else if (next.needsCredit()) {
        next.grantCredit();
      }
    }
    if (downlink.hasWaitingSubscription()) {
      busyDownlinks.add(downlink);
    }
  }

  void cancelRead(ClientConnection device, int correlationId) {
    RelayedRead read = findRead(device, correlationId);
    if (read != null) {
      removeRead(read);
    }
  }

  void handleClientClose(ClientConnection device) {
    DeviceReads deviceReads = readsByDevice.get(device);
    if (deviceReads != null) {
      List.copyOf(deviceReads.readsByCorrelationId.values()).forEach(this::removeRead);
      readsByDevice.remove(device);
    }
  }

  void removeRead(RelayedRead read) {
    read.cancelAttempt();
    reads.remove(read);
    waitingReads.remove(read);
    read.downlink.removeSubscription(read);
    DeviceReads deviceReads = Objects.requireNonNull(readsByDevice.get(read.device));
    deviceReads.readsByCorrelationId.remove(read.request.correlationId());
    deviceReads.pageCount -= read.request instanceof Request.Read ? 1 : 0;
  }

  /** Moves the reads whose member has left its route or lost its link. */
  void followRoutes() {
    for (RelayedRead read : reads) {
      if (!read.isAtRouteMember()) {
        if (read.downlink.isWaiting(read)) {
          read.cancelAttempt();
        } else if (!read.isSent() && waitingReads.contains(read)) {
          sendToMember(read);
        } else {
          moveRead(read);
        }
      }
    }
  }

  void failReads(Predicate<RelayedRead> filter, ErrorCode code, String message) {
    reads.stream().filter(filter).toList().forEach(read -> failRead(read, code, message));
  }

  void handleTick(long nowNanos) {
    if (!busyDownlinks.isEmpty()) {
      List<DeviceDownlink> downlinks = List.copyOf(busyDownlinks);
      busyDownlinks.clear();
      downlinks.forEach(this::startTurns);
    }
    if (waitingReads.isEmpty()) {
      return;
    }
    for (RelayedRead read : List.copyOf(waitingReads)) {
      if (read.isSent() || read.downlink.isWaiting(read) || sendToMember(read)) {
        waitingReads.remove(read);
      } else if (nowNanos - read.waitStartNanos > MAX_WAIT_NANOS) {
        failRead(
            read,
            ErrorCode.UNAVAILABLE,
            context.formatMessage("reaches no member of logId=" + read.request.logId()));
      }
    }
  }

  private void failRead(RelayedRead read, ErrorCode code, String message) {
    removeRead(read);
    read.device.sendResponse(
        new Response.Refused(read.request.correlationId(), code, message, null));
  }

  private @Nullable RelayedRead findRead(ClientConnection device, int correlationId) {
    DeviceReads deviceReads = readsByDevice.get(device);
    return deviceReads == null ? null : deviceReads.readsByCorrelationId.get(correlationId);
  }

  private void moveRead(RelayedRead read) {
    read.cancelAttempt();
    read.waitStartNanos = context.getNowNanos();
    if (!sendToMember(read)) {
      waitingReads.add(read);
    }
  }

  /**
   * Entries come from this gateway's site if possible. Other reads go to a random follower, because
   * the head is the busiest member.
   */
  private boolean sendToMember(RelayedRead read) {
    NodeLink local = read.readsEntries() ? localMembers.findMember(read.chain) : null;
    if (local != null) {
      read.sendAttempt(local);
      return true;
    }
    int memberCount = read.chain.getAddresses().size();
    int followerCount = Math.max(1, memberCount - 1);
    int firstFollower = context.environment.random().nextInt(followerCount);
    for (int step = 0; step < memberCount; step++) {
      int followerIndex = step == memberCount - 1 ? 0 : 1 + (firstFollower + step) % followerCount;
      NodeLink member = read.chain.findMember(read.prefersHead() ? step : followerIndex);
      if (member != null && member.isResponsive() && read.selectLink(member).isUsable()) {
        read.sendAttempt(member);
        return true;
      }
    }
    return false;
  }
}
