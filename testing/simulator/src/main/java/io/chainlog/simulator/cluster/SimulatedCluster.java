package io.chainlog.simulator.cluster;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.gateway.GatewayEnvironment;
import io.chainlog.protocol.Response;
import io.chainlog.replication.health.FailureTimeouts;
import io.chainlog.simulator.invariant.InvariantChecker;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.invariant.RareStateCounter;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.storage.StorageOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The machines of one cluster, and the chain table as the controllers have published it. */
public final class SimulatedCluster {
  private final FormatsMatchClusterVersion versions = new FormatsMatchClusterVersion();
  private static final String PORT_SUFFIX = ":7000";

  static final String CONTROLLER_PREFIX = "controller";
  private static final String NODE_PREFIX = "node";
  private static final String GATEWAY_PREFIX = "gateway";

  private final EventLoop loop;
  private final SimulatedBucket bucket;
  private final Network network;
  private final RareStateCounter rareStates = new RareStateCounter();
  private final InvariantChecker checker;
  private final ConsensusModel consensus;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<String, SimulatedGateway> gatewaysByName = new LinkedHashMap<>();
  private final Map<String, SimulatedNode> nodesByName = new HashMap<>();
  private final TreeMap<Integer, ChainConfiguration> chains = new TreeMap<>();
  private final List<Consumer<ChainConfiguration>> epochListeners = new ArrayList<>();
  private final Map<String, String> sitesByMachine = new HashMap<>();
  private List<String> sites = List.of();
  private ClusterShape shape;
  private long tableVersion;
  private long gatewayHeldBytes = 64 << 20;
  private int gatewayCoalescingRate = GatewayEnvironment.DEFAULT_COALESCING_RATE;
  private final Map<String, Integer> coreCounts = new HashMap<>();
  private @Nullable CostModel costModel;
  private @Nullable StorageOptions storageOptions;
  private long reservationStep = OffsetReservation.DEFAULT_STEP;
  private UnaryOperator<Poll> pollFilter = poll -> poll;
  private long minimumFailureTimeoutNanos = FailureTimeouts.DEFAULT_MINIMUM_NANOS;

  public SimulatedCluster(EventLoop loop, ClusterShape shape) {
    this.loop = loop;
    this.bucket = new SimulatedBucket(loop);
    this.shape = shape;
    this.network = new Network(loop, shape.networkLatencyNanos());
    this.checker = new InvariantChecker(loop, shape.minChainLength(), rareStates);
    this.consensus = new ConsensusModel(this);
  }

  public static String formatAddress(String machine) {
    return machine + PORT_SUFFIX;
  }

  public static String parseMachine(String address) {
    return address.substring(0, address.length() - PORT_SUFFIX.length());
  }

  public static boolean isNode(String machine) {
    return machine.startsWith(NODE_PREFIX);
  }

  public static boolean isGateway(String machine) {
    return machine.startsWith(GATEWAY_PREFIX);
  }

  public static boolean isController(String machine) {
    return machine.startsWith(CONTROLLER_PREFIX);
  }

  /** Starts all controllers, and the number of nodes that the shape names. */
  public void startProcesses() {
    List<SimulatedController> controllers = consensus.getControllers();
    for (int index = 0; index < controllers.size(); index++) {
      sitesByMachine.put(controllers.get(index).getName(), selectSite(index));
    }
    controllers.forEach(SimulatedController::startProcess);
    while (nodes.size() < shape.nodeCount()) {
      addNode();
    }
  }

  /** Starts a node on a new machine. */
  public SimulatedNode addNode() {
    return addNodeInSite(selectSite(nodes.size()));
  }

  public SimulatedNode addNodeInSite(String site) {
    var node = new SimulatedNode(this, NODE_PREFIX + nodes.size());
    sitesByMachine.put(node.getName(), site);
    checker.recordSite(node.getName(), site);
    nodes.add(node);
    nodesByName.put(node.getName(), node);
    node.startProcess();
    return node;
  }

  /** Starts a gateway on a new machine. Library clients that start afterwards use the gateways. */
  public SimulatedGateway addGateway() {
    var gateway = new SimulatedGateway(this, GATEWAY_PREFIX + gatewaysByName.size());
    gatewaysByName.put(gateway.getName(), gateway);
    gateway.startProcess();
    return gateway;
  }

  public List<SimulatedGateway> getGateways() {
    return List.copyOf(gatewaysByName.values());
  }

