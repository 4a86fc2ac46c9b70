package io.chainlog.storage.engine;

import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.dedup.ClientQuery;
import io.chainlog.storage.dedup.ClientRunReader;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the queries of the client index. Concurrent queries share one task and its pages. */
final class ClientFinder {
  private static final int MAX_TASK_COUNT = 16;
  private static final int MIN_QUERIES_PER_TASK = 16;
  private static final int MAX_QUERIES_PER_TASK = 256;

  /**
   * A task costs two wake-ups and the upper pages of every run, so a small group waits for more.
   */
  private static final long MAX_GROUP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record WaitingQuery(ClientQuery query, Runnable callback) {}

  private final StoreState state;
  private final StorageDirectory directory;
  private final TaskRunner tasks;
  private final ArrayDeque<WaitingQuery> waitingQueries = new ArrayDeque<>();
  private final Scheduler scheduler;
  private int taskCount;
  private boolean isStartScheduled;

  ClientFinder(StoreState state, StoreRuntime runtime) {
    this.state = state;
    this.directory = runtime.directory();
    this.tasks = runtime.tasks();
    this.scheduler = runtime.scheduler();
  }

  /** Runs {@code callback} once {@code query} has its results, never inside this call. */
  void submitQuery(ClientQuery query, Runnable callback) {
    waitingQueries.add(new WaitingQuery(query, callback));
    if (taskCount == 0 || waitingQueries.size() >= MIN_QUERIES_PER_TASK) {
      startTask();
    } else if (!isStartScheduled) {
      isStartScheduled = true;
      scheduler.schedule(
          MAX_GROUP_DELAY_NANOS,
          () -> {
            isStartScheduled = false;
            startTask();
          });
    }
  }

  /** Starts the waiting queries. Prefetches run only while no other query does. */
  void startTask() {
    // New clients must not arrive faster than checkpoints write them to disk.
    if (state.clients.isCacheOverfull()) {
      return;
    }
    if (taskCount == 0 && waitingQueries.isEmpty()) {
      for (ClientQuery query;
          waitingQueries.size() < MAX_QUERIES_PER_TASK
              && (query = state.clients.pollPrefetch()) != null; ) {
        waitingQueries.add(new WaitingQuery(query, () -> {}));
      }
    }
    int groupSize =
        Math.clamp(
            waitingQueries.size() / MAX_TASK_COUNT, MIN_QUERIES_PER_TASK, MAX_QUERIES_PER_TASK);
    while (taskCount < MAX_TASK_COUNT && !waitingQueries.isEmpty()) {
      var group = new ArrayList<WaitingQuery>();
      while (group.size() < groupSize && !waitingQueries.isEmpty()) {
        group.add(waitingQueries.remove());
      }
      taskCount++;
      searchRuns(group);
    }
  }

  private void searchRuns(List<WaitingQuery> group) {
    List<ClientQuery> queries = group.stream().map(WaitingQuery::query).toList();
    queries.forEach(state.clients::startQuery);
    var reader = new ClientRunReader(directory, state.clients.getRuns());
    tasks.runRead(
        TaskQueue.LOOKUP,
        () -> {
          ClientQuery.searchRuns(reader, queries);
          return group;
        },
        this::completeQueries,
        () -> {
          if (reader.hasReadError()) {
            queries.forEach(ClientQuery::recordReadError);
            completeQueries(group);
            return;
          }
          // Either the run is damaged, or a merge has replaced it since the search started.
          state.abandonClientRun(reader.getUnreadableRun());
          searchRuns(group);
        });
  }

  private void completeQueries(List<WaitingQuery> group) {
    taskCount--;
    startTask();
    for (WaitingQuery waiting : group) {
      state.clients.completeQuery(waiting.query);
      waiting.callback.run();
    }
  }
}
