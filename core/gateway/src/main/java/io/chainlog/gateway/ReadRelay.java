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
    int pageCount;
  }

  private final GatewayContext context;
  private final NodeLinks nodes;
  final LocalMembers localMembers;
  private final Map<ClientConnection, DeviceReads> readsByDevice = new HashMap<>();
  private final Set<RelayedRead> reads = new LinkedHashSet<>();

  /** The reads that wait for a member, and the subscriptions that wait for their device. */
  private final Set<RelayedRead> waitingReads = new LinkedHashSet<>();

  ReadRelay(GatewayContext context, NodeLinks nodes) {
    this.context = context;
    this.nodes = nodes;
    localMembers = new LocalMembers(context, nodes);
  }

  void startRead(ClientConnection device, Request.LogRequest request, LogChain chain) {
    // A repeated correlation id replaces its request, so that none stays without an owner.
    cancelRead(device, request.correlationId());
    DeviceReads deviceReads = readsByDevice.computeIfAbsent(device, _ -> new DeviceReads());
    boolean isPage = request instanceof Request.Read;
    if (reads.size() >= MAX_READ_COUNT
        || deviceReads.readsByCorrelationId.size() >= MAX_DEVICE_READ_COUNT
        || (isPage && (deviceReads.pageCount >= MAX_DEVICE_PAGE_COUNT || !device.isWritable()))) {
      device.sendResponse(
          new Response.Refused(
              request.correlationId(),
              ErrorCode.OVERLOADED,
              context.formatMessage("has too many unanswered reads"),
              null));
      return;
    }
    var read = new RelayedRead(this, device, request, chain);
    deviceReads.readsByCorrelationId.put(request.correlationId(), read);
    deviceReads.pageCount += isPage ? 1 : 0;
    reads.add(read);
    if (read.readsEntries()) {
      nodes.enableReads();
    }
    moveRead(read);
  }

  void handleCredit(ClientConnection device, Request.GrantCredit grant) {
    RelayedRead read = findRead(device, grant.correlationId());
    if (read != null && read.isSubscription()) {
      read.addDeviceCredit(grant.creditBytes());
      grantCredit(read);
    }
  }

  void grantCredit(RelayedRead subscription) {
    if (!subscription.grantCredit()) {
      waitingReads.add(subscription);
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
    DeviceReads deviceReads = Objects.requireNonNull(readsByDevice.get(read.device));
    deviceReads.readsByCorrelationId.remove(read.request.correlationId());
    deviceReads.pageCount -= read.request instanceof Request.Read ? 1 : 0;
  }

  /** Moves the reads whose member has left its route or lost its link. */
  void followRoutes() {
    for (RelayedRead read : reads) {
      if (!read.isAtRouteMember()) {
        if (!read.isSent() && waitingReads.contains(read)) {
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
    if (waitingReads.isEmpty()) {
      return;
    }
    for (RelayedRead read : List.copyOf(waitingReads)) {
      if (read.isSent() ? read.grantCredit() : sendToMember(read)) {
        waitingReads.remove(read);
      } else if (!read.isSent() && nowNanos - read.waitStartNanos > MAX_WAIT_NANOS) {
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
