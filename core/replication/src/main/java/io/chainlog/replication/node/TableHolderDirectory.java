package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.copy.CopySources;
import io.chainlog.replication.dedup.HolderDirectory;
import java.util.List;

/** The other holders of one log, as the chain table lists them. */
final class TableHolderDirectory implements HolderDirectory {
  private final ChainTable table;
  private final PeerMessenger messenger;
  private final int logId;

  TableHolderDirectory(ChainTable table, PeerMessenger messenger, int logId) {
    this.table = table;
    this.messenger = messenger;
    this.logId = logId;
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
  public List<OffsetRange> getAcceptedLosses() {
    ChainConfiguration chain = table.findChain(logId);
    return chain == null ? List.of() : chain.repairs().acceptedLosses();
  }

  @Override
  public void sendMessage(NodeIdentity holder, PeerMessage message) {
    messenger.sendMessage(holder, message);
  }
}
