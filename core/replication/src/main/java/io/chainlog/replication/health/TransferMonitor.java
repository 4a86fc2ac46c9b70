package io.chainlog.replication.health;

import io.chainlog.cluster.PeerMessage;
import java.util.Map;

/**
 * Keeps a transfer that makes progress from timing out. On a slow link it delays probes and commits
 * for seconds, and a new epoch would only start it again. Its receiver decides, and tells its
 * peers. Times are on the running clock of {@link LocalDelays}.
 */
final class TransferMonitor {
  private final String nodeId;
  private final PeerHealthMonitor.Environment environment;
  private final Map<String, MonitoredPeer> peers;

  /** {@code peers} is the caller's current map, by node id. */
  TransferMonitor(
      String nodeId, PeerHealthMonitor.Environment environment, Map<String, MonitoredPeer> peers) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.peers = peers;
  }

  void recordRead(PeerSession source, int byteCount, int pendingFrameBytes, long nowNanos) {
    IncomingTransfer transfer = source.getIncomingTransfer();
    transfer.recordRead(byteCount, pendingFrameBytes, nowNanos);
    if (!transfer.delaysProbes() || !transfer.isTolerated() || !transfer.claimNotice(nowNanos)) {
      return;
    }
    var notice =
        new PeerMessage.TransferNotice(source.getPeer().nodeId(), transfer.computeGraceNanos());
    applyNotice(nodeId, notice, nowNanos);
    if (transfer.claimBroadcast(nowNanos)) {
      peers.values().forEach(peer -> environment.sendMessage(peer.getSession().getPeer(), notice));
    } else {
      environment.sendMessage(source.getPeer(), notice);
    }
  }

  void applyNotice(String receiverId, PeerMessage.TransferNotice notice, long nowNanos) {
    String sourceId = notice.sourceId();
    boolean isOwnLink = nodeId.equals(sourceId) || nodeId.equals(receiverId);
    peers.forEach(
        (peerId, peer) -> {
          TransferGrace grace = peer.getSession().getTransferGrace();
          boolean isLinkOfPeer = peerId.equals(sourceId) || peerId.equals(receiverId);
          if (isOwnLink && isLinkOfPeer) {
            grace.recordDirectProgress(notice.graceNanos(), nowNanos);
          } else if (isLinkOfPeer) {
            grace.recordRemoteProgress(notice.graceNanos(), nowNanos);
          } else if (isOwnLink) {
            grace.recordSharedQueue(notice.graceNanos(), nowNanos);
          }
        });
  }
}
