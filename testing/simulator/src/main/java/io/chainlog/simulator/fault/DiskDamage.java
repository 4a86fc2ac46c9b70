package io.chainlog.simulator.fault;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.memory.MemoryDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The faults that destroy synced data, as far as the {@link DamageBudget} allows. */
final class DiskDamage {
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final FaultTimeline timeline;
  private final FaultTargets targets;
  private final DamageBudget budget;
  private final Map<SimulatedNode, List<MemoryDirectory>> diskImages = new HashMap<>();

  DiskDamage(
      SimulatedCluster cluster, Operator operator, FaultTimeline timeline, FaultTargets targets) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.random = loop.getRandom();
    this.timeline = timeline;
    this.targets = targets;
    this.budget = new DamageBudget(operator);
  }

  void saveDiskImage() {
    SimulatedNode node = targets.drawNode();
    diskImages
        .computeIfAbsent(node, _ -> new ArrayList<>())
        .add(node.getDirectory().copySyncedState());
  }

  void damageDisk(SimulatedNode node, FaultKind kind) {
    if (node.isDestroyed() || !budget.reserveDamage(node)) {
      return;
    }
    switch (kind) {
      case CORRUPTION -> {
        budget.recordCorruption(node);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          node.corruptFile(random.nextBoolean() ? ".data" : "");
        }
        if (loop.drawChance(0.3)) {
          timeline.stopNode(node, SimulatedNode::crashProcess);
        }
      }
      case ERASED_FILE_RANGE -> {
        budget.recordCorruption(node);
        if (random.nextBoolean()) {
          timeline.stopNode(node, SimulatedNode::crashProcess);
        }
        node.eraseFileRange();
      }
      case MISDIRECTED_WRITE -> {
        budget.recordCorruption(node);
        RecordDamage.misdirectWrite(node.getDirectory(), loop);
      }
      case DELETED_FILE -> {
        budget.recordCorruption(node);
        timeline.stopNode(node, each -> each.deleteFile(""));
      }
      case ROLLED_BACK_DISK -> rollBackDisk(node);
      default -> loseDisk(node, kind == FaultKind.DESTROYED_MACHINE);
    }
  }

  /** Read errors change no stored byte, so the budget does not limit them. */
  void failReads(List<SimulatedNode> nodes) {
    List<MemoryDirectory> directories = nodes.stream().map(SimulatedNode::getDirectory).toList();
    timeline.injectTemporarily(
        () -> directories.forEach(directory -> RecordDamage.failReads(directory, random)),
        () ->
            directories.forEach(
                directory -> directory.setReadFault(MemoryDirectory.ReadFault.NONE)));
  }

  /** Kills the members of a chain, and damages one committed entry on all of them but one. */
  void damageEntryOnAllButOneDisk() {
    ChainConfiguration chain = loop.drawElement(cluster.getChains());
    ReferenceLog log = cluster.getChecker().getLog(chain.logId());
    if (log.getCommitOffset() == 0 || !budget.isFullyRedundant()) {
      return;
    }
    long offset =
        Math.min(
            log.getCommitOffset() - 1,
            random.nextBoolean() ? Long.MAX_VALUE : log.drawOffset(random));
    var members = new ArrayList<>(cluster.getMembers(chain));
    members.forEach(member -> timeline.stopNode(member, SimulatedNode::crashProcess));
    members.remove(random.nextInt(members.size()));
    for (SimulatedNode member : members.subList(0, cluster.getShape().chainLength() - 1)) {
      budget.recordDiskLoss(member);
      budget.recordCorruption(member);
      loop.writeTrace(
          () -> "FAULT %s damage logId=%d offset=%d".formatted(member, chain.logId(), offset));
      RecordDamage.damageEntry(member.getDirectory(), chain.logId(), offset, random);
      member.recordEntryDamage();
    }
  }

  void loseAllButOneDisk() {
    if (budget.isFullyRedundant()) {
      var members = new ArrayList<>(cluster.getMembers(loop.drawElement(cluster.getChains())));
      SimulatedNode survivor = members.remove(random.nextInt(members.size()));
      SimulatedNode first = members.getFirst();
      if (diskImages.containsKey(first) && random.nextBoolean()) {
        budget.recordDiskLoss(first);
        rollBackDisk(first);
      } else {
        loseDisk(first, random.nextBoolean());
      }
      members
          .subList(1, cluster.getShape().chainLength() - 1)
          .forEach(member -> loseDisk(member, random.nextBoolean()));
      if (loop.drawChance(0.7)) {
        timeline.stopNode(survivor, SimulatedNode::losePower);
      }
    }
  }

  /** Empties one member's disk, blocks its copy, and once it has rejoined empties the others. */
  void loseCompleteMembersDuringCopy() {
    // With several logs, these disks could be all copies of another log's end.
    if (cluster.getChains().size() > 1 || !budget.isFullyRedundant()) {
      return;
    }
    SimulatedNode survivor = loop.drawElement(cluster.getMembers(cluster.getChains().getFirst()));
    Network.Rule copyBlocker =
        cluster
            .getNetwork()
            .dropMessages(
                (_, to, message) ->
                    to.equals(survivor.getName()) && message instanceof PeerMessage.FetchReply);
    budget.recordDiskLoss(survivor);
    diskImages.remove(survivor);
    survivor.wipeDisk();
    survivor.startProcess();
    int faultPhase = timeline.getPhase();
    loop.schedule(
        EventLoop.convertMillis(random.nextInt(500, 2500)),
        () -> {
          cluster.getNetwork().removeRule(copyBlocker);
          if (timeline.getPhase() == faultPhase) {
            loseOtherMembers(survivor);
          }
        });
  }

  private void loseOtherMembers(SimulatedNode survivor) {
    ChainConfiguration chain = cluster.getChains().getFirst();
    NodeProcess process = survivor.findProcess();
    LogStore replica =
        process == null || chain.findMemberIndex(process.getIdentity()) < 0
            ? null
            : process.findReplica(chain.logId());
    if (replica == null
        || replica.getMissingRanges().isEmpty()
        || replica.getDurablePosition().epoch() != chain.epoch()
        || !replica.hasHighestRequestIds()
        || !budget.hasNoCorruption()
        || !budget.reserveDamage(survivor)) {
      return;
    }
    cluster.getChecker().getLog(chain.logId()).recordDestruction(replica.getMissingRanges());
    cluster.getMembers(chain).stream()
        .filter(member -> !member.equals(survivor))
        .forEach(member -> loseDisk(member, random.nextBoolean()));
  }

  private void rollBackDisk(SimulatedNode node) {
    List<MemoryDirectory> images = diskImages.get(node);
    if (images != null) {
      MemoryDirectory image = random.nextBoolean() ? images.getLast() : loop.drawElement(images);
      timeline.stopNode(node, each -> each.rollBackDisk(image));
    }
  }

  private void loseDisk(SimulatedNode node, boolean destroysMachine) {
    budget.recordDiskLoss(node);
    // An older image of this disk could hold corruption that the budget no longer counts.
    diskImages.remove(node);
    long destroyedCount = cluster.getNodes().stream().filter(SimulatedNode::isDestroyed).count();
    // One of the clients' bootstrap addresses must stay.
    if (destroysMachine && destroyedCount + 1 < cluster.getShape().nodeCount()) {
      timeline.injectTemporarily(
          node::destroyMachine, () -> cluster.addNodeInSite(cluster.getSite(node.getName())));
    } else {
      timeline.stopNode(node, SimulatedNode::wipeDisk);
    }
  }
}
