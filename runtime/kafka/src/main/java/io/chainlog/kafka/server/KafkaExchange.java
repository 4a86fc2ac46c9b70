package io.chainlog.kafka.server;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.LogName;
import io.chainlog.client.RelayedSender;
import io.chainlog.cluster.Sender;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.kafka.cluster.ClusterView;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The context of one request, until its response is encoded. Confined to the gateway's loop. */
public final class KafkaExchange {
  static final AttributeKey<ClientProfile> PROFILE = AttributeKey.valueOf("kafkaProfile");

  /**
   * A response takes this fraction of the free output memory, so slow links never use all of it.
   */
  private static final int OUTPUT_SHARE_DIVISOR = 8;

  private final Channel channel;
  private final MemoryPool outputMemory;
  private final RequestHeaderData header;
  private final @Nullable Principal principal;
  private ClusterView view;
  private boolean mayWaitWithoutControllers;
  private @Nullable MemoryPool pool;
  private long heldBytes;
  private long entryBytes;
  private boolean hasQuota;
  private boolean namesPartition;
  private final RelayedSender sender;
  private final Set<LogName> namedLogs = ConcurrentHashMap.newKeySet();
  private final Set<LogName> ledLogs = new HashSet<>();
  private final long startNanos = System.nanoTime();

  KafkaExchange(
      Channel channel,
      RequestHeaderData header,
      @Nullable Principal principal,
      ClusterView view,
      MemoryPool outputMemory) {
    this.outputMemory = outputMemory;
    this.channel = channel;
    this.header = header;
    this.principal = principal;
    sender = new RelayedSender(principal == null ? "" : principal.credential().id());
    this.view = view;
  }

  public Channel getChannel() {
    return channel;
  }

  public short getVersion() {
    return header.requestApiVersion();
  }

  public String getClientId() {
    return Objects.requireNonNullElse(header.clientId(), "");
  }

  /** Only authenticated requests reach a handler. */
  public Principal getPrincipal() {
    return requireNonNull(principal);
  }

  /** Returns the cluster as it was when the request started, or resumed after a wait. */
  public ClusterView getView() {
    return view;
  }

  /**
   * Returns the topic of a partition that this node leads, or throws {@link ApiException}. Any node
   * serves kafkajs, whose Metadata names one leader for all partitions.
   */
  public TopicDescriptor checkLeadership(LogName log) {
    if (getProfile().needsRelay()) {
      return view.checkPartition(log);
    }
    view.checkPartition(log);
    namesPartition = true;
    TopicDescriptor topic = view.checkLeadership(log);
    ledLogs.add(log);
    return topic;
  }

  /** Returns whether the request needs the leader of a partition, and this node leads none. */
  boolean isMisdirected() {
    return namesPartition && ledLogs.isEmpty();
  }

  boolean hasLedPartition() {
    return !ledLogs.isEmpty();
  }

  public void setView(ClusterView latestView) {
    view = latestView;
  }

  /** Keeps the connection open in an outage of the controllers. The handler bounds the wait. */
  public void allowWaitWithoutControllers() {
    mayWaitWithoutControllers = true;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns whether another node may have to answer this request by now. */
  boolean isObsolete(ClusterView latestView) {
    return !(latestView.isCurrent() || mayWaitWithoutControllers)
        || (latestView.isOnGateway() && latestView.findLocalBroker() == null)
        || !ledLogs.stream().allMatch(latestView::isLocalLeader);
  }

  /** Refuses a repeated partition, so that the cluster's size bounds the work of a request. */
  public void checkFirstMention(LogName log) {
    if (!namedLogs.add(log)) {
      throw Errors.INVALID_REQUEST.exception();
    }
  }

  /** Returns the id that each topic of {@link #checkFirstMention} has in the request's view. */
  Map<String, Long> getTopicIds() {
    return namedLogs.stream()
        .map(LogName::topic)
        .distinct()
        .collect(Collectors.toMap(topic -> topic, view::findTopicId));
  }

  /** Sets the bytes that this request holds of {@code memoryPool}, which is its only pool. */
  public void holdMemory(MemoryPool memoryPool, long byteCount) {
    long addedBytes = byteCount - heldBytes;
    pool = memoryPool;
    heldBytes = byteCount;
    memoryPool.addBytes(addedBytes);
  }

  /** Records the size of a Produce request after its conversion. */
  public void setEntryBytes(long byteCount) {
    entryBytes = byteCount;
  }

  long getEntryBytes() {
    return entryBytes;
  }

  /** Returns the caller as the heads see it, with the delay that its quotas ask for. */
  public RelayedSender getSender() {
    return sender;
  }

  /** Notes whether a quota applies to this request's appends to {@code topic}. */
  public void checkQuotas(String topic) {
    hasQuota |=
        view.getQuotas()
            .hasQuota(new Sender(sender.getCredentialId(), getPrincipal().userName()), topic);
  }

  boolean hasQuota() {
    return hasQuota;
  }

  public ClientProfile getProfile() {
    return requireNonNull(channel.attr(PROFILE).get());
  }

  /** Returns the size to which a response should be limited now. */
  public long getResponseLimitBytes() {
    return outputMemory.getFreeBytes() / OUTPUT_SHARE_DIVISOR;
  }

  void releaseMemory() {
    if (pool != null) {
      holdMemory(pool, 0);
    }
  }
}