  /** Sets the memory for appends in the gateway processes that start afterwards. */
  public void setGatewayHeldBytes(long byteCount) {
    gatewayHeldBytes = byteCount;
  }

  public void setGatewayCoalescingRate(int ratePerSecond) {
    gatewayCoalescingRate = ratePerSecond;
  }

  int getGatewayCoalescingRate() {
    return gatewayCoalescingRate;
  }

  long getGatewayHeldBytes() {
    return gatewayHeldBytes;
  }

  /** Connects {@code clientMachine} to the node or gateway {@code server}. */
  public SimulatedConnection openConnection(
      String clientMachine,
      String server,
      Consumer<Response> responseHandler,
      Runnable closeHandler) {
    SimulatedGateway gateway = gatewaysByName.get(server);
    return gateway != null
        ? new DeviceLink(this, clientMachine, gateway, responseHandler, closeHandler)
        : new ClientLink(this, clientMachine, getNode(server), responseHandler, closeHandler);
  }

  /** Sets the sites to which nodes and controllers belong in turn. Must precede their start. */
  public void setSites(List<String> labels) {
    sites = labels;
  }

  public List<String> getSites() {
    return sites;
  }

  /** Returns the machine's site, or an empty string. */
  public String getSite(String machine) {
    return sitesByMachine.getOrDefault(machine, "");
  }

  /** Returns whether {@code members} are as many, and in as many sites, as a commit needs. */
  public boolean isQuorum(List<SimulatedNode> members) {
    return members.size() >= shape.minChainLength()
        && (sites.isEmpty()
            || members.stream().map(node -> getSite(node.getName())).distinct().count()
                >= Math.min(2, shape.minChainLength()));
  }

  private String selectSite(int index) {
    return sites.isEmpty() ? "" : sites.get(index % sites.size());
  }

  /** Sets {@code failure-timeout} for the node processes that start afterwards. */
  public void setMinimumFailureTimeoutNanos(long timeoutNanos) {
    minimumFailureTimeoutNanos = timeoutNanos;
  }

  long getMinimumFailureTimeoutNanos() {
    return minimumFailureTimeoutNanos;
  }

  /** Makes the node processes that start afterwards pay for their work. By default it is free. */
  public void setCostModel(CostModel costModel) {
    this.costModel = costModel;
  }

  /** Gives the next processes of one node another number of cores than the cost model has. */
  public void setCoreCount(int nodeIndex, int coreCount) {
    coreCounts.put(NODE_PREFIX + nodeIndex, coreCount);
  }

  int getCoreCount(String nodeName) {
    return coreCounts.getOrDefault(nodeName, Objects.requireNonNull(costModel).coreCount());
  }

  @Nullable CostModel findCostModel() {
    return costModel;
  }

  /** Replaces the tiny random sizes in the node processes that start afterwards. */
  public void setStorageOptions(StorageOptions storageOptions) {
    this.storageOptions = storageOptions;
  }

  StorageOptions drawStorageOptions() {
    return Objects.requireNonNullElseGet(
        storageOptions, () -> StorageOptions.createTinyOptions(loop.getRandom()));
  }

  /** Sets the step of offset reservations for the leaders that are elected afterwards. */
  public void setReservationStep(long step) {
    reservationStep = step;
  }

  long getReservationStep() {
    return reservationStep;
  }

  /** Sets a function that changes each poll as it leaves its node. */
  public void setPollFilter(UnaryOperator<Poll> filter) {
    pollFilter = filter;
  }

  Poll filterPoll(Poll poll) {
    return pollFilter.apply(poll);
  }

  public FormatsMatchClusterVersion getVersions() {
    return versions;
  }

  public EventLoop getLoop() {
    return loop;
  }

  public ClusterShape getShape() {
    return shape;
  }

  /** Records the lengths that the operator is about to request. The minimum must not rise. */
  public void setChainLength(int chainLength, int minChainLength) {
    shape = shape.withChainLength(chainLength, minChainLength);
    checker.setMinChainLength(minChainLength);
  }

  public SimulatedBucket getBucket() {
    return bucket;
  }

  public Network getNetwork() {
    return network;
  }

  public InvariantChecker getChecker() {
    return checker;
  }

  public ConsensusModel getConsensus() {
    return consensus;
  }

