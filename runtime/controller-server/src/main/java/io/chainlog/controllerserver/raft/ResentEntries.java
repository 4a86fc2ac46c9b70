package io.chainlog.controllerserver.raft;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Hides from Ratis the entries of a request that the log already has. Ratis forgets every member
 * list from the first index of a request on, even those of later entries that it keeps.
 */
final class ResentEntries {
  private ResentEntries() {}

  /** Returns {@code request} without the prefix that {@code log} has, which may be all entries. */
  static AppendEntriesRequestProto removeFromRequest(
      AppendEntriesRequestProto request, RaftLog log) {
    List<LogEntryProto> entries = request.getEntriesList();
    int resentCount = 0;
    while (resentCount < entries.size()
        && log.contains(TermIndex.valueOf(entries.get(resentCount)))) {
      resentCount++;
    }
    return resentCount == 0
        ? request
        : request.toBuilder()
            .setPreviousLog(TermIndex.valueOf(entries.get(resentCount - 1)).toProto())
            .clearEntries()
            .addAllEntries(entries.subList(resentCount, entries.size()))
            .build();
  }

  /** Makes {@code reply} answer the original {@code request}, and acknowledge what is synced. */
  static AppendEntriesReplyProto addToReply(
      AppendEntriesReplyProto reply, AppendEntriesRequestProto request, RaftLog log) {
    var completed = reply.toBuilder().setIsHearbeat(request.getEntriesCount() == 0);
    if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
      long lastIndex = request.getEntriesList().getLast().getIndex();
      completed.setNextIndex(lastIndex + 1).setMatchIndex(lastIndex);
    }
    return completed
        .setMatchIndex(Math.min(completed.getMatchIndex(), log.getFlushIndex()))
        .build();
  }
}
