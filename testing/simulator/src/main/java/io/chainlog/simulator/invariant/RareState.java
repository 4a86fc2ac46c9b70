package io.chainlog.simulator.invariant;

/** A state that few runs reach. A run of many seeds reports how many seeds reached each one. */
public enum RareState {
  FENCED_EPOCH,
  /** A fenced epoch named a reference, from which another replica had to copy first. */
  REFERENCE_NAMED,
  HEAD_FROM_RECOVERY_REPORTS,
  /** A chain resumed while only one disk of its previous members was available. */
  SINGLE_RESTARTED_MEMBER,
  SYNCING_MEMBER,
  SYNCING_HEAD,
  SYNCING_ONLY_SURVIVOR,
  SYNCED_SUFFIX_TRUNCATED,
  MARKER_TRUNCATED,
  ENTRY_COMMITTED_IN_LATER_EPOCH,
  RETRY_OF_COMMITTED_ENTRY,
  REQUEST_ID_REUSED,
  REQUEST_EXPIRED,
  PREDECESSOR_MISSING,
  OUTCOME_UNKNOWN,
  OFFSET_TRIMMED,
  RANGE_GIVEN_UP,
  /** A log resumed after a gap, or started above the offsets of a deleted topic. */
  OFFSETS_SKIPPED,
  DISK_FULL_REFUSAL,
  CLIENT_INDEX_COPIED_IN_PAGES,
  LOOKUP_ANSWERED_BY_HOLDER,
  CRASH_DURING_DISK_WRITE,
  CRASH_DURING_RECOVERY,
  DAMAGED_SUFFIX,
  UNREADABLE_DIRECTORY,
  FAILED_SYNC_STOP,
  GRACEFUL_STOP,
  DISK_ROLLED_BACK,
  DISK_WIPED,
  NODE_DECLARED_LOST,
  /** Only a former member survived, so the log resumed on {@code log accept-data-loss}. */
  ALL_MEMBERS_OF_EPOCH_LOST,
  /** The operator chose between a gap and the statement that the last disk is current. */
  ONE_RESTARTED_DISK_CHOSEN,
  NODES_TRUSTED_IN_ADOPTION,
  STALE_CONTROLLER_LEADER,
  CHAIN_OF_ONE,
  SITE_FAILURE,
  CHAIN_LENGTH_SET,
  TOPIC_RECREATED,
  CONTROLLER_SNAPSHOT_RESTORED
}
