package io.chainlog.replication.node;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.copy.CopySources;
import io.chainlog.replication.dedup.HolderDirectory;
import io.chainlog.storage.LogStore;
import java.util.List;

/** The other holders of one log, as the chain table lists them. */
final class TableHolderDirectory implements HolderDirectory {
  private final ChainTable table;
  private final PeerMessenger messenger;
  private final LogStore log;
  private final int logId;

  TableHolderDirectory(ChainTable table, PeerMessenger messenger, LogStore log) {
    this.table = table;
    this.messenger = messenger;
    this.log = log;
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
  public List<OffsetRange> getAcceptedLosses() {
    ChainConfiguration chain = table.findChain(logId);
    List<OffsetRange> ranges = chain == null ? List.of() : chain.repairs().acceptedLosses();
    // An adoption clears those ranges, because lost decisions may have assigned the offsets again.
    // An entry from before the epoch of the loss is still one that was given up.
    for (Catalog.AcceptedLoss loss : table.listLosses(logId)) {
      EpochHistory.Marker marker = log.getEpochHistory().findMarkerAfter(loss.epoch() - 1);
      List<OffsetRange> olderOffsets =
          OffsetRanges.createRanges(
              0, marker == null ? log.getEndOffset() : marker.position().offset());
      ranges =
          OffsetRanges.mergeRanges(
              ranges, OffsetRanges.intersectRanges(loss.ranges(), olderOffsets));
    }
    return ranges;
  }

  @Override
  public void sendMessage(NodeIdentity holder, PeerMessage message) {
    messenger.sendMessage(holder, message);
  }
}
