package io.chainlog.controller.planning;

/** The controller's timeouts. They trade availability against churn; safety depends on none. */
public final class Timeouts {
  /** The time since the last poll that confirms one member's suspicion: a poll is overdue. */
  public static final long OVERDUE_POLL_MS = 150;

  /** The age after which a poll's suspicions no longer count. */
  public static final long SUSPICION_EXPIRY_MS = 300;

  /** How long a head may wait for a commit before a member is removed without other evidence. */
  public static final long COMMIT_STALL_MS = 1200;

  /** The delay from which a link's end is removed, however long its log's backoff is. */
  public static final long MAX_TOLERATED_DELAY_MS = 1000;

  /** The shortest stall of its disk for which a head is replaced. */
  public static final long HEAD_DISK_STALL_MS = 100;

  /** How long a short chain that can commit goes without a member that left it starved. */
  public static final long STARVED_MEMBER_DELAY_MS = 5000;

  /** How long a new head keeps its role unless it has failed outright. */
  public static final long NEW_HEAD_MS = 5000;

  /** The time since the last poll after which a node is given no new role. */
  public static final long LIVE_MS = 500;

  /** The time since the last poll after which a node is assumed unable to learn a new epoch. */
  public static final long UNREACHABLE_MS = 1000;

  /**
   * The time since the last poll after which a head is replaced. It stops admitting appends after 3
   * s.
   */
  public static final long HEAD_POLL_TIMEOUT_MS = 1500;

  /** The time since the last poll after which a working middle or tail is replaced. */
  public static final long MEMBER_POLL_TIMEOUT_MS = 10_000;

  /** How long a poll timeout alone removes no member after a correlated poll timeout. */
  public static final long CORRELATED_POLL_TIMEOUT_MS = 5000;

  /** How long a head may report incomplete deduplication state before it is replaced. */
  public static final long INCOMPLETE_HEAD_MS = 200;

  /** How long a busy short chain waits for a former member before it recruits an idle node. */
  public static final long BUSY_SPARE_DELAY_MS = 100;

  /** The same for any other chain, and the least time for which the spare's copy waits. */
  public static final long SPARE_DELAY_MS = 1500;

  /** The least time for which a new copy waits for an earlier target, which may be restarting. */
  public static final long TARGET_RESTART_MS = 20_000;

  /** The longest time for which a new copy waits for an absent holder: about one reboot. */
  public static final long MAX_HOLDER_WAIT_MS = 300_000;

  /** How long a learner may take to become ready before another one is recruited. */
  public static final long LEARNER_MS = 1500;

  /** How long a member's copy may make no progress before the member is replaced. */
  public static final long COPY_STALL_MS = 30_000;

  /** How long a node that stalled on a log is the last choice for it. */
  public static final long AVOIDANCE_MS = 60_000;

  /** How long a recovery waits for the reports of live members that it does not need. */
  public static final long REPORT_WAIT_MS = 200;

  /** How long after its fence a repeated recovery waits for a head that is not avoided. */
  public static final long HEAD_ALIGNMENT_MS = 500;

  /** The shortest time between a fence and the previous epoch while the head still polls. */
  public static final long REFENCE_MS = 1000;

  /** How long a chain and a node must be undisturbed before a head or a replica moves. */
  public static final long BALANCE_MS = 10_000;

  /** How long a former member must be up and outside the chain before its replica is deleted. */
  public static final long DELETION_MS = 60_000;

  /**
   * The same for a holder that would lower the domain cost, which waits for its turn to move back.
   */
  public static final long RETURNED_HOLDER_DELETION_MS = 1_800_000;

  private Timeouts() {}
}
