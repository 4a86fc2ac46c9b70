package io.chainlog.controllerserver.raft;

import io.chainlog.cluster.VersionRange;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits a member's requests only from the process that answers at the member's address. A
 * controller of a restored copy has the id and the group id of its original, and with a higher term
 * it would replace the original's log. Thread-safe.
 */
final class SenderVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SenderVerifier.class);

  private final long ownIncarnation = new SecureRandom().nextLong() | 1;

  /** The incarnation in the last status reply from each member's address, by member id. */
  private final Map<String, Long> incarnations = new ConcurrentHashMap<>();

  private final Map<String, Long> loggedIncarnations = new ConcurrentHashMap<>();
  private final Set<String> queriedIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean hasLoggedOtherVersion = new AtomicBoolean();

  long getOwnIncarnation() {
    return ownIncarnation;
  }

  void recordReply(String peerId, long incarnation) {
    incarnations.put(peerId, incarnation);
  }

  /** Refuses a controller of a release before 1.1.0, which cannot share a group with this one. */
  void checkVersion(RaftRpcRequestProto header) throws IOException {
    if (!RpcExtensions.hasSameVersion(header)) {
      if (!hasLoggedOtherVersion.getAndSet(true)) {
        LOGGER.warn(
            "Refusing a controller that supports none of the {}; stop all servers to upgrade from a release before 1.1.0",
            VersionRange.THIS_RELEASE);
      }
      throw new IOException("the sender runs another release");
    }
  }

  /** Refuses an unknown process and queries the address, so that a retry by the member passes. */
  void checkSender(LocalVoter voter, RaftRpcRequestProto header) throws IOException {
    String senderId = header.getRequestorId().toStringUtf8();
    long incarnation = RpcExtensions.getIncarnation(header);
    // A lagging controller has no address of a member that has joined since.
    if (incarnation == 0
        || isVerified(senderId, incarnation)
        || !voter.getMembership().listIds().contains(senderId)) {
      return;
    }
    if (queriedIds.add(senderId)) {
      Thread.ofPlatform()
          .name("raft-verify")
          .daemon()
          .start(() -> queryAddress(voter, senderId, incarnation));
    }
    throw new IOException("the sender has not answered at the address of " + senderId);
  }

  private boolean isVerified(String peerId, long incarnation) {
    return incarnations.getOrDefault(peerId, 0L) == incarnation;
  }

  private void queryAddress(LocalVoter voter, String peerId, long incarnation) {
    try {
      var _ =
          StatusClient.queryPeer(
              voter.getDivision().getRaftServer(),
              new StatusQuery(voter.createStatus(), false, 0),
              RaftPeerId.valueOf(peerId),
              peerId);
      if (!isVerified(peerId, incarnation)
          && !Long.valueOf(incarnation).equals(loggedIncarnations.put(peerId, incarnation))) {
        LOGGER.warn(
            "Refusing a second process with controller id={}, as from a restored copy of the cluster",
            peerId);
      }
    } catch (IOException exception) {
      LOGGER.debug("No reply at the address of controller id={}", peerId, exception);
    } finally {
      queriedIds.remove(peerId);
    }
  }
}
