package io.chainlog.bench.system;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one process on a fixed set of threads. The methods and callbacks of a client run
 * on its thread.
 */
public interface Driver extends AutoCloseable {
  /** Creates a driver by its class name, which is how a generator process learns its system. */
  static Driver openDriver(String className, Endpoint endpoint, int threadCount) {
    try {
      return Class.forName(className)
          .asSubclass(Driver.class)
          .getConstructor(Endpoint.class, int.class)
          .newInstance(endpoint, threadCount);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot create " + className, exception);
    }
  }

  ScheduledExecutorService getThread(int threadIndex);

  /** Creates a client with its own id and its own connections. */
  Appender createAppender(int threadIndex, int clientIndex);

  /** Creates a reader with its own connections. */
  Reader createReader(int threadIndex);

  /** Returns how often the appenders have sent an append again. Any thread may call it. */
  long getResendCount();

  /** Returns the reason of the first append that was refused or given up. */
  Optional<String> findFirstFailure();

  @Override
  void close();

  /** One client that appends. It retries for as long as the system allows. */
  interface Appender {
    /** Opens the connections that appends to {@code logs} need. */
    CompletableFuture<?> connectLogs(int[] logs);

    /** {@code onResult} gets an offset, or {@code UNKNOWN} or {@code REFUSED} of the history. */
    void sendAppend(int log, long requestId, byte[] payload, LongConsumer onResult);

    void dropConnections();

    /** Returns an appender with the id of {@code clientIndex} that shares these connections. */
    default Appender withClientIndex(int clientIndex) {
      throw new UnsupportedOperationException("clients.ids_per_client must be 1 for this system");
    }
  }

  /** One client that reads. Any thread may call its methods. */
  interface Reader {
    CompletableFuture<Long> fetchLatestOffset(int log);

    /** Returns the offset below which {@code member} has trimmed {@code log}. */
    default CompletableFuture<Long> fetchStartOffset(String member, int log) {
      return CompletableFuture.completedFuture(0L);
    }

    /** Returns the names of the members that serve reads of {@code log}. */
    CompletableFuture<List<String>> listMembers(int log);

    /**
     * Reads at least one entry, or none if the log ends at or before {@code fromOffset}.
     *
     * @param member from {@link #listMembers}, or null for any
     */
    CompletableFuture<?> readEntries(
        @Nullable String member, int log, long fromOffset, int maxEntries, EntryVisitor visitor);

    CompletableFuture<Boolean> containsRequest(int log, int clientIndex, long requestId);

    /** Follows {@code log} across failovers until the subscription is closed or fails. */
    Subscription subscribeLog(
        int log, long fromOffset, EntryVisitor visitor, Consumer<Throwable> onFailure);

    void dropConnections();
  }

  /**
   * The controls of a stream of entries.
   *
   * @param pause stops consuming, and leaves the subscription open
   */
  record Subscription(Runnable pause, Runnable close) {}

  /** Receives entries in offset order. {@code buffer} is valid only during the call. */
  interface EntryVisitor {
    void visitEntry(
        long offset, int clientIndex, long requestId, byte[] buffer, int index, int length);
  }
}
