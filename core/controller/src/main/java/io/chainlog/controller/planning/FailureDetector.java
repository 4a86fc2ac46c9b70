package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the faulty members of a running chain from their suspicions and the controller's own view.
 * Each step removes the members that it finds faulty, and with them their suspicions, from the
 * later steps:
 *
 * <ol>
 *   <li>Members that restarted, diverged or were declared lost, or that cannot reach the controller
 *       when their role needs it.
 *   <li>Suspects that the controller does not hear either.
 *   <li>Suspects of a majority, in which a member that suspects all peers has no vote.
 *   <li>After a delay: a stalled disk, a member that suspects all peers, one end of a broken link.
 * </ol>
 */
public final class FailureDetector {
  private record PeerSuspicion(ReplicaView reporter, ReplicaView suspect, Suspicion.Reason reason) {
    boolean isAboutNetwork() {
      return reason != Suspicion.Reason.DISK_STALLED;
    }

    long getDurationMs() {
      return reporter.durations().suspicionMs();
    }

    String formatEvidence() {
      return "%s reports it %s".formatted(reporter.getId(), reason);
    }
  }

  private final ChainView view;
  private final List<ReplicaView> remaining = new ArrayList<>();
  private final List<PeerSuspicion> suspicions = new ArrayList<>();
  private final SortedMap<String, String> failures = new TreeMap<>();

  private FailureDetector(ChainView view) {
    this.view = view;
  }

  /** Returns the evidence against each faulty member, by node id. */
  public static SortedMap<String, String> findFailures(ChainView view) {
    var detector = new FailureDetector(view);
    if (!view.log().isFenced()) {
      detector.applyControllerEvidence();
      detector.collectPeerSuspicions();
      boolean hasFoundFailure = detector.suspicions.stream().anyMatch(detector::exceedsNoise);
      while (hasFoundFailure && !detector.suspicions.isEmpty()) {
        hasFoundFailure =
            detector.failSilentSuspect()
                || detector.failMajoritySuspect()
                || detector.failAfterDelay();
      }
    }
    return detector.failures;
  }

  private void applyControllerEvidence() {
    for (NodeIdentity identity : view.log().getMemberIdentities()) {
      String evidence = findControllerEvidence(identity);
      if (evidence == null) {
        remaining.add(view.getReplica(identity));
      } else {
        failures.put(identity.nodeId(), evidence);
      }
    }
  }

  private @Nullable String findControllerEvidence(NodeIdentity identity) {
    ReplicaView member = view.getReplica(identity);
    if (!view.isRegistered(identity)) {
      return member.getIdentity().storageId() == identity.storageId()
          ? "it restarted"
          : "it restarted with an empty disk";
    }
    if (member.node().isLost()) {
      return "it was declared lost";
    }
    if (member.isDiverged()) {
      return "its replica diverged";
    }
    long silenceMs = view.massSilence() ? 0 : member.node().silenceMs();
    if (view.isHead(member) && silenceMs >= Timeouts.SILENT_HEAD_MS) {
      return "the head has not polled for %d ms".formatted(silenceMs);
    }
    if (!view.log().isActive()
        && Math.min(silenceMs, view.epochAgeMs()) >= Timeouts.UNREACHABLE_MS) {
      return "it has not polled for %d ms and the epoch is not active".formatted(silenceMs);
    }
    return null;
  }

  private void collectPeerSuspicions() {
    for (ReplicaView reporter : remaining) {
      ReplicaReport report = reporter.findReport(view.getEpoch());
      if (report == null
          || reporter.node().disconnected()
          || reporter.node().getPollAgeMs() >= Timeouts.SUSPICION_EXPIRY_MS) {
        continue;
      }
      for (ReplicaView suspect : remaining) {
        report.suspicions().stream()
            .filter(suspicion -> suspicion.nodeId().equals(suspect.getId()))
            .filter(suspicion -> !suspicion.nodeId().equals(reporter.getId()))
            .findFirst()
            .ifPresent(
                found -> suspicions.add(new PeerSuspicion(reporter, suspect, found.reason())));
      }
    }
  }

  private boolean exceedsNoise(PeerSuspicion suspicion) {
    return suspicion.reason() == Suspicion.Reason.DISCONNECTED
        || suspicion.getDurationMs() >= view.noiseDelayMs();
  }

