package io.chainlog.replication.quota;

import io.chainlog.cluster.Quota;
import io.chainlog.cluster.QuotaTable;
import io.chainlog.cluster.Sender;
import io.chainlog.cluster.SenderRate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.TopicNames;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the quotas to the new appends of one log, at its head. An append above a quota is
 * admitted at once, and its sender is told to pause, so a throttled client never waits for a silent
 * head.
 */
public final class QuotaEnforcer {
  /** A sender asks again after this time, and so notices a raised quota. */
  private static final int MAX_DELAY_MS = 20_000;

  /** The delay of a refused sender that has no debt of its own. */
  private static final int MIN_REFUSAL_DELAY_MS = 250;

  private static final long SWEEP_INTERVAL_NANOS = 1_000_000_000;
  private static final List<Quota.Subject> SUBJECTS = List.of(Quota.Subject.values());

  private record Key(Quota.Subject subject, String name) {}

  private final ChainTable table;
  private final int logId;
  private final LongSupplier nanoClock;
  private final LongSupplier lastEntryNanos;
  private final Map<Key, SharedRateLimit> limits = new HashMap<>();
  private final SenderMeter meter;
  private long sweepNanos;

  /** An earlier head may have used the quotas up to this time. Empty until the first append. */
  private OptionalLong creditStartNanos = OptionalLong.empty();

  /** {@code lastEntryNanos} returns when the replica got the log's last entry. */
  public QuotaEnforcer(
      ChainTable table, int logId, LongSupplier nanoClock, LongSupplier lastEntryNanos) {
    this.lastEntryNanos = lastEntryNanos;
    this.table = table;
    this.logId = logId;
    this.nanoClock = nanoClock;
    sweepNanos = nanoClock.getAsLong();
    meter = new SenderMeter(sweepNanos);
  }

  /**
   * Charges {@code append}, which the caller must then admit, and returns null; or returns why it
   * is refused. Either way a sender that must pause gets {@link Response.Throttled} first.
   */
  public @Nullable String chargeAppend(ClientConnection connection, AppendView append) {
    if (creditStartNanos.isEmpty()) {
      creditStartNanos = OptionalLong.of(lastEntryNanos.getAsLong());
    }
    QuotaTable quotas = table.getQuotas();
    TopicDescriptor topic = quotas.isEmpty() ? null : table.findTopicOfLog(logId);
    // Readers must be able to save their positions whatever their credential has appended.
    // Snapshots are the cluster's own work, and a compactor abandons one after a timeout.
    if (topic == null
        || topic.name().equals(TopicNames.CHECKPOINTS)
        || TopicNames.isSnapshotTopic(topic.name())) {
      meter.recordAppend(append);
      return null;
    }
    long nowNanos = nanoClock.getAsLong();
    Sender sender = append.getSender();
    var chargedLimits = new ArrayList<SharedRateLimit>(SUBJECTS.size());
    for (Quota.Subject subject : SUBJECTS) {
      String name = QuotaTable.selectName(subject, sender, topic.name());
      long rate = quotas.findRate(subject, name);
      if (rate == QuotaTable.NO_LIMIT) {
        continue;
      }
      SharedRateLimit limit =
          limits.computeIfAbsent(
              new Key(subject, name), _ -> new SharedRateLimit(rate, creditStartNanos.getAsLong()));
      limit.advanceTime(rate, nowNanos);
      if (!limit.allowsBytes(sender, append.getEntryLength())) {
        throttleSender(
            connection, append, Math.max(MIN_REFUSAL_DELAY_MS, computeDelayMs(limit, sender)));
        return "%s '%s' exceeds its quota of bytesPerSecond=%d in this log"
            .formatted(subject.getLabel(), name, rate);
      }
      chargedLimits.add(limit);
    }
    int delayMs = 0;
    for (SharedRateLimit limit : chargedLimits) {
      limit.chargeBytes(sender, append.getEntryLength());
      delayMs = Math.max(delayMs, computeDelayMs(limit, sender));
    }
    meter.recordAppend(append);
    if (delayMs > 0) {
      throttleSender(connection, append, delayMs);
    }
    return null;
  }

  /** Returns at most three senders, the heaviest first. */
  public List<SenderRate> getHeaviestSenders() {
    return meter.getHeaviestSenders();
  }

  public void handleTick() {
    long nowNanos = nanoClock.getAsLong();
    meter.handleTick(nowNanos);
    if (nowNanos - sweepNanos >= SWEEP_INTERVAL_NANOS) {
      sweepNanos = nowNanos;
      limits.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue(), nowNanos));
    }
  }

  private boolean isObsolete(Key key, SharedRateLimit limit, long nowNanos) {
    long rate = table.getQuotas().findRate(key.subject(), key.name());
    limit.advanceTime(rate, nowNanos);
    return rate == QuotaTable.NO_LIMIT || limit.isUnused();
  }

  private static int computeDelayMs(SharedRateLimit limit, Sender sender) {
    return (int) Math.min(MAX_DELAY_MS, Math.ceil(1000 * limit.computeDelaySeconds(sender)));
  }

  private void throttleSender(ClientConnection connection, AppendView append, int delayMs) {
    meter.recordThrottle(append.getSender(), nanoClock.getAsLong() + delayMs * 1_000_000L);
    if (connection.getProtocolOptions().hasQuotas()) {
      connection.sendResponse(new Response.Throttled(append.getCorrelationId(), delayMs));
    }
  }
}
