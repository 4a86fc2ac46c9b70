package io.chainlog.simulator.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The links between machines. Rules block or drop traffic in one direction. */
public final class Network {
  /** Selects messages by their machines and their content. */
  @FunctionalInterface
  public interface Rule {
    boolean matchesMessage(String from, String to, Object message);
  }

  /**
   * Learns that a part of a message has crossed a link of limited bandwidth, and the size of the
   * message that is now incomplete, or 0.
   */
  @FunctionalInterface
  public interface ProgressListener {
    void handleProgress(int byteCount, int pendingMessageBytes);
  }

  private record Packet(Object message, Runnable delivery) {}

  private static final long MAX_STRAY_DELAY_NANOS = EventLoop.convertMillis(3_000);

  /** Linux's first retransmission timeouts, each of which doubles at every repetition. */
  private static final long DATA_TIMEOUT_NANOS = EventLoop.convertMillis(200);

  private static final long SYN_TIMEOUT_NANOS = EventLoop.convertMillis(1_000);

  /** The message that opens a connection, in both directions. */
  public static final String SYN = "syn";

  private final EventLoop loop;
  private final Map<String, SharedLink> uplinks = new HashMap<>();
  private final Map<String, SharedLink> downlinks = new HashMap<>();
  private final long latencyNanos;
  private final List<Rule> blockRules = new ArrayList<>();
  private final List<Rule> dropRules = new ArrayList<>();
  private final Map<Rule, Long> delayRules = new LinkedHashMap<>();
  private final List<Bottleneck> bottlenecks = new ArrayList<>();
  private final List<Channel> blockedChannels = new ArrayList<>();
  private final Set<String> backoffMachines = new HashSet<>();
  private double anomalyProbability;
  private long congestionNanos;

  public Network(EventLoop loop, long latencyNanos) {
    this.loop = loop;
    this.latencyNanos = latencyNanos;
  }

  /** Returns a rule for all traffic to and from {@code machine}. */
  public static Rule matchMachine(String machine) {
    return (from, to, _) -> from.equals(machine) || to.equals(machine);
  }

  /** Returns a rule for the traffic from {@code source} to {@code target}. */
  public static Rule matchLink(String source, String target) {
    return (from, to, _) -> from.equals(source) && to.equals(target);
  }

  public Channel openChannel(String from, String to) {
    return new Channel(from, to);
  }

  /** Holds matching messages, and those behind them in a channel, as TCP does in a partition. */
  public Rule blockMessages(Rule rule) {
    blockRules.add(rule);
    return rule;
  }

  /** Discards matching messages, as a connection does that is replaced. */
  public Rule dropMessages(Rule rule) {
    dropRules.add(rule);
    return rule;
  }

  /** Adds {@code delayNanos} to matching messages until the network is healed. */
  public void delayMessages(Rule rule, long delayNanos) {
    delayRules.put(rule, delayNanos);
  }

  /** Passes all matching messages through one FIFO queue, until the network is healed. */
  public void addBottleneck(Rule rule, long bytesPerSecond) {
    bottlenecks.add(new Bottleneck(rule, bytesPerSecond));
  }

  public void removeRule(Rule rule) {
    blockRules.remove(rule);
    dropRules.remove(rule);
    retransmitBlockedMessages();
  }

  /**
   * Lets the blocked channels of {@code machine} resume only at TCP's next retransmission, as on a
   * kernel without {@code TCP_RTO_MAX_MS}. Other channels resume as soon as their rule is removed.
   */
  public void enableRetransmissionBackoff(String machine) {
    backoffMachines.add(machine);
  }

  /** Removes all rules, anomalies and congestion. */
  public void healNetwork() {
    uplinks.values().forEach(uplink -> uplink.setBytesPerSecond(0));
    downlinks.values().forEach(downlink -> downlink.setBytesPerSecond(0));
    blockRules.clear();
    dropRules.clear();
    delayRules.clear();
    bottlenecks.clear();
    anomalyProbability = 0;
    congestionNanos = 0;
    retransmitBlockedMessages();
  }

  /** Sets the probability that an unreliable message is lost, duplicated or delivered late. */
  public void setAnomalyProbability(double anomalyProbability) {
    this.anomalyProbability = anomalyProbability;
  }

  /** Adds a random delay of up to {@code congestionNanos} to every message. */
  public void setCongestion(long congestionNanos) {
    this.congestionNanos = congestionNanos;
  }

  /** Limits all that {@code machine} sends, or removes the limit if {@code bytesPerSecond} is 0. */
  public void setBandwidth(String machine, long bytesPerSecond) {
    getLink(uplinks, machine).setBytesPerSecond(bytesPerSecond);
  }

  /** Like {@link #setBandwidth}, for all that {@code machine} receives. */
  public void setInboundBandwidth(String machine, long bytesPerSecond) {
    getLink(downlinks, machine).setBytesPerSecond(bytesPerSecond);
  }

  public boolean isReachable(String from, String to, Object message) {
    return !matchesAny(blockRules, from, to, message) && !matchesAny(dropRules, from, to, message);
  }

  public long drawLatencyNanos() {
    return latencyNanos + loop.getRandom().nextLong(latencyNanos + congestionNanos);
  }

  private SharedLink getLink(Map<String, SharedLink> links, String machine) {
    return links.computeIfAbsent(machine, _ -> new SharedLink(loop));
  }

