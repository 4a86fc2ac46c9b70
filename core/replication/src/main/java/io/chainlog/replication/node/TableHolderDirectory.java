package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.copy.CopySources;
import io.chainlog.replication.dedup.HolderDirectory;
import io.chainlog.storage.LogStore;
import java.util.List;

/** The other holders of one log, as the chain table lists them. */
final class TableHolderDirectory implements HolderDirectory {
  private final ChainTable table;
  private final PeerMessenger messenger;
  private final LogBounds bounds;
  private final int logId;

  TableHolderDirectory(ChainTable table, PeerMessenger messenger, LogStore log) {
    this.table = table;
    this.messenger = messenger;
    this.bounds = new LogBounds(table, log);
    this.logId = log.getLogId();
  }

  @Override
  public long getEpoch() {
    ChainConfiguration chain = table.findChain(logId);
    return chain == null ? 0 : chain.epoch();
  }

  @Override
  public List<NodeIdentity> listHolders() {
    ChainConfiguration chain = table.findChain(logId);
    return chain == null
        ? List.of()
        : CopySources.listHolders(table, chain, messenger.getIdentity());
  }

  @Override
  public boolean isAwaited(NodeIdentity holder) {
    ChainConfiguration chain = table.findChain(logId);
    return chain != null && chain.repairs().awaitedIdHolders().contains(holder.nodeId());
  }

  @Override
  public List<OffsetRange> getAcceptedLosses() {
    return bounds.listAcceptedLosses();
  }

  @Override
  public boolean isInLostEnd(long offset) {
    return OffsetRanges.findRange(bounds.listSkippedRanges(), offset) != null;
  }

  @Override
  public void sendMessage(NodeIdentity holder, PeerMessage message) {
    messenger.sendMessage(holder, message);
  }
}
