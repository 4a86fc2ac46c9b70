package io.chainlog.node;

import io.chainlog.archive.serve.ArchiveReader;
import io.chainlog.archiver.ThreadedArchiveExecutor;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.node.client.ClientDrainer;
import io.chainlog.node.client.ClientListener;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.control.PollSender;
import io.chainlog.node.control.RelayRoutes;
import io.chainlog.node.control.ShutdownFile;
import io.chainlog.node.peer.PeerAcceptor;
import io.chainlog.node.peer.PeerSender;
import io.chainlog.node.peer.ReplicationChannels;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.node.runtime.UtilizationSampler;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.CatalogFile;
import io.chainlog.replication.node.NodeCore;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.storage.NodeStore;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.CredentialClock;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Connects a {@link NodeCore} to the sockets of its clients, peers and controllers. */
final class NodeDriver implements NodeEnvironment {
  private final NodeRuntime runtime;
  private final NodeDescriptor descriptor;
  private final NodeCore core;
  private final ReplicationChannels replicationChannels;
  private final PeerSender peerSender;
  private final PollSender pollSender;
  private final ClientListener clientListener;
  private final UtilizationSampler utilizationSampler;
  private final List<NodeLoop> clientLoops;
  private final CredentialClock credentialClock;
  private final RelayRoutes relayRoutes;

  NodeDriver(
      NodeRuntime runtime,
      NodeStore store,
      CatalogFile catalogFile,
      List<NodeLoop> clientLoops,
      long directoryFingerprint) {
    this.runtime = runtime;
    utilizationSampler = new UtilizationSampler(runtime.backgroundLoop());
    credentialClock = runtime.sockets().getSecurity().getClock();
    credentialClock.distrustWallClock();
    NodeConfig config = runtime.config();
    ListenAddress httpAddress = config.httpAddress();
    descriptor =
        new NodeDescriptor(
            runtime.identity(),
            config.clientAddress().advertised().toString(),
            config.peerAddress().advertised().toString(),
            httpAddress == null ? "" : httpAddress.advertised().toString(),
            config.host(),
            config.rack(),
            config.kafka() == null ? "" : config.kafka().address().advertised().toString(),
            directoryFingerprint,
            config.site());
    core =
        new NodeCore(
            descriptor, config.controllerAddresses(), store, catalogFile, runtime.coreLoop(), this);
    replicationChannels =
        new ReplicationChannels(
            runtime.coreLoop(),
            config.nodeId(),
            new PeerReceiver(),
            () -> core.getTable().getClusterVersion() >= ClusterVersion.RELEASE_1_2);
    peerSender = new PeerSender(runtime, replicationChannels);
    pollSender = new PollSender(runtime, this::handlePollReply, core::handleControllerDisconnect);
    ClientPort clientPort = ClientPort.createPort(runtime);
    var backend = new NodeBackend(runtime, clientPort, core);
    clientListener = new ClientListener(clientPort, clientLoops, _ -> backend);
    relayRoutes =
        RelayRoutes.createForNode(
            descriptor,
            runtime.sockets().getSecurity(),
            clientListener.createLocalConnector(backend));
    this.clientLoops = clientLoops;
  }

  /** Binds both ports before the first poll advertises them. */
  void startDriver() throws IOException {
    runtime.coreLoop().execute(core::startNode);
    runtime.coreLoop().execute(utilizationSampler::startSampling);
    clientListener.startListening();
    new PeerAcceptor(runtime, replicationChannels, core::handlePartialCopyFrame)
        .startListening(clientListener::addInternalConnection);
  }

  @Override
  public long getCopyDeadlineNanos() {
    return runtime.config().copyDeadline().toNanos();
  }

  @Override
  public long getRoundIntervalNanos() {
    return runtime.config().roundInterval().toNanos();
  }

  RelayRoutes getRelayRoutes() {
    return relayRoutes;
  }

  NodeCore getCore() {
    return core;
  }

  ClientDrainer getClientDrainer() {
    return clientListener.getDrainer();
  }

  int getClientConnectionCount() {
    return clientListener.getConnectionCount();
  }

  /** Adds the metrics of the loops and sockets. Runs on the core loop. */
  void addMetrics(MetricSet metrics) {
    runtime.coreLoop().addMetrics(metrics);
    clientLoops.forEach(loop -> loop.addMetrics(metrics));
    clientListener.getMetrics().addMetrics(metrics);
    peerSender.addMetrics(metrics);
  }

  /** Peers come first, because their messages are on the critical path of every append. */
  void flushOutput() {
    core.flushOutput();
    peerSender.flushMessages();
    clientListener.flushResponses();
  }

  @Override
  public void sendToPeer(NodeDescriptor target, Purpose purpose, PeerMessage message) {
    peerSender.sendMessage(target, purpose, message);
  }

  @Override
  public boolean isPeerWritable(NodeIdentity target, Purpose purpose) {
    return peerSender.isWritable(target, purpose);
  }

  @Override
  public long getChainBacklogNanos(Predicate<String> isMember) {
    return peerSender.getBacklogNanos(isMember);
  }

  @Override
  public void submitThroughClientThreads(Runnable task) {
    NodeLoop clientLoop = clientLoops.get(ThreadLocalRandom.current().nextInt(clientLoops.size()));
    runtime
        .handshakeGroup()
        .execute(() -> clientLoop.execute(() -> runtime.coreLoop().execute(task)));
  }

  @Override
  public void sendPoll(String controllerAddress, Poll poll) {
    pollSender.sendPoll(controllerAddress, poll);
  }

  @Override
  public NodeUtilization getUtilization() {
    return utilizationSampler.getUtilization();
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public long getMinimumFailureTimeoutNanos() {
    return runtime.config().failureTimeout().toNanos();
  }

  @Override
  public ArchiveSource createArchiveSource(Scheduler scheduler, long maxBytes) {
    return new ArchiveReader(new ThreadedArchiveExecutor(runtime.coreLoop()), scheduler, maxBytes);
  }

  @Override
  public byte[] readShutdownRecord() {
    return ShutdownFile.readRecord(runtime.config().dataDirectory());
  }

  @Override
  public void stopWithError(String reason) {
    runtime.coreLoop().failNode(new IOException(reason));
  }

  private void handlePollReply(String controllerAddress, PollReply reply) {
    core.handlePollReply(controllerAddress, reply);
    relayRoutes.applyTable(core.getTable());
    runtime.topicGeneration().set(core.getTable().getTopicGeneration());
    runtime.clusterId().set(core.getClusterId());
    core.getClock().findConfirmedTimeMs().ifPresent(credentialClock::recordClusterTime);
  }

  private final class PeerReceiver implements ReplicationChannels.Receiver {
    @Override
    public void handleMessage(NodeIdentity sender, PeerMessage message) {
      if (message instanceof PeerMessage.Replicate replicate && !replicate.batch().isGap()) {
        runtime
            .coreLoop()
            .recordEntries(replicate.batch().getEntryCount(), replicate.batch().getByteCount());
      }
      core.handlePeerMessage(sender, message);
    }

    @Override
    public void handlePartialFrame(NodeIdentity sender, int byteCount, int pendingFrameBytes) {
      core.handlePartialFrame(sender, byteCount, pendingFrameBytes);
    }

    @Override
    public void handleDisconnect(NodeIdentity peer) {
      core.handlePeerDisconnect(peer);
    }
  }
}
