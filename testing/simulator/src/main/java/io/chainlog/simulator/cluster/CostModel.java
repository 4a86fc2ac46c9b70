package io.chainlog.simulator.cluster;

/**
 * The processor time of a node's work. A socket call costs the same for one message as for many, so
 * a backlog lowers the cost of each, as on a real node.
 *
 * @param handshakeNanos of one client connection with TLS
 * @param readNanos of one read from a socket
 * @param writeNanos of one write to a socket
 * @param taskNanos of one request, timer or message on the core thread
 * @param entryNanos of one entry on each member, besides the message that carries it
 * @param admissionNanos of one entry on the head, in addition
 * @param catchUpEntryNanos instead of {@code entryNanos}, for an entry that committed long ago.
 *     Only limits in bytes bound those, so they must keep their real cost where the others are
 *     scaled.
 */
public record CostModel(
    int coreCount,
    long handshakeNanos,
    long readNanos,
    long writeNanos,
    long taskNanos,
    long entryNanos,
    long admissionNanos,
    long catchUpEntryNanos) {
  /** Fitted to the profile of 1 KB appends in journal/simulated-costs.md. */
  public static CostModel createMeasuredCosts(int coreCount) {
    return new CostModel(coreCount, 360_000, 20_000, 20_000, 2_000, 6_000, 0, 6_000);
  }

  CostModel withCoreCount(int count) {
    return new CostModel(
        count,
        handshakeNanos,
        readNanos,
        writeNanos,
        taskNanos,
        entryNanos,
        admissionNanos,
        catchUpEntryNanos);
  }

  /** A slower machine saturates at a lower rate, which takes fewer events to simulate. */
  public CostModel multiplyCosts(int factor) {
    return new CostModel(
        coreCount,
        handshakeNanos * factor,
        readNanos * factor,
        writeNanos * factor,
        taskNanos * factor,
        entryNanos * factor,
        admissionNanos * factor,
        catchUpEntryNanos * factor);
  }
}
