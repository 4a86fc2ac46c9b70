package io.chainlog.simulator.invariant;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.protocol.Response;
import io.chainlog.storage.LogStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * P8: a process answers for a log only after a controller has listed that very incarnation as
 * serving or as head, a head lacks no committed entry, and no controller publishes a second version
 * of an epoch.
 */
final class ReturningNodeCatchesUp extends Invariant {
  private record Replica(int logId, NodeIdentity identity) {}

  private final Set<Replica> servingReplicas = new HashSet<>();

  ReturningNodeCatchesUp() {
    super("P8");
  }

  void checkConfiguration(ReferenceLog log, ChainConfiguration chain) {
    ChainConfiguration known = log.findConfiguration(chain.epoch());
    requireThat(
        known == null
            || (known.mode() == chain.mode()
                && (chain.mode() == ChainConfiguration.Mode.FENCED
                    || listIdentities(known).equals(listIdentities(chain)))),
        "controllers published both %s and %s",
        known,
        chain);
    for (ChainMember member : chain.members()) {
      boolean isHead =
          chain.mode() == ChainConfiguration.Mode.RUNNING
              && member.equals(chain.members().getFirst());
      if (isHead || member.state() == ChainMember.State.SERVING) {
        servingReplicas.add(new Replica(chain.logId(), member.identity()));
      }
    }
  }

  @Override
  void checkStep(ObservedNode node, LogStore replica, ReferenceLog log) {
    CommittedEntry last = log.findEntryBefore(log.getCommitOffset());
    if (last == null || !node.isActingHead(log.getLogId())) {
      return;
    }
    if (replica.getEndOffset() <= last.offset()
        || !log.isInHistory(last, replica.getEpochHistory())) {
      LogPosition end = replica.getEndPosition();
      requireThat(false, "%s acts as head at %s without %s", node, end, last);
    }
  }

  @Override
  void checkResponse(Object server, SentRequest sent, Response response) {
    if (!(server instanceof ObservedNode node)) {
      return;
    }
    boolean describesLog =
        response instanceof Response.Acknowledged
            || response instanceof Response.Entries
            || response instanceof Response.OffsetRange
            || response instanceof Response.QueryResult;
    requireThat(
        !describesLog
            || servingReplicas.contains(new Replica(sent.log().getLogId(), node.getIdentity())),
        "%s sent %s but has never been a serving member",
        node,
        response);
  }

  private static List<NodeIdentity> listIdentities(ChainConfiguration chain) {
    return chain.members().stream().map(ChainMember::identity).toList();
  }
}