  private boolean failSilentSuspect() {
    for (PeerSuspicion suspicion : suspicions) {
      NodeView node = suspicion.suspect().node();
      if (node.disconnected()) {
        return markFailed(
            suspicion.suspect(), suspicion.formatEvidence() + " and its poll connection closed");
      }
      long timeoutMs =
          suspectsAllPeers(suspicion.reporter())
              ? Timeouts.MISSED_POLL_MS
              : Timeouts.OVERDUE_POLL_MS;
      if (node.silenceMs() >= timeoutMs) {
        return markFailed(
            suspicion.suspect(),
            "%s and it has not polled for %d ms"
                .formatted(suspicion.formatEvidence(), node.silenceMs()));
      }
    }
    return false;
  }

  private boolean failMajoritySuspect() {
    // From the tail, so that an even split keeps the head's side.
    for (ReplicaView suspect : remaining.reversed()) {
      List<String> evidence =
          suspicions.stream()
              .filter(suspicion -> isSameNode(suspicion.suspect(), suspect))
              .filter(suspicion -> !suspectsAllPeers(suspicion.reporter()))
              .map(PeerSuspicion::formatEvidence)
              .toList();
      if (evidence.size() >= 2 && 2 * evidence.size() > remaining.size() - 1) {
        return markFailed(suspect, String.join(" and ", evidence));
      }
    }
    return false;
  }

  private boolean failAfterDelay() {
    boolean isMutual = remaining.stream().filter(this::suspectsAllPeers).count() >= 2;
    long delayMs = isMutual ? Timeouts.MUTUAL_SUSPICION_MS : Timeouts.UNCONFIRMED_SUSPICION_MS;
    for (PeerSuspicion suspicion : suspicions.reversed()) {
      // A suspect that has not polled since is about to be confirmed by its silence.
      if (suspicion.getDurationMs() < delayMs
          || suspicion.suspect().node().getPollAgeMs() >= Timeouts.OVERDUE_POLL_MS) {
        continue;
      }
      String evidence =
          "%s for %d ms".formatted(suspicion.formatEvidence(), suspicion.getDurationMs());
      if (!suspicion.isAboutNetwork()) {
        return markFailed(suspicion.suspect(), evidence);
      }
      if (suspectsAllPeers(suspicion.reporter())) {
        return markFailed(suspicion.reporter(), "it reaches no other member");
      }
      if (remaining.stream().noneMatch(this::suspectsAllPeers)) {
        return markFailed(
            chooseLinkEnd(suspicion.reporter(), suspicion.suspect()),
            "the link from %s to %s has been broken for %d ms"
                .formatted(
                    suspicion.suspect().getId(),
                    suspicion.reporter().getId(),
                    suspicion.getDurationMs()));
      }
    }
    return false;
  }

  /** Returns the end that costs least to lose, unless a learner cannot reach the head either. */
  private ReplicaView chooseLinkEnd(ReplicaView first, ReplicaView second) {
    var ends =
        Stream.of(first, second).sorted(Comparator.comparingInt(remaining::indexOf)).toList();
    ReplicaView earlier = ends.getFirst();
    if (view.isHead(earlier)) {
      var learners = view.getRegisteredLearners();
      boolean isHeadUnreachable =
          learners.stream().anyMatch(view::isStalledLearner)
              && learners.stream().noneMatch(view::isReadyToJoin);
      return isHeadUnreachable ? earlier : ends.getLast();
    }
    return view.isServing(earlier) ? ends.getLast() : earlier;
  }

  /** Returns whether there are at least two other members and it reaches none of them. */
  private boolean suspectsAllPeers(ReplicaView member) {
    return remaining.size() > 2
        && suspicions.stream()
                .filter(suspicion -> isSameNode(suspicion.reporter(), member))
                .filter(PeerSuspicion::isAboutNetwork)
                .count()
            == remaining.size() - 1;
  }

  private boolean markFailed(ReplicaView failed, String evidence) {
    failures.put(failed.getId(), evidence);
    remaining.removeIf(member -> isSameNode(member, failed));
    suspicions.removeIf(
        suspicion ->
            isSameNode(suspicion.reporter(), failed) || isSameNode(suspicion.suspect(), failed));
    return true;
  }

  private static boolean isSameNode(ReplicaView first, ReplicaView second) {
    return first.getId().equals(second.getId());
  }
}
