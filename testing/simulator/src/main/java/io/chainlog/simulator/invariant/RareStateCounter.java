package io.chainlog.simulator.invariant;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/** The rare states that one run has reached. */
public final class RareStateCounter {
  private final Set<RareState> states = EnumSet.noneOf(RareState.class);

  public void countState(RareState state) {
    states.add(state);
  }

  public Set<RareState> getStates() {
    return Collections.unmodifiableSet(states);
  }

  void countConfiguration(ChainConfiguration chain) {
    if (chain.mode() == ChainConfiguration.Mode.FENCED) {
      countState(chain.members().isEmpty() ? RareState.FENCED_EPOCH : RareState.REFERENCE_NAMED);
    } else if (chain.requiresLeaseWait() && chain.epoch() > 1) {
      countState(RareState.HEAD_FROM_RECOVERY_REPORTS);
    }
    if (chain.members().stream().anyMatch(member -> member.state() == ChainMember.State.SYNCING)) {
      countState(RareState.SYNCING_MEMBER);
    }
    if (chain.mode() == ChainConfiguration.Mode.RUNNING
        && chain.members().getFirst().state() == ChainMember.State.SYNCING) {
      countState(RareState.SYNCING_HEAD);
    }
  }

  void countResponse(SentRequest sent, Response response) {
    switch (response) {
      case Response.Acknowledged acknowledged
          when sent.request() instanceof Request.Append
              && acknowledged.offset() < sent.committedAtSend() ->
          countState(RareState.RETRY_OF_COMMITTED_ENTRY);
      case Response.OutcomeUnknown _ -> countState(RareState.OUTCOME_UNKNOWN);
      case Response.Refused refused -> {
        switch (refused.code()) {
          case REQUEST_ID_REUSED -> countState(RareState.REQUEST_ID_REUSED);
          case REQUEST_EXPIRED -> countState(RareState.REQUEST_EXPIRED);
          case PREDECESSOR_MISSING -> countState(RareState.PREDECESSOR_MISSING);
          case OFFSET_TRIMMED -> countState(RareState.OFFSET_TRIMMED);
          case DISK_FULL -> countState(RareState.DISK_FULL_REFUSAL);
          default -> {}
        }
      }
      default -> {}
    }
  }
}
