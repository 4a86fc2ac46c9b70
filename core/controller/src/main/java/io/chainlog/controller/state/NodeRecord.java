package io.chainlog.controller.state;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import java.util.ArrayList;
import java.util.List;

/**
 * A registered node.
 *
 * @param retiredIncarnations its most recent earlier incarnations, oldest first
 */
public record NodeRecord(
    NodeDescriptor descriptor,
    boolean draining,
    Presence presence,
    List<Long> retiredIncarnations) {
  private static final int MAX_RETIRED_INCARNATIONS = 16;

  /** What an operator has declared about the node's disk. */
  public enum Presence {
    EXPECTED,
    /** No recovery waits for the disk. The node's next poll reverts this. */
    LOST,
    /** The disk is refused for good. */
    REMOVED
  }

  public static NodeRecord createNode(NodeDescriptor descriptor) {
    return new NodeRecord(descriptor, false, Presence.EXPECTED, List.of());
  }

  public NodeIdentity getIdentity() {
    return descriptor.identity();
  }

  /** Returns this node after {@code next} has registered under its id. */
  public NodeRecord registerProcess(NodeDescriptor next) {
    var retired = new ArrayList<>(retiredIncarnations);
    retired.add(getIdentity().incarnation());
    retired.removeIf(incarnation -> incarnation == next.identity().incarnation());
    if (retired.size() > MAX_RETIRED_INCARNATIONS) {
      retired.removeFirst();
    }
    boolean staysDraining = draining && presence != Presence.REMOVED;
    return new NodeRecord(next, staysDraining, Presence.EXPECTED, List.copyOf(retired));
  }

  public NodeRecord withDraining(boolean value) {
    return new NodeRecord(descriptor, value, presence, retiredIncarnations);
  }

  public NodeRecord withPresence(Presence value) {
    return new NodeRecord(descriptor, draining, value, retiredIncarnations);
  }
}
