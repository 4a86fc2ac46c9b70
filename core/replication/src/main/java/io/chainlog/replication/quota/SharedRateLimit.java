package io.chainlog.replication.quota;

import io.chainlog.cluster.Sender;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * One quota in one log. Bytes beyond the burst become the debt of their sender, and the rate repays
 * all debts in equal shares. A sender waits only for its own debt, so one that stays below its
 * share is never delayed by the others.
 */
final class SharedRateLimit {
  /** A debt that causes no delay. It covers a device's events during a failover. */
  static final int GRACE_BYTES = 8 << 10;

  /** With {@link #IN_FLIGHT_SECONDS} of its share, what a client sends before its first notice. */
  static final int IN_FLIGHT_BYTES = 256 << 10;

  private static final int IN_FLIGHT_SECONDS = 2;
  private static final int BURST_SECONDS = 1;

  // A new client id starts without a debt, so these bound what a series of them can send at once.
  static final int MAX_TOTAL_DEBT_BYTES = 32 << 20;
  private static final int MAX_TOTAL_DEBT_SECONDS = 10;

  /** Bounds the memory. Beyond it, the smallest debt passes to {@link #POOLED_SENDER}. */
  static final int MAX_DEBTOR_COUNT = 16_384;

  /** No client id is empty. */
  private static final Sender POOLED_SENDER = new Sender("", "");

  /** A debt is repaid when {@code repaidBytes} reaches {@code endBytes}. */
  private record Debt(Sender sender, double endBytes, long sequence) {}

  private final Map<Sender, Debt> debtsBySender = new HashMap<>();
  private final TreeSet<Debt> debts =
      new TreeSet<>(Comparator.comparingDouble(Debt::endBytes).thenComparingLong(Debt::sequence));

  private double bytesPerSecond;

  /** Positive only while there is no debt. */
  private double creditBytes;

  /** What has been repaid of each debt since there was none. */
  private double repaidBytes;

  private double totalDebtBytes;
  private long updateNanos;
  private long nextSequence;

  /** It has no credit at {@code startNanos}. */
  SharedRateLimit(long bytesPerSecond, long startNanos) {
    this.bytesPerSecond = (double) bytesPerSecond;
    updateNanos = startNanos;
  }

  /** Repays the debts up to {@code nowNanos}, from when on {@code nextBytesPerSecond} applies. */
  void advanceTime(long nextBytesPerSecond, long nowNanos) {
    double freeBytes = bytesPerSecond * (double) (nowNanos - updateNanos) / 1e9;
    updateNanos = nowNanos;
    bytesPerSecond = (double) nextBytesPerSecond;
    totalDebtBytes -= freeBytes;
    while (!debts.isEmpty()) {
      double neededBytes = (debts.first().endBytes() - repaidBytes) * debts.size();
      if (neededBytes > freeBytes) {
        repaidBytes += freeBytes / debts.size();
        return;
      }
      freeBytes -= neededBytes;
      Debt debt = debts.removeFirst();
      debtsBySender.remove(debt.sender());
      repaidBytes = debt.endBytes();
    }
    repaidBytes = 0;
    totalDebtBytes = 0;
    creditBytes = Math.min(creditBytes + freeBytes, bytesPerSecond * BURST_SECONDS);
  }

  /** Returns whether a new instance could replace this one. */
  boolean isUnused() {
    return creditBytes >= bytesPerSecond * BURST_SECONDS;
  }

  /** Refuses only a sender that has ignored its delays, or new debt beyond the total's bounds. */
  boolean allowsBytes(Sender sender, int byteCount) {
    double debtBytes = getDebtBytes(sender);
    if (debtBytes == 0 && debts.size() >= MAX_DEBTOR_COUNT) {
      return isTotalWithinBounds();
    }
    // A first delay is too short if other senders have joined since, hence one more such append.
    return debtBytes + byteCount <= GRACE_BYTES
        || (debtBytes <= IN_FLIGHT_BYTES + byteCount + IN_FLIGHT_SECONDS * getShareBytesPerSecond()
            && isTotalWithinBounds());
  }

  void chargeBytes(Sender sender, int byteCount) {
    double owedBytes = byteCount - creditBytes;
    creditBytes = Math.max(0, -owedBytes);
    if (owedBytes > 0) {
      while (debts.size() >= MAX_DEBTOR_COUNT && !debtsBySender.containsKey(sender)) {
        poolSmallestDebt();
      }
      addDebt(sender, owedBytes);
      totalDebtBytes += owedBytes;
    }
  }

  /**
   * Returns the time until the debt of {@code sender} is within the grace, if nobody adds to it.
   */
  double computeDelaySeconds(Sender sender) {
    double excessBytes = Math.max(0, getDebtBytes(sender) - GRACE_BYTES);
    return Math.min(excessBytes / getShareBytesPerSecond(), totalDebtBytes / bytesPerSecond);
  }

  private boolean isTotalWithinBounds() {
    return totalDebtBytes <= MAX_TOTAL_DEBT_BYTES + MAX_TOTAL_DEBT_SECONDS * bytesPerSecond;
  }

  private void addDebt(Sender sender, double byteCount) {
    var debt = new Debt(sender, repaidBytes + getDebtBytes(sender) + byteCount, nextSequence++);
    Debt previous = debtsBySender.put(sender, debt);
    if (previous != null) {
      debts.remove(previous);
    }
    debts.add(debt);
  }

  /** Its sender starts again without a debt, and the total stays. */
  private void poolSmallestDebt() {
    Debt smallest =
        debts.stream()
            .filter(debt -> !debt.sender().equals(POOLED_SENDER))
            .findFirst()
            .orElseThrow();
    debts.remove(smallest);
    debtsBySender.remove(smallest.sender());
    addDebt(POOLED_SENDER, smallest.endBytes() - repaidBytes);
  }

  private double getShareBytesPerSecond() {
    return bytesPerSecond / Math.max(1, debts.size());
  }

  private double getDebtBytes(Sender sender) {
    Debt debt = debtsBySender.get(sender);
    return debt == null ? 0 : debt.endBytes() - repaidBytes;
  }
}
