package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The links among a chain's members and learners that recently carried the slowest transfers. One
 * such link does not tell a narrow uplink of its sender from a narrow downlink of its receiver. The
 * faulty end is the one that is also slow, in the same direction, with its next neighbour.
 */
final class SlowLinks {
  private record Link(ReplicaView sender, ReplicaView receiver, long bytesPerSecond) {}

  /** A link above this multiple of the lowest rate has another cause, such as an earlier burst. */
  private static final double MAX_RATE_FACTOR = 1.25;

  private static final long QUEUE_BYTES = 256 << 10;

  private final List<Link> links = new ArrayList<>();

  SlowLinks(ChainView view) {
    List<ReplicaView> replicas =
        Stream.concat(
                view.log().getMemberIdentities().stream().map(view::getReplica),
                view.getRegisteredLearners().stream())
            .toList();
    for (ReplicaView receiver : replicas) {
      for (ReplicaView sender : replicas) {
        Suspicion suspicion = receiver.node().findSuspicion(sender.getIdentity());
        if (suspicion != null && suspicion.transferBytesPerSecond() > 0) {
          links.add(new Link(sender, receiver, suspicion.transferBytesPerSecond()));
        }
      }
    }
    long lowestRate = links.stream().mapToLong(Link::bytesPerSecond).min().orElse(0);
    links.removeIf(link -> link.bytesPerSecond() > MAX_RATE_FACTOR * lowestRate);
  }

  /** Returns the number of slow links from {@code replica} or to it, whichever is higher. */
  long countLinks(ReplicaView replica) {
    return Math.max(
        links.stream().filter(link -> link.sender().isSameNode(replica)).count(),
        links.stream().filter(link -> link.receiver().isSameNode(replica)).count());
  }

  /**
   * Returns by how much a queue on the slowest link may delay a running node's answers, or 0. A
   * pause during a transfer lowers its rate too, but no link is slower than the log that it
   * carries.
   */
  long estimateQueueingMs() {
    return links.stream()
        .mapToLong(
            link -> {
              ReplicaReport report = link.receiver().report();
              long logRate = report == null ? 0 : report.appendBytesPerSecond();
              return QUEUE_BYTES * 1000 / Math.max(link.bytesPerSecond(), logRate);
            })
        .max()
        .orElse(0);
  }

  /** An uplink is more often narrow than a downlink. */
  boolean isSender(ReplicaView replica) {
    return links.stream().anyMatch(link -> link.sender().isSameNode(replica));
  }
}
