package io.chainlog.controller.planning;

/**
 * What the other nodes report about one node, over all logs.
 *
 * @param inBackoff whether it is stalled, or on probation after a stall
 * @param slow whether it is, or recently was, much slower than its peers for seconds
 * @param starved whether the host of its virtual machine steals far more processor time than most
 * @param starvedAlone whether it is starved while three quarters of the nodes lose little
 * @param headBackoffActive whether it recently had to hand over a log
 * @param awaitedWithSite whether its site is down or has just returned, so that its replicas are
 *     not replaced yet
 */
public record NodeHealth(
    boolean inBackoff,
    boolean slow,
    boolean starved,
    boolean starvedAlone,
    boolean headBackoffActive,
    boolean awaitedWithSite) {
  public static final NodeHealth HEALTHY = new NodeHealth(false, false, false, false, false, false);
}
