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
 * Each step removes its culprits, and with them their suspicions, from the later steps:
 *
 * <ol>
 *   <li>Members that restarted, diverged or were declared lost, or that cannot reach the controller
 *       when their role needs it.
 *   <li>Suspects that the controller does not hear either.
 *   <li>Suspects of a majority, in which a member that hears nobody has no vote.
 *   <li>After a delay: a stalled disk, a member that hears nobody, one end of a broken link.
 * </ol>
 */
public final class FailureDetector {
  private record Accusation(ReplicaView reporter, ReplicaView suspect, Suspicion.Reason reason) {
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
  private final List<Accusation> accusations = new ArrayList<>();
  private final SortedMap<String, String> failures = new TreeMap<>();

  private FailureDetector(ChainView view) {
    this.view = view;
  }

  /** Returns the evidence against each faulty member, by node id. */
  public static SortedMap<String, String> findFailures(ChainView view) {
    var detector = new FailureDetector(view);
    if (!view.log().isFenced()) {
      detector.applyControllerEvidence();
      detector.collectAccusations();
      boolean hasFoundCulprit = detector.accusations.stream().anyMatch(detector::exceedsNoise);
      while (hasFoundCulprit && !detector.accusations.isEmpty()) {
        hasFoundCulprit =
            detector.blameSilentSuspect()
                || detector.blameMajoritySuspect()
                || detector.blameAfterDelay();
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

  private void collectAccusations() {
    for (ReplicaView reporter : remaining) {
      ReplicaReport report = reporter.findReport(view.getEpoch());
      if (report == null
          || reporter.node().disconnected()
          || reporter.node().silenceMs() >= Timeouts.SUSPICION_EXPIRY_MS) {
        continue;
      }
      for (ReplicaView suspect : remaining) {
        report.suspicions().stream()
            .filter(suspicion -> suspicion.nodeId().equals(suspect.getId()))
            .filter(suspicion -> !suspicion.nodeId().equals(reporter.getId()))
            .findFirst()
            .ifPresent(found -> accusations.add(new Accusation(reporter, suspect, found.reason())));
      }
    }
  }

  private boolean exceedsNoise(Accusation accusation) {
    return accusation.reason() == Suspicion.Reason.DISCONNECTED
        || accusation.getDurationMs() >= view.noiseDelayMs();
  }

  private boolean blameSilentSuspect() {
    for (Accusation accusation : accusations) {
      NodeView node = accusation.suspect().node();
      if (node.disconnected()) {
        return blameMember(
            accusation.suspect(), accusation.formatEvidence() + " and its poll connection closed");
      }
      long timeoutMs =
          hearsNobody(accusation.reporter()) ? Timeouts.MISSED_POLL_MS : Timeouts.OVERDUE_POLL_MS;
      if (node.silenceMs() >= timeoutMs) {
        return blameMember(
            accusation.suspect(),
            "%s and it has not polled for %d ms"
                .formatted(accusation.formatEvidence(), node.silenceMs()));
      }
    }
    return false;
  }

  private boolean blameMajoritySuspect() {
    // From the tail, so that an even split keeps the head's side.
    for (ReplicaView suspect : remaining.reversed()) {
      List<String> evidence =
          accusations.stream()
              .filter(accusation -> isSameNode(accusation.suspect(), suspect))
              .filter(accusation -> !hearsNobody(accusation.reporter()))
              .map(Accusation::formatEvidence)
              .toList();
      if (evidence.size() >= 2 && 2 * evidence.size() > remaining.size() - 1) {
        return blameMember(suspect, String.join(" and ", evidence));
      }
    }
    return false;
  }

  private boolean blameAfterDelay() {
    boolean isMutual = remaining.stream().filter(this::hearsNobody).count() >= 2;
    long delayMs = isMutual ? Timeouts.MUTUAL_SUSPICION_MS : Timeouts.UNCONFIRMED_SUSPICION_MS;
    for (Accusation accusation : accusations.reversed()) {
      // A suspect that has not polled since is about to be confirmed by its silence.
      if (accusation.getDurationMs() < delayMs
          || accusation.suspect().node().silenceMs() >= Timeouts.OVERDUE_POLL_MS) {
        continue;
      }
      String evidence =
          "%s for %d ms".formatted(accusation.formatEvidence(), accusation.getDurationMs());
      if (!accusation.isAboutNetwork()) {
        return blameMember(accusation.suspect(), evidence);
      }
      if (hearsNobody(accusation.reporter())) {
        return blameMember(accusation.reporter(), "it reaches no other member");
      }
      if (remaining.stream().noneMatch(this::hearsNobody)) {
        return blameMember(
            chooseLinkEnd(accusation.reporter(), accusation.suspect()),
            "the link from %s to %s has been broken for %d ms"
                .formatted(
                    accusation.suspect().getId(),
                    accusation.reporter().getId(),
                    accusation.getDurationMs()));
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
  private boolean hearsNobody(ReplicaView member) {
    return remaining.size() > 2
        && accusations.stream()
                .filter(accusation -> isSameNode(accusation.reporter(), member))
                .filter(Accusation::isAboutNetwork)
                .count()
            == remaining.size() - 1;
  }

  private boolean blameMember(ReplicaView culprit, String evidence) {
    failures.put(culprit.getId(), evidence);
    remaining.removeIf(member -> isSameNode(member, culprit));
    accusations.removeIf(
        accusation ->
            isSameNode(accusation.reporter(), culprit)
                || isSameNode(accusation.suspect(), culprit));
    return true;
  }

  private static boolean isSameNode(ReplicaView first, ReplicaView second) {
    return first.getId().equals(second.getId());
  }
}
