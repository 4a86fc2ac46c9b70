package io.chainlog.controller.planning;

import java.util.ArrayList;
import java.util.List;

/**
 * The open positions of a chain. One is reserved for each site that the chain lacks, so replicas in
 * the sites that it has cannot fill them all.
 */
public final class Vacancies {
  private final ChainView view;

  /** The members with which the log must commit, and the replicas that were added. */
  private final List<ReplicaView> writable;

  /** The subset of {@code writable} that is not due to leave. */
  private final List<ReplicaView> retained;

  private int count;

  Vacancies(ChainView view, List<ReplicaView> writable, List<ReplicaView> retained, int count) {
    this.view = view;
    this.writable = new ArrayList<>(writable);
    this.retained = new ArrayList<>(retained);
    this.count = count;
  }

  /**
   * Returns the positions after the first member. One without a label may need an extra position.
   */
  static Vacancies createForRecovery(ChainView view, List<ReplicaView> firstMember) {
    return new Vacancies(
        view,
        firstMember,
        firstMember,
        Math.max(view.topic().chainLength() - 1, view.countMissingSites(firstMember)));
  }

  boolean isEmpty() {
    return count <= 0;
  }

  public boolean acceptsReplica(ReplicaView replica) {
    return !isEmpty()
        && keepsReservations(writable, replica)
        && keepsReservations(retained, replica);
  }

  /** Gives {@code replica} a position if one accepts it, and returns whether one did. */
  boolean tryFill(ReplicaView replica) {
    if (!acceptsReplica(replica)) {
      return false;
    }
    writable.add(replica);
    retained.add(replica);
    count--;
    return true;
  }

  private boolean keepsReservations(List<ReplicaView> members, ReplicaView replica) {
    return count > view.countMissingSites(members) || view.addsMissingSite(members, replica);
  }
}
