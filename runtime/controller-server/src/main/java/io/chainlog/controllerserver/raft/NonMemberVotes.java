package io.chainlog.controllerserver.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Votes for a candidate whose addition this controller has missed. Raft requires that vote, and
 * Ratis refuses it. The request therefore reaches Ratis under this controller's own id, or a listed
 * one if its own is missing too: Ratis applies its other rules, ends its own candidacy, and stores
 * the vote of the term as cast.
 */
final class NonMemberVotes {
  private long votedTerm = -1;
  private ByteString votedId = ByteString.EMPTY;

  synchronized RequestVoteReplyProto requestVote(
      LocalVoter voter, RequestVoteRequestProto request, boolean isFromNewMember)
      throws IOException {
    RaftServer.Division division = voter.getDivision();
    ByteString candidateId = request.getServerRequest().getRequestorId();
    long term = request.getCandidateTerm();
    // Ratis would also grant the vote to the member under whose id it is stored.
    if (!request.getPreVote() && term == votedTerm && !candidateId.equals(votedId)) {
      return RpcFilter.createRefusal(request).toBuilder().setTerm(term).build();
    }
    if (!isFromNewMember) {
      return division.getRaftServer().requestVote(request);
    }
    var forwarded = request.toBuilder();
    // The stored vote does not name the candidate, so only the first one of a term may use it.
    if (request.getPreVote()
        || term > division.getInfo().getCurrentTerm()
        || (term == votedTerm && candidateId.equals(votedId))) {
      forwarded.getServerRequestBuilder().setRequestorId(voter.getListedId().toByteString());
    }
    var reply = division.getRaftServer().requestVote(forwarded.build()).toBuilder();
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      votedTerm = term;
      votedId = candidateId;
    }
    reply.getServerReplyBuilder().setRequestorId(candidateId);
    return reply.build();
  }
}
