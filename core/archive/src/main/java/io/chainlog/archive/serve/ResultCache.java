package io.chainlog.archive.serve;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each task once for all its callers, and keeps the recently used results. Running tasks count
 * against {@code maxBytes} too. A task outlives the timeout of its callers, so a retry finds it.
 */
final class ResultCache<K, V> {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Keeps the retries of readers away from a failing store. */
  private static final long FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** For this long, a prefetched result that nobody has used yields only to a request. */
  private static final long PREFETCH_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Long enough for the retry of a caller whose timeout has expired. */
  private static final long SEARCH_RESULT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_WAITER_COUNT = 4096;

  /** {@code byteCount} is the memory of the result. */
  record Task<K, V>(K key, String url, long byteCount, Function<ObjectStore, V> function) {}

  private record Waiter<V>(long startNanos, Consumer<ArchiveResult<V>> callback) {}

  private final class Entry {
    final Task<K, V> task;
    final ArrayDeque<Waiter<V>> waiters = new ArrayDeque<>();
    @Nullable ArchiveResult<V> result;
    long resultNanos;
    boolean wasRequested;

    Entry(Task<K, V> task) {
      this.task = task;
    }
  }

  private final ArchiveExecutor executor;
  private final Scheduler scheduler;
  private final int maxRunningCount;
  private final long maxBytes;
  private final long successNanos;
  private final SequencedMap<K, Entry> queued = new LinkedHashMap<>();
  private final Map<K, Entry> running = new LinkedHashMap<>();

  /** The most recently used entry is the last. */
  private final SequencedMap<K, Entry> completed = new LinkedHashMap<>();

  private long usedBytes;
  private int waiterCount;
  private boolean isCheckScheduled;

  ResultCache(ArchiveExecutor executor, Scheduler scheduler, int maxRunningCount, long maxBytes) {
    this(executor, scheduler, maxRunningCount, maxBytes, Long.MAX_VALUE);
  }

  private ResultCache(
      ArchiveExecutor executor,
      Scheduler scheduler,
      int maxRunningCount,
      long maxBytes,
      long successNanos) {
    this.executor = executor;
    this.scheduler = scheduler;
    this.maxRunningCount = maxRunningCount;
    this.maxBytes = maxBytes;
    this.successNanos = successNanos;
  }

  /** Its results expire, because a search may have skipped an object that is repaired later. */
  static <K, V> ResultCache<K, V> createSearchCache(
      ArchiveExecutor executor, Scheduler scheduler, int maxRunningCount, int maxResultCount) {
    return new ResultCache<>(
        executor, scheduler, maxRunningCount, maxResultCount, SEARCH_RESULT_NANOS);
  }

  /** Returns a cached value that satisfies {@code condition}, and marks it as used. */
  @Nullable V findValue(Predicate<V> condition) {
    for (Entry entry : completed.sequencedValues().reversed()) {
      if (entry.result instanceof ArchiveResult.Success<V>(V value) && condition.test(value)) {
        entry.wasRequested = true;
        completed.putLast(entry.task.key(), entry);
        return value;
      }
    }
    return null;
  }

  void requestResult(Task<K, V> task, Consumer<ArchiveResult<V>> callback) {
    Entry entry = findEntry(task.key());
    if (entry != null && entry.result != null) {
      entry.wasRequested = true;
      completed.putLast(task.key(), entry);
      callback.accept(entry.result);
      return;
    }
    if (waiterCount >= MAX_WAITER_COUNT) {
      callback.accept(
          new ArchiveResult.Failure<>("too many requests wait for " + task.url(), false));
      return;
    }
    if (entry == null) {
      entry = new Entry(task);
      queued.put(task.key(), entry);
    }
    entry.wasRequested = true;
    entry.waiters.add(new Waiter<>(scheduler.getMonotonicNanos(), callback));
    waiterCount++;
    scheduleCheck();
    startQueuedTasks();
  }

  /** Starts {@code task} unless that would delay a request. Returns whether it is known now. */
  boolean prefetchResult(Task<K, V> task) {
    if (findEntry(task.key()) != null) {
      return true;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    // The last slot is left to requests.
    if (!queued.isEmpty()
        || running.size() >= maxRunningCount - 1
        || !evictResults(
            task.byteCount(),
            entry -> entry.wasRequested || nowNanos - entry.resultNanos > PREFETCH_NANOS)) {
      return false;
    }
    startTask(new Entry(task));
    return true;
  }

  void removeResult(K key) {
    Entry entry = completed.remove(key);
    usedBytes -= entry == null ? 0 : entry.task.byteCount();
  }

  private @Nullable Entry findEntry(K key) {
    Entry entry = completed.get(key);
    if (entry != null
        && scheduler.getMonotonicNanos() - entry.resultNanos
            > (entry.result instanceof ArchiveResult.Failure ? FAILURE_NANOS : successNanos)) {
      completed.remove(key);
      usedBytes -= entry.task.byteCount();
      return null;
    }
    return entry != null ? entry : running.getOrDefault(key, queued.get(key));
  }

  private void startQueuedTasks() {
    while (!queued.isEmpty()
        && running.size() < maxRunningCount
        && (evictResults(queued.firstEntry().getValue().task.byteCount(), _ -> true)
            || running.isEmpty())) {
      startTask(queued.pollFirstEntry().getValue());
    }
  }

  /** Returns whether {@code byteCount} more bytes fit. */
  private boolean evictResults(long byteCount, Predicate<Entry> isEvictable) {
    Iterator<Entry> entries = completed.values().iterator();
    while (usedBytes + byteCount > maxBytes && entries.hasNext()) {
      Entry entry = entries.next();
      if (isEvictable.test(entry)) {
        entries.remove();
        usedBytes -= entry.task.byteCount();
      }
    }
    return usedBytes + byteCount <= maxBytes;
  }

  private void startTask(Entry entry) {
    running.put(entry.task.key(), entry);
    usedBytes += entry.task.byteCount();
    executor.submitTask(
        entry.task.url(), entry.task.function(), result -> completeTask(entry, result));
  }

  private void completeTask(Entry entry, ArchiveResult<V> result) {
    entry.result = result;
    entry.resultNanos = scheduler.getMonotonicNanos();
    running.remove(entry.task.key());
    completed.put(entry.task.key(), entry);
    while (!entry.waiters.isEmpty()) {
      answerWaiter(entry, result);
    }
    startQueuedTasks();
  }

  private void answerWaiter(Entry entry, ArchiveResult<V> result) {
    waiterCount--;
    entry.waiters.remove().callback().accept(result);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && waiterCount > 0) {
      isCheckScheduled = true;
      scheduler.schedule(CHECK_INTERVAL_NANOS, this::expireWaiters);
    }
  }

  private void expireWaiters() {
    isCheckScheduled = false;
    long nowNanos = scheduler.getMonotonicNanos();
    for (Entry entry :
        Stream.concat(running.values().stream(), queued.values().stream()).toList()) {
      while (!entry.waiters.isEmpty()
          && nowNanos - entry.waiters.element().startNanos() >= TIMEOUT_NANOS) {
        answerWaiter(
            entry,
            new ArchiveResult.Failure<>(entry.task.url() + " has not answered within 2 s", false));
      }
    }
    queued.values().removeIf(entry -> entry.waiters.isEmpty());
    scheduleCheck();
  }
}
