package io.chainlog.client.core;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member that serves one subscription. A subscription that had to leave its assigned
 * member later moves to that member's replacement. Otherwise faults would gather all readers on the
 * oldest member, which is the head and already the busiest.
 */
final class MemberSelector {
  private static final long CHECK_INTERVAL_NANOS = 3_000_000_000L;

  private final LogState log;
  private final int readerIndex;

  /** The route's addresses at the time of the assignment. Empty before the first. */
  private List<String> knownAddresses = List.of();

  private String assignedAddress = "";
  private String address = "";
  private boolean isDisplaced;
  private long displacementEpoch;
  private long nextCheckNanos;

  MemberSelector(LogState log) {
    this.log = log;
    readerIndex = log.allocateReaderIndex();
  }

  /** Returns the member that was selected last. */
  String getAddress() {
    return address;
  }

  /** Returns the first member, or the next one after a failure. The route must not be empty. */
  String selectMember(long nowNanos) {
    List<String> addresses = log.getAddresses();
    if (knownAddresses.isEmpty()) {
      assignMember(addresses.get(readerIndex % addresses.size()));
      return address;
    }
    int index = addresses.indexOf(address);
    if (!isDisplaced) {
      isDisplaced = true;
      displacementEpoch = log.getEpoch();
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      // The rotation starts at the tail, which forwards nothing.
      index = index == addresses.size() - 1 ? index : 0;
    }
    address = addresses.get((index > 0 ? index : addresses.size()) - 1);
    return address;
  }

  /** Returns the member that a displaced subscription should move to now, or null. */
  @Nullable String selectReplacement(long nowNanos) {
    if (!isDisplaced || nowNanos - nextCheckNanos < 0) {
      return null;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    // A member that failed only for this client is not tried again in the same epoch.
    Predicate<String> isReplacement =
        candidate ->
            candidate.equals(assignedAddress)
                ? candidate.equals(address) || log.getEpoch() > displacementEpoch
                : !knownAddresses.contains(candidate);
    String replacement = log.getAddresses().stream().filter(isReplacement).findFirst().orElse(null);
    if (replacement == null) {
      log.refreshIfOlder(CHECK_INTERVAL_NANOS, nowNanos);
      return null;
    }
    boolean hasMoved = !replacement.equals(address);
    assignMember(replacement);
    return hasMoved ? replacement : null;
  }

  private void assignMember(String member) {
    knownAddresses = log.getAddresses();
    assignedAddress = member;
    address = member;
    isDisplaced = false;
  }
}