  private void retransmitBlockedMessages() {
    var channels = List.copyOf(blockedChannels);
    blockedChannels.clear();
    for (Channel channel : channels) {
      if (backoffMachines.contains(channel.from) || backoffMachines.contains(channel.to)) {
        loop.schedule(channel.computeRetransmissionDelayNanos(), channel::retransmitPackets);
      } else {
        channel.retransmitPackets();
      }
    }
  }

  private static boolean matchesAny(List<Rule> rules, String from, String to, Object message) {
    for (int index = 0; index < rules.size(); index++) {
      if (rules.get(index).matchesMessage(from, to, message)) {
        return true;
      }
    }
    return false;
  }

  private final class Bottleneck {
    private final Rule rule;
    private final long bytesPerSecond;
    private long idleStartNanos;

    Bottleneck(Rule rule, long bytesPerSecond) {
      this.rule = rule;
      this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the delay of the message, which is 0 unless it matches. */
    long enqueueMessage(String from, String to, Object message) {
      if (!rule.matchesMessage(from, to, message)) {
        return 0;
      }
      idleStartNanos =
          Math.max(idleStartNanos, loop.getNowNanos())
              + MessageSizes.estimateBytes(message) * 1_000_000_000 / bytesPerSecond;
      return idleStartNanos - loop.getNowNanos();
    }
  }

  /** One direction of a connection. */
  public final class Channel {
    private final String from;
    private final String to;
    private final ArrayDeque<Packet> blockedPackets = new ArrayDeque<>(2);
    private long blockStartNanos;
    private final SharedLink.SendQueue uplinkQueue;
    private final SharedLink.SendQueue downlinkQueue;
    private long lastArrivalNanos;

    private Channel(String from, String to) {
      this.from = from;
      this.to = to;
      this.uplinkQueue = getLink(uplinks, from).new SendQueue();
      this.downlinkQueue = getLink(downlinks, to).new SendQueue();
    }

    public void setProgressListener(ProgressListener listener) {
      uplinkQueue.setProgressListener(listener);
      downlinkQueue.setProgressListener(listener);
    }

    public long getUnsentBytes() {
      return uplinkQueue.getUnsentBytes() + downlinkQueue.getUnsentBytes();
    }

    public long getBacklogNanos() {
      return Math.max(uplinkQueue.getBacklogNanos(), downlinkQueue.getBacklogNanos());
    }

    public int getBlockedCount() {
      return blockedPackets.size();
    }

    /** Delivers once and in order, as late as the rules require. */
    public void sendReliably(Object message, Runnable delivery) {
      if (!blockedPackets.isEmpty() || !isReachable(from, to, message)) {
        if (blockedPackets.isEmpty()) {
          blockedChannels.add(this);
          blockStartNanos = loop.getNowNanos();
        }
        blockedPackets.add(new Packet(message, delivery));
        return;
      }
      crossLink(
          uplinkQueue,
          message,
          () -> crossLink(downlinkQueue, message, () -> propagateMessage(message, delivery)));
    }

    private long computeRetransmissionDelayNanos() {
      long timeoutNanos =
          SYN.equals(blockedPackets.element().message)
              ? SYN_TIMEOUT_NANOS
              : DATA_TIMEOUT_NANOS + 3 * latencyNanos;
      long retransmissionNanos = blockStartNanos + timeoutNanos;
      while (retransmissionNanos < loop.getNowNanos()) {
        timeoutNanos *= 2;
        retransmissionNanos += timeoutNanos;
      }
      return retransmissionNanos - loop.getNowNanos();
    }

    private void retransmitPackets() {
      long formerStartNanos = blockStartNanos;
      var packets = List.copyOf(blockedPackets);
      blockedPackets.clear();
      packets.forEach(packet -> sendReliably(packet.message, packet.delivery));
      if (blockedPackets.size() == packets.size()) {
        blockStartNanos = formerStartNanos;
      }
    }

    private static void crossLink(SharedLink.SendQueue queue, Object message, Runnable departure) {
      if (queue.isLimited()) {
        queue.addMessage(MessageSizes.estimateBytes(message), departure);
      } else {
        departure.run();
      }
    }

    private void propagateMessage(Object message, Runnable delivery) {
      long delayNanos = drawLatencyNanos();
      for (Map.Entry<Rule, Long> rule : delayRules.entrySet()) {
        delayNanos += rule.getKey().matchesMessage(from, to, message) ? rule.getValue() : 0;
      }
      for (Bottleneck bottleneck : bottlenecks) {
        delayNanos += bottleneck.enqueueMessage(from, to, message);
      }
      lastArrivalNanos = Math.max(lastArrivalNanos, loop.getNowNanos() + delayNanos);
      loop.schedule(lastArrivalNanos - loop.getNowNanos(), traceDelivery(message, delivery));
    }

    /** Like {@link #sendReliably}, but subject to drop rules, loss, duplication and reordering. */
    public void sendUnreliably(Object message, Runnable delivery) {
      if (matchesAny(dropRules, from, to, message)) {
        return;
      }
      if (!loop.drawChance(anomalyProbability)) {
        sendReliably(message, delivery);
        return;
      }
      if (loop.drawChance(0.5)) {
        loop.schedule(
            loop.drawLogUniform(latencyNanos, MAX_STRAY_DELAY_NANOS),
            () -> openChannel(from, to).sendReliably(message, delivery));
      }
      if (loop.drawChance(0.4)) {
        sendReliably(message, delivery);
      }
    }

    private Runnable traceDelivery(Object message, Runnable delivery) {
      if (!loop.isTracing()) {
        return delivery;
      }
      return () -> {
        loop.writeTrace(() -> from + "->" + to + " " + message);
        delivery.run();
      };
    }
  }
}
