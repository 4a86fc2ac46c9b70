package io.chainlog.simulator.cluster;

import io.chainlog.archive.serve.ArchiveReader;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.node.NodeCore;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.simulator.invariant.ObservedNode;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.runtime.SimulatedProcess;
import io.chainlog.simulator.runtime.StolenTime;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.destruction.DestructionReason;
import io.chainlog.storage.engine.SharedFileStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of the production {@link NodeCore} and store. It takes the place of the node's driver.
 */
public final class NodeProcess implements ObservedNode, NodeEnvironment {
  private static final int PEER_SOFT_LIMIT_MESSAGES = 30;
  private static final String DISCONNECT = "disconnect";

  /** The connections to a peer process. */
  private record PeerChannels(
      Network.Channel replication,
      Network.Channel copy,
      Network.Channel echo,
      Network.Channel largeBatches,
      Network.Channel returnedEcho) {
    Network.Channel getChannel(Purpose purpose) {
      return switch (purpose) {
        case COPY -> copy;
        case ECHO -> echo;
        case LARGE_BATCHES -> largeBatches;
        default -> replication;
      };
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final SimulatedProcess runtime;
  private final NodeThreads threads;
  private final NodeStore store;
  private final NodeIdentity identity;
  private final NodeCore core;
  private final Runnable stepObserver;
  private final ArrayDeque<Runnable> outbox = new ArrayDeque<>();
  private final Map<String, PeerChannels> peerChannels = new LinkedHashMap<>();
  private final Map<String, PollLink> pollLinks = new HashMap<>();

  NodeProcess(SimulatedCluster cluster, SimulatedNode node, SimulatedProcess runtime)
      throws IOException {
    this.cluster = cluster;
    this.node = node;
    this.runtime = runtime;
    var random = cluster.getLoop().getRandom();
    var disk = new SimulatedDisk(cluster.getLoop(), runtime, node);
    store =
        SharedFileStore.openStore(
            node.getName(), disk, disk, runtime, cluster.drawStorageOptions(), random);
    store
        .getDestructionRecorder()
        .setListener(
            (reason, logId, range) -> {
              if (reason == DestructionReason.DELETION_ORDER) {
                LastCopyIsKept.releaseRecords(cluster, node, logId, range);
              }
            });
    if (store.getLogs().stream().anyMatch(LogStore::hasDamagedSuffix)) {
      cluster.countState(RareState.DAMAGED_SUFFIX);
    }
    String name = node.getName();
    identity = new NodeIdentity(name, store.getStorageId(), random.nextLong(1, Long.MAX_VALUE));
    String address = SimulatedCluster.formatAddress(name);
    var descriptor =
        new NodeDescriptor(identity, address, address, "", name, "")
            .withSite(cluster.getSite(name));
    CostModel costs = cluster.findCostModel();
    threads =
        costs == null
            ? new InstantThreads(runtime, this::flushOutput)
            : new CostedThreads(
                cluster.getLoop(),
                runtime,
                costs.withCoreCount(cluster.getCoreCount(name)),
                logId -> cluster.getChecker().getLog(logId).getCommitOffset(),
                this::flushOutput);
    core =
        new NodeCore(
            descriptor,
            cluster.getControllerAddresses(),
            store,
            new SimulatedCatalogFile(node.getDirectory(), CatalogRecord.FILE_NAME),
            threads,
            this);
    stepObserver = cluster.getChecker().createStepObserver(this);
    runtime.setStepListener(stepObserver);
    runtime.addExitListener(this::closePeerConnections);
    runtime.deliverInput(core::startNode);
  }

  @Override
  public NodeIdentity getIdentity() {
    return identity;
  }

  @Override
  public NodeStore getStore() {
    return store;
  }

  @Override
  public boolean isActingHead(int logId) {
    return runtime.isAlive() && core.isActingHead(logId);
  }

  @Override
  public List<RecordBatch> listStoredBatches(int logId) {
    return node.getDirectory().listFiles().stream()
        .flatMap(name -> DataFileScanner.listRecords(node.getDirectory(), name).stream())
        .filter(record -> record.frame().logId() == logId)
        .map(record -> record.batch())
        .filter(Objects::nonNull)
        .toList();
  }

  public NodeCore getCore() {
    return core;
  }

  public @Nullable LogStore findReplica(int logId) {
    return store.getLogs().stream().filter(log -> log.getLogId() == logId).findAny().orElse(null);
  }

  /** Runs {@code task} on the thread of the replicas. */
  public void submitTask(Runnable task) {
    threads.submitTask(task);
  }

  /** Returns the processor time that the process has used under a {@link CostModel}. */
  public long getBusyNanos() {
    return threads.getBusyNanos();
  }

  /** Lets another program keep one core busy until this process ends. */
  public void startCompetingThread() {
    threads.startCompetingThread();
  }

  /** Applies until this process ends, and only under a {@link CostModel}. */
  public void setStolenTime(StolenTime stolenTime) {
    threads.setStolenTime(stolenTime);
  }

  @Override
  public NodeUtilization getUtilization() {
    return threads.getUtilization();
  }

  NodeThreads.ClientSocket acceptConnection() {
    return threads.acceptConnection();
  }

  /** Starts a planned stop, after which the process exits by itself. */
  public void stopGracefully() {
    cluster.getLoop().writeTrace(() -> "FAULT " + node + " graceful stop");
    submitTask(() -> core.beginShutdown(() -> queueOutput(this::exitProcess)));
  }

  /** Reports a closed connection to {@code peer}, which the next message replaces. */
  public void resetConnection(NodeProcess peer) {
    submitTask(() -> core.handlePeerDisconnect(peer.identity));
  }

  @Override
  public void sendToPeer(NodeDescriptor target, Purpose purpose, PeerMessage message) {
    cluster.getVersions().checkMessage(message);
    if (message instanceof PeerMessage.Replicate replicate) {
      cluster.getChecker().recordReplicatedBatch(message.logId(), replicate.batch());
    } else if (message instanceof PeerMessage.ClientPageReply reply
        && reply.page().resumeKey().length > 0) {
      cluster.countState(RareState.CLIENT_INDEX_COPIED_IN_PAGES);
    } else if (message instanceof PeerMessage.LookupReply) {
      cluster.countState(RareState.LOOKUP_ANSWERED_BY_HOLDER);
    }
    if (purpose != Purpose.REPLICATION && purpose != Purpose.COPY) {
      // Only a cluster that has echoes accepts the other connections.
      cluster.getVersions().checkMessage(new PeerMessage.Echo(0));
    }
    Network.Channel channel = getChannels(target.identity().nodeId()).getChannel(purpose);
    Runnable delivery =
        message instanceof PeerMessage.Echo
            ? () -> returnEcho(target.identity(), message)
            : () -> deliverToPeer(target.identity(), message);
    queueOutput(
        () -> {
          threads.recordPeerWrite(channel);
          channel.sendUnreliably(message, delivery);
        });
  }

  @Override
  public boolean isPeerWritable(NodeIdentity target, Purpose purpose) {
    return getChannels(target.nodeId()).getChannel(purpose).getBlockedCount()
        < PEER_SOFT_LIMIT_MESSAGES;
  }

  @Override
  public long getChainBacklogNanos(Predicate<String> isMember) {
    return peerChannels.keySet().stream()
        .filter(isMember)
        .map(this::getChannels)
        .mapToLong(
            channels ->
                Math.max(
                    channels.replication.getBacklogNanos(),
                    channels.largeBatches.getBacklogNanos()))
        .max()
        .orElse(0);
  }

  @Override
  public void submitThroughClientThreads(Runnable task) {
    threads.submitThroughClientThreads(task);
  }

  @Override
  public long getMaxHeapBytes() {
    return node.getMaxHeapBytes();
  }

  @Override
  public void sendPoll(String controllerAddress, Poll poll) {
    PollLink link = pollLinks.get(controllerAddress);
    if (link == null || link.isClosed()) {
      var poller =
          new PollLink.Poller(
              node.getName(),
              runtime,
              reply -> submitTask(() -> core.handlePollReply(controllerAddress, reply)),
              () -> submitTask(() -> core.handleControllerDisconnect(controllerAddress)));
      link = new PollLink(cluster, poller, controllerAddress);
      pollLinks.put(controllerAddress, link);
    }
    PollLink openLink = link;
    queueOutput(
        () -> {
          cluster.getVersions().checkStore(store);
          openLink.sendPoll(cluster.filterPoll(poll));
        });
  }

  @Override
  public long getMinimumFailureTimeoutNanos() {
    return cluster.getMinimumFailureTimeoutNanos();
  }

  @Override
  public void stopWithError(String reason) {
    node.handleErrorStop(reason);
  }

  SimulatedProcess getRuntime() {
    return runtime;
  }

  /** Holds {@code output} until the next flush, so that a pause or a crash can come first. */
  void queueOutput(Runnable output) {
    outbox.add(output);
  }

  private void flushOutput() {
    core.flushOutput();
    if (runtime.isAlive() && !outbox.isEmpty()) {
      stepObserver.run();
    }
    while (runtime.isAlive() && !outbox.isEmpty()) {
      outbox.remove().run();
    }
  }

  @Override
  public ArchiveSource createArchiveSource(Scheduler scheduler, long maxBytes) {
    // With so little memory, results are evicted between the reads of a replay.
    return new ArchiveReader(
        cluster.getBucket().createExecutor(this::submitTask),
        scheduler,
        Math.min(maxBytes, 1 << 20));
  }

  @Override
  public byte[] readShutdownRecord() {
    return openShutdownFile().getInitialContent();
  }

  private SimulatedCatalogFile openShutdownFile() {
    return new SimulatedCatalogFile(node.getDirectory(), ShutdownRecord.FILE_NAME);
  }

  private void exitProcess() {
    openShutdownFile().replaceContent(core.createShutdownRecord().encodeRecord());
    cluster.countState(RareState.GRACEFUL_STOP);
    node.crashProcess();
  }

  private PeerChannels getChannels(String nodeId) {
    PeerChannels channels = peerChannels.get(nodeId);
    if (channels == null) {
      Network network = cluster.getNetwork();
      channels =
          new PeerChannels(
              network.openChannel(node.getName(), nodeId),
              network.openChannel(node.getName(), nodeId),
              network.openChannel(node.getName(), nodeId),
              network.openChannel(node.getName(), nodeId),
              network.openChannel(nodeId, node.getName()));
      Network.ProgressListener listener =
          (byteCount, pendingBytes) -> {
            NodeProcess peer = cluster.getNode(nodeId).findProcess();
            if (peer != null) {
              peer.submitTask(
                  () -> peer.core.handlePartialFrame(identity, byteCount, pendingBytes));
            }
          };
      channels.replication.setProgressListener(listener);
      channels.largeBatches.setProgressListener(listener);
      channels.copy.setProgressListener(
          (_, _) -> {
            NodeProcess peer = cluster.getNode(nodeId).findProcess();
            if (peer != null) {
              peer.submitTask(() -> peer.core.handlePartialCopyFrame(identity));
            }
          });
      peerChannels.put(nodeId, channels);
    }
    return channels;
  }

  private void returnEcho(NodeIdentity target, PeerMessage echo) {
    NodeProcess peer = cluster.getNode(target.nodeId()).findProcess();
    if (peer != null && peer.identity.equals(target)) {
      Runnable delivery = () -> submitTask(() -> core.handlePeerMessage(target, echo));
      Runnable reply =
          () -> getChannels(target.nodeId()).returnedEcho.sendUnreliably(echo, delivery);
      if (peer.runtime.isOnlyCoreThreadPreempted()) {
        reply.run();
      } else {
        peer.threads.submitEcho(reply);
      }
    }
  }

  private void deliverToPeer(NodeIdentity target, PeerMessage message) {
    SimulatedNode machine = cluster.getNode(target.nodeId());
    NodeProcess peer = machine.findProcess();
    if (peer != null && peer.identity.equals(target)) {
      peer.threads.receivePeerMessage(
          message, () -> peer.core.handlePeerMessage(identity, message));
    } else if (machine.isPowered() && runtime.isAlive()) {
      cluster
          .getNetwork()
          .openChannel(machine.getName(), node.getName())
          .sendUnreliably(DISCONNECT, () -> submitTask(() -> core.handlePeerDisconnect(target)));
    }
  }

  private void closePeerConnections() {
    peerChannels.forEach(
        (nodeId, channels) -> {
          NodeProcess peer = cluster.getNode(nodeId).findProcess();
          if (peer != null) {
            channels.replication.sendReliably(DISCONNECT, () -> peer.resetConnection(this));
          }
        });
  }

  @Override
  public String toString() {
    return node.getName();
  }
}
