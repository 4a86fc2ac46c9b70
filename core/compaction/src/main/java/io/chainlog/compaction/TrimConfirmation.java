package io.chainlog.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.LogRoute;

/**
 * Checks that no member still serves the entries that the last compaction has replaced. A member
 * learns of a trim from the controllers only, and serves reads without them.
 */
record TrimConfirmation(CompactionClient client, CompactionInput input) {
  /** Exceeds the read lease, for which a member that has just been removed can still serve. */
  static final long REMOVED_MEMBER_DELAY_MS = 4000;

  /** A member that does not answer counts as not trimmed. */
  boolean isTrimmedOnAllMembers() {
    try {
      LogRoute route = fetchRoute();
      // The first route can precede the trim and lack a member. The second one follows it.
      return !route.addresses().isEmpty()
          && route.addresses().stream().allMatch(this::isTrimmedOnMember)
          && route.equals(fetchRoute());
    } catch (ChainlogException _) {
      return false;
    }
  }

  private LogRoute fetchRoute() {
    return client.awaitResult(client.connectToHead(input.log()));
  }

  private boolean isTrimmedOnMember(String address) {
    return client
            .awaitResult(client.getOffsetRangeFromMember(address, input.log()))
            .getCompactedOffset()
        >= input.getFromOffset();
  }
}
