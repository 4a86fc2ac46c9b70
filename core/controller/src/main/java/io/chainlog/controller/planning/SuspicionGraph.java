package io.chainlog.controller.planning;

import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Reason;
import io.chainlog.cluster.Suspicion.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The current suspicions among the members and learners of one chain. A suspicion of a disk
 * implicates the suspect. Any other implicates both ends, because either one's link may be at
 * fault.
 */
final class SuspicionGraph {
  private record Edge(ReplicaView reporter, ReplicaView suspect, Suspicion suspicion) {
    boolean implicates(ReplicaView replica) {
      return suspect.isSameNode(replica)
          || (reporter.isSameNode(replica) && suspicion.reason() != Reason.DISK_STALLED);
    }

    ReplicaView getOtherEnd(ReplicaView replica) {
      return suspect.isSameNode(replica) ? reporter : suspect;
    }
  }

  private final ChainView view;
  private final List<Edge> edges = new ArrayList<>();

  SuspicionGraph(ChainView view, List<ReplicaView> members) {
    this.view = view;
    for (ReplicaView reporter : members) {
      members.forEach(suspect -> addEdge(reporter, suspect));
    }
    if (edges.isEmpty()) {
      return;
    }
    for (ReplicaView learner : view.getRegisteredLearners()) {
      for (ReplicaView member : members) {
        addEdge(learner, member);
        addEdge(member, learner);
      }
      // A learner that is in conflict with every member is the faulty one itself.
      if (countConflicts(learner) == members.size()) {
        removeReplica(learner);
      }
    }
  }

  /** Returns whether a suspicion between two members implicates {@code member}. */
  boolean isImplicated(ReplicaView member) {
    return !edges.isEmpty() && listMemberEdges(member).findAny().isPresent();
  }

  /** Returns the number of replicas whose suspicions of or by {@code replica} implicate it. */
  long countConflicts(ReplicaView replica) {
    return listEdges(replica).map(edge -> edge.getOtherEnd(replica).getId()).distinct().count();
  }

  /** Returns the number of members that {@code reporter} does not reach. */
  long countUnreachedMembers(ReplicaView reporter) {
    return listMemberEdges(reporter).filter(edge -> edge.reporter().isSameNode(reporter)).count();
  }

  /** Returns whether {@code member} is suspected, and the controller does not hear it either. */
  boolean isSilentSuspect(ReplicaView member) {
    NodeView node = member.node();
    return (node.disconnected() || node.timeSinceLastPollMs() >= Timeouts.OVERDUE_POLL_MS)
        && isSuspected(member);
  }

  /** Returns the severity that the evidence against {@code member} supports. */
  Severity assessEvidence(ReplicaView member) {
    List<Suspicion> suspicions = listSuspicionsOf(member);
    long disconnectCount =
        suspicions.stream().filter(found -> found.reason() == Reason.DISCONNECTED).count();
    if ((member.node().disconnected() && !suspicions.isEmpty())
        || disconnectCount >= 2
        || listMemberEdges(member).anyMatch(edge -> isConclusive(edge, member))) {
      return Severity.FAILED;
    }
    if (isSilentSuspect(member)) {
      return suspicions.getFirst().severity();
    }
    if (suspicions.size() >= 2) {
      return suspicions.get(1).severity();
    }
    // Either end may be at fault, so a wrong guess must cost no more than a swap.
    long stalledLinkReportCount =
        listMemberEdges(member)
            .map(Edge::suspicion)
            .filter(found -> found.reason() == Reason.SILENT && found.severity() != Severity.LATE)
            .count();
    return stalledLinkReportCount >= 2 ? Severity.LATE : Severity.NONE;
  }

  /** Returns whether a closed connection implicates {@code member}. */
  boolean isDisconnected(ReplicaView member) {
    return listEvidence(member).anyMatch(found -> found.reason() == Reason.DISCONNECTED);
  }

  long getLongestDelayMs(ReplicaView member) {
    return listEvidence(member).mapToInt(Suspicion::delayMs).max().orElse(0);
  }

  boolean isSuspected(ReplicaView member) {
    return !listSuspicionsOf(member).isEmpty();
  }

  boolean hasOnlyDiskStall(ReplicaView member) {
    return isSuspected(member)
        && listSuspicionsOf(member).stream()
            .allMatch(found -> found.reason() == Reason.DISK_STALLED);
  }

  /** Returns whether two observers agree, so that no single link explains the delay. */
  boolean hasStopped(ReplicaView member) {
    return listSuspicionsOf(member).size() >= 2 || isSilentSuspect(member);
  }

  String formatEvidence(ReplicaView member) {
    return listEdges(member)
        .map(
            edge ->
                "%s reports %s %s for %d ms"
                    .formatted(
                        edge.reporter().isSameNode(member) ? "it" : edge.reporter().getId(),
                        edge.suspect().isSameNode(member) ? "it" : edge.suspect().getId(),
                        edge.suspicion().reason(),
                        edge.suspicion().delayMs()))
        .collect(
            Collectors.joining(
                " and ",
                "",
                member.node().disconnected() ? " and its poll connection closed" : ""));
  }

  /** Discards the suspicions that implicate {@code replica}. */
  void removeReplica(ReplicaView replica) {
    edges.removeIf(edge -> edge.implicates(replica));
  }

  /** A reporter is not blamed while its suspect may yet turn out to have stopped polling. */
  private static boolean isConclusive(Edge edge, ReplicaView member) {
    return (edge.suspicion().severity() == Severity.FAILED
            || edge.suspicion().reason() == Reason.SATURATED)
        && (edge.suspect().isSameNode(member)
            || edge.suspect().node().getPollAgeMs() < Timeouts.OVERDUE_POLL_MS);
  }

  /** In descending order of severity. */
  private List<Suspicion> listSuspicionsOf(ReplicaView member) {
    return edges.stream()
        .filter(edge -> edge.suspect().isSameNode(member))
        .map(Edge::suspicion)
        .sorted(Comparator.comparing(Suspicion::severity).reversed())
        .toList();
  }

  /** A member's own reports time it only if the fault may be its link to another member. */
  private Stream<Suspicion> listEvidence(ReplicaView member) {
    boolean hasStopped = hasStopped(member);
    return listEdges(member)
        .filter(
            edge ->
                edge.suspect().isSameNode(member) || (!hasStopped && view.isMember(edge.suspect())))
        .map(Edge::suspicion);
  }

  private Stream<Edge> listEdges(ReplicaView replica) {
    return edges.stream().filter(edge -> edge.implicates(replica));
  }

  private Stream<Edge> listMemberEdges(ReplicaView member) {
    return listEdges(member).filter(edge -> view.isMember(edge.getOtherEnd(member)));
  }

  private void addEdge(ReplicaView reporter, ReplicaView suspect) {
    Suspicion suspicion = reporter.node().findSuspicion(suspect.getIdentity());
    if (suspicion != null
        && suspicion.isCurrent()
        && (suspicion.reason() != Reason.SATURATED || (view.isBusy() && !view.inBackoff()))
        && reporter.node().getPollAgeMs() < Timeouts.SUSPICION_EXPIRY_MS) {
      edges.add(new Edge(reporter, suspect, suspicion));
    }
  }
}
