package io.chainlog.controller.planning;

/**
 * What the other nodes report about one node, over all logs.
 *
 * @param inBackoff whether it is stalled, or on probation after a stall
 * @param slow whether it is, or recently was, much slower than its peers for seconds
 * @param slowMs for how long it has been slow or starved without an interruption, or 0
 * @param headBackoffActive whether it recently had to hand over a log
 * @param awaitedWithSite whether its site is down or has just returned, so that its replicas are
 *     not replaced yet
 */
public record NodeHealth(
    boolean inBackoff,
    boolean slow,
    long slowMs,
    Steal steal,
    boolean headBackoffActive,
    boolean awaitedWithSite) {
  public static final NodeHealth HEALTHY =
      new NodeHealth(false, false, 0, Steal.USUAL, false, false);

  /** The processor time that the host of a virtual machine steals, relative to the cluster. */
  public enum Steal {
    USUAL,
    /** More than most nodes lose, while many hosts steal. */
    RAISED,
    /** Far more than most nodes lose, while many hosts steal. */
    STARVED,
    /** The same, while three quarters of the nodes lose little. */
    STARVED_ALONE
  }

  public NodeHealth addHeadBackoff() {
    return new NodeHealth(
        inBackoff, slow, slowMs, steal, /* headBackoffActive= */ true, awaitedWithSite);
  }

  public boolean starved() {
    return steal == Steal.STARVED || starvedAlone();
  }

  boolean starvedAlone() {
    return steal == Steal.STARVED_ALONE;
  }
}
