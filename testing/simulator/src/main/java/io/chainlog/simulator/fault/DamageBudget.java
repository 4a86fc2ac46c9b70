package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps the loss of synced data within the fault model, in which one member of the chain that
 * committed an entry survives: between two instants at which every chain is whole, only one disk
 * loses synced data, unless several are lost together while every chain is whole.
 */
final class DamageBudget {
  private final Operator operator;
  private final Set<SimulatedNode> damagedNodes = new HashSet<>();

  /** Corruption can stay undetected in a whole chain, so only a new disk ends it. */
  private final Set<SimulatedNode> corruptedNodes = new HashSet<>();

  DamageBudget(Operator operator) {
    this.operator = operator;
  }

  /** Returns whether every chain is whole on undamaged disks. */
  boolean isFullyRedundant() {
    return corruptedNodes.isEmpty() && operator.areChainsWhole();
  }

  /** Returns whether {@code node} may lose synced data now, and if so records that it does. */
  boolean reserveDamage(SimulatedNode node) {
    if (operator.areChainsWhole()) {
      damagedNodes.retainAll(corruptedNodes);
    }
    if (!damagedNodes.stream().allMatch(node::equals)) {
      return false;
    }
    damagedNodes.add(node);
    return true;
  }

  boolean hasNoCorruption() {
    return corruptedNodes.isEmpty();
  }

  void recordCorruption(SimulatedNode node) {
    corruptedNodes.add(node);
  }

  void recordDiskLoss(SimulatedNode node) {
    damagedNodes.add(node);
    corruptedNodes.remove(node);
  }
}