  public RareStateCounter getRareStates() {
    return rareStates;
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  public SimulatedNode getNode(String name) {
    SimulatedNode node = nodesByName.get(name);
    if (node == null) {
      throw new IllegalArgumentException("unknown node=" + name);
    }
    return node;
  }

  /**
   * Returns the newest configuration of each log, by ascending log id. Those of a deleted topic
   * stay until it is created again.
   */
  public List<ChainConfiguration> getChains() {
    return List.copyOf(chains.values());
  }

  /** Returns the machines of the members of {@code chain}, head first. */
  public List<SimulatedNode> getMembers(ChainConfiguration chain) {
    return chain.members().stream().map(member -> getNode(member.identity().nodeId())).toList();
  }

  /** Returns whether the very process that {@code identity} names is still alive. */
  public boolean isAlive(NodeIdentity identity) {
    NodeProcess process = getNode(identity.nodeId()).findProcess();
    return process != null && process.getIdentity().equals(identity);
  }

  /** Returns whether {@code chain} has its full length in live members that hold the whole log. */
  public boolean isFullyReplicated(ChainConfiguration chain) {
    return chain.members().size() >= shape.chainLength()
        && chain.members().stream().allMatch(member -> isFullyReplicatedMember(chain, member));
  }

  public boolean areAllNodesReady() {
    return nodes.stream()
        .allMatch(
            node ->
                node.isDestroyed() || (node.isRunning() && node.getProcess().getCore().isReady()));
  }

  /** Adds a listener that gets each epoch when a controller first sends it to a node. */
  public void addEpochListener(Consumer<ChainConfiguration> listener) {
    epochListeners.add(listener);
  }

  /**
   * Returns whether a live process has the directory of {@code identity}, and no fault has cut its
   * log short.
   */
  boolean hasIntactSuffix(NodeIdentity identity, int logId) {
    if (!runsOnSameDisk(identity)) {
      return false;
    }
    SimulatedNode node = getNode(identity.nodeId());
    var replica = node.getProcess().findReplica(logId);
    return replica == null || !replica.hasDamagedSuffix() || !node.isCorrupted();
  }

  /** Returns whether a live process has the data directory that {@code identity} had. */
  boolean runsOnSameDisk(NodeIdentity identity) {
    NodeProcess process = getNode(identity.nodeId()).findProcess();
    return process != null && process.getIdentity().storageId() == identity.storageId();
  }

  public void countState(RareState state) {
    rareStates.countState(state);
  }

  List<String> getControllerAddresses() {
    return consensus.getControllers().stream()
        .map(controller -> formatAddress(controller.getName()))
        .toList();
  }

  /** Empties the disks of all nodes and controllers, which then start a cluster with another id. */
  public void replaceCluster() {
    getNodes().forEach(SimulatedNode::wipeDisk);
    getConsensus().restoreLog(0);
    // Replies of the former leader may still be in flight.
    loop.runFor(EventLoop.convertMillis(1_000));
    tableVersion = 0;
    getNodes().forEach(SimulatedNode::startProcess);
  }

  void recordTableUpdate(TableUpdate update) {
    checker.recordTableUpdate(update);
    // Controllers that were rolled back issue versions again, but never an epoch.
    if (update.version() <= tableVersion && update.chains().stream().noneMatch(this::hasNewEpoch)) {
      return;
    }
    tableVersion = update.version();
    if (update.chains().stream().anyMatch(chain -> !checker.getLog(chain.logId()).isDeleted())) {
      chains.keySet().removeIf(logId -> checker.getLog(logId).isDeleted());
    }
    for (ChainConfiguration chain : update.chains()) {
      ChainConfiguration previous = chains.put(chain.logId(), chain);
      if (!chain.equals(previous)) {
        loop.writeTrace(() -> "TABLE " + chain);
      }
      if (previous == null || previous.epoch() < chain.epoch()) {
        epochListeners.forEach(listener -> listener.accept(chain));
      }
    }
  }

  private boolean hasNewEpoch(ChainConfiguration chain) {
    ChainConfiguration previous = chains.get(chain.logId());
    return previous != null && previous.epoch() < chain.epoch();
  }

  private boolean isFullyReplicatedMember(ChainConfiguration chain, ChainMember member) {
    if (member.state() != ChainMember.State.SERVING || !isAlive(member.identity())) {
      return false;
    }
    var replica = getNode(member.identity().nodeId()).getProcess().findReplica(chain.logId());
    return replica != null
        && replica.hasDeduplicationState()
        && replica.getMissingRanges().isEmpty()
        && replica.getDurablePosition().epoch() == chain.epoch();
  }
}
