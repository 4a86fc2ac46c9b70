package io.chainlog.transport;

import io.chainlog.cluster.memory.MemoryPool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of partly received messages on one event loop, so that slow and stalled senders
 * delay no others.
 *
 * <p>Half of the limit is charged by received bytes, so a declared length costs nothing. When that
 * half is used, a connection continues only with a reservation for its whole message, which
 * guarantees that some messages complete. Small messages do not queue behind large ones.
 */
public final class InputBudget {
  private static final int MAX_SMALL_MESSAGE_BYTES = 128 << 10;

  /** While connections wait, a sender must deliver {@code MIN_PROGRESS_BYTES} in this time. */
  static final long STALL_TIMEOUT_NANOS = OutputBudget.STALL_TIMEOUT_NANOS;

  private static final int MIN_PROGRESS_BYTES = 4 << 10;

  /** The receiving side of a connection. */
  public interface Receiver {
    /** Called when {@link Account#isWaiting} may have become false. */
    void resumeReading();

    void closeStalledConnection();
  }

  private final long unreservedLimitBytes;
  private final MemoryPool smallReservations;
  private final MemoryPool largeReservations;
  private final Set<Account> accounts = new LinkedHashSet<>();
  private long unreservedBytes;

  public InputBudget(long limitBytes) {
    unreservedLimitBytes = limitBytes / 2;
    smallReservations = new MemoryPool(limitBytes / 8);
    largeReservations = new MemoryPool(limitBytes / 8 * 3);
  }

  public Account openAccount(Receiver receiver) {
    return new Account(receiver);
  }

  /** Closes the connections that hold memory without progress, if others wait for memory. */
  public void closeStalledConnections(long nowNanos) {
    if (!smallReservations.hasWaiters() && !largeReservations.hasWaiters()) {
      return;
    }
    for (Account account : List.copyOf(accounts)) {
      if (account.resumed) {
        account.resumed = false;
        account.progressNanos = nowNanos;
      } else if (!account.waiting && nowNanos - account.progressNanos > STALL_TIMEOUT_NANOS) {
        account.releaseMessage();
        account.receiver.closeStalledConnection();
      }
    }
  }

  /** The one partly received message of a connection. */
  public final class Account implements MemoryPool.Requester {
    private final Receiver receiver;

    /** The queue in which this account has or awaits a reservation. */
    private @Nullable MemoryPool reservations;

    private int chargedBytes;
    private int reservedBytes;
    private int progressBytes;
    private long progressNanos;
    private boolean open;
    private boolean waiting;

    /** Whether a wait has ended since the last check. It does not count toward the timeout. */
    private boolean resumed;

    private Account(Receiver receiver) {
      this.receiver = receiver;
    }

    /** Records that {@code receivedBytes} of at most {@code messageBytes} are in memory. */
    public void recordInput(int receivedBytes, int messageBytes, long nowNanos) {
      if (!open || receivedBytes - progressBytes >= MIN_PROGRESS_BYTES) {
        progressBytes = receivedBytes;
        progressNanos = nowNanos;
        open = true;
        accounts.add(this);
      }
      if (reservations != null) {
        return;
      }
      if (unreservedBytes + receivedBytes - chargedBytes <= unreservedLimitBytes) {
        setChargedBytes(receivedBytes);
        return;
      }
      waiting = true;
      reservations =
          messageBytes <= MAX_SMALL_MESSAGE_BYTES ? smallReservations : largeReservations;
      reservations.requestReservation(this, messageBytes);
      resumed = false;
    }

    /** Returns whether the connection must not be read. */
    public boolean isWaiting() {
      return waiting;
    }

    /** Releases the memory of a message that is complete or abandoned. */
    public void releaseMessage() {
      if (!open) {
        return;
      }
      open = false;
      waiting = false;
      resumed = false;
      accounts.remove(this);
      setChargedBytes(0);
      MemoryPool queue = reservations;
      int grantedBytes = reservedBytes;
      reservations = null;
      reservedBytes = 0;
      if (queue != null) {
        queue.releaseReservation(this, grantedBytes);
      }
    }

    @Override
    public void handleReservation(int byteCount) {
      reservedBytes = byteCount;
      waiting = false;
      resumed = true;
      setChargedBytes(0);
      receiver.resumeReading();
    }

    private void setChargedBytes(int byteCount) {
      unreservedBytes += byteCount - chargedBytes;
      chargedBytes = byteCount;
    }
  }
}
