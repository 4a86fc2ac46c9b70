package io.chainlog.bench.generator;

import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.report.Measurements;
import io.chainlog.bench.traffic.PoissonArrivals;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import io.chainlog.bench.workload.Workload.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Offers the load of a share of the clients. It runs on the thread that owns their connections, so
 * an append involves no handoff between threads.
 */
final class AppendWorker {
  /** Arrivals closer together than this share one wake-up. The delay counts in their latency. */
  private static final long MIN_TIMER_NANOS = 100_000;

  /**
   * A thread of a load machine with this rate sleeps between rounds, instead of waking for each
   * arrival, response and timer. On a virtual machine, those wake-ups cost more than the appends.
   * An arrival and a response each wait for half a round on average, which counts in the latency.
   */
  private static final double MIN_PACED_RATE_PER_S = 1500;

  private static final long ROUND_NANOS = 1_000_000;

  /** After this many arrivals the thread reads its sockets before it continues. */
  private static final int MAX_ARRIVALS_PER_WAKEUP = 128;

  private static final int CONCURRENT_CONNECTS = 64;

  private final WorkerContext context;
  private final Workload workload;
  private final WorkerHistory history = new WorkerHistory();
  private final Measurements measurements = new Measurements();
  private final AppendSender sender;
  private final SplittableRandom random;
  private final List<LoadClient> clients = new ArrayList<>();
  private final List<ArrivalStream> streams = new ArrayList<>();

  /** The running sum of the rate shares of all pairs of a client and one of its logs. */
  private double[] cumulativeShares = {};

  private RunClock clock = new RunClock(0);
  private @Nullable QuerySender queries;
  private double rateShare;
  private boolean closed;

  private record ArrivalStream(PoissonArrivals arrivals, LongConsumer action) {}

  AppendWorker(WorkerContext context) {
    this.context = context;
    this.workload = context.getWorkload();
    this.sender = new AppendSender(context, history);
    this.random = context.createRandom("clients");
  }

  ScheduledExecutorService getThread() {
    return context.driver().getThread(context.threadIndex());
  }

  Measurements getMeasurements() {
    return measurements;
  }

  CompletableFuture<?> preloadLogs() {
    return new Preloader(context, sender, history.getAppends()).preloadLogs();
  }

  CompletableFuture<?> connectClients() {
    TrafficPlan plan = context.plan();
    for (int index : plan.listClients(context.workerIndex(), context.workerCount())) {
      clients.add(
          sender.createClient(index, plan.listLogs(index), workload.clients().idsPerClient()));
    }
    cumulativeShares =
        clients.stream()
            .flatMapToDouble(
                client ->
                    Arrays.stream(client.logs).mapToDouble(log -> plan.getShare(client.index, log)))
            .toArray();
    for (int index = 1; index < cumulativeShares.length; index++) {
      cumulativeShares[index] += cumulativeShares[index - 1];
    }
    var lanes = new CompletableFuture<?>[CONCURRENT_CONNECTS];
    Arrays.fill(lanes, CompletableFuture.completedFuture(true));
    for (int index = 0; index < clients.size(); index++) {
      LoadClient client = clients.get(index);
      lanes[index % lanes.length] =
          lanes[index % lanes.length].thenComposeAsync(
              _ -> client.appender.connectLogs(client.logs), getThread());
    }
    return CompletableFuture.allOf(lanes);
  }

  void startPhases(RunClock runClock) {
    clock = runClock;
    sender.setClock(clock);
    sender.setResultListener(this::fillClosedLoopWindow);
    var querySender = new QuerySender(context, history, sender, measurements, clock);
    queries = querySender;
    rateShare = clients.isEmpty() ? 0 : cumulativeShares[cumulativeShares.length - 1];
    double clientShare = (double) clients.size() / workload.clients().count();
    addStream("appends", phase -> phase.appendsPerS() * rateShare, this::submitArrival);
    addStream(
        "latest offsets",
        _ -> workload.readers().latestOffsetPerS() * clientShare,
        querySender::sendLatestOffsetQuery);
    addStream(
        "point reads",
        _ -> workload.readers().pointReadsPerS() * clientShare,
        querySender::sendPointRead);
    addStream(
        "reconnects",
        _ -> workload.clients().reconnectsPerS() * clientShare,
        _ -> clients.get(random.nextInt(clients.size())).appender.dropConnections());
    for (Phase phase : workload.phases()) {
      if (phase.closedLoopWindow() > 0) {
        scheduleTask(phase.startNanos(), () -> startClosedLoop(phase));
      }
    }
    handleArrivals();
  }

  void dropConnections() {
    clients.forEach(client -> client.appender.dropConnections());
    Objects.requireNonNull(queries).dropConnections();
  }

  boolean isDrained() {
    return findNextStream().arrivals().getNextNanos() == PoissonArrivals.NEVER
        && sender.getOutstandingCount() == 0
        && Objects.requireNonNull(queries).isDrained();
  }

  /** Appends that are due and were never submitted count as unacknowledged too. */
  WorkerHistory closeHistory() {
    closed = true;
    PoissonArrivals appendArrivals = streams.getFirst().arrivals();
    while (appendArrivals.getNextNanos() != PoissonArrivals.NEVER) {
      submitArrival(appendArrivals.takeArrival());
    }
    sender.closeSender();
    Objects.requireNonNull(queries).closeSender();
    return history;
  }

  private void addStream(String name, ToDoubleFunction<Phase> ratePerS, LongConsumer action) {
    var arrivals =
        new PoissonArrivals(workload.phases(), ratePerS, context.createRandom("arrivals " + name));
    streams.add(new ArrivalStream(arrivals, action));
  }

  private ArrivalStream findNextStream() {
    ArrivalStream next = streams.getFirst();
    for (ArrivalStream stream : streams) {
      if (stream.arrivals().getNextNanos() < next.arrivals().getNextNanos()) {
        next = stream;
      }
    }
    return next;
  }

  private void handleArrivals() {
    long nowNanos = clock.getTimeNanos();
    ArrivalStream next = findNextStream();
    long firstDueNanos = next.arrivals().getNextNanos();
    for (int count = 0;
        count < MAX_ARRIVALS_PER_WAKEUP && next.arrivals().getNextNanos() <= nowNanos;
        count++) {
      next.action().accept(next.arrivals().takeArrival());
      next = findNextStream();
    }
    if (firstDueNanos <= nowNanos) {
      measurements.getSecond(firstDueNanos).generatorDelays.recordNanos(nowNanos - firstDueNanos);
    }
    long nextNanos = next.arrivals().getNextNanos();
    if (nextNanos == PoissonArrivals.NEVER) {
      return;
    }
    if (nextNanos > nowNanos && isPaced(nowNanos)) {
      // This task follows those that write the appends, and the timer follows the next poll.
      getThread()
          .execute(
              () -> {
                LockSupport.parkNanos(nowNanos + ROUND_NANOS - clock.getTimeNanos());
                scheduleTask(nowNanos, this::handleArrivals);
              });
    } else {
      scheduleTask(Math.max(nextNanos, nowNanos + MIN_TIMER_NANOS), this::handleArrivals);
    }
  }

  private boolean isPaced(long nowNanos) {
    return context.plan().getShard().count() > 1
        && nowNanos >= 0
        && workload.phases().get(workload.findPhaseIndex(nowNanos)).appendsPerS() * rateShare
            >= MIN_PACED_RATE_PER_S;
  }

  private void submitArrival(long intendedNanos) {
    int pairIndex = drawPairIndex();
    int logsPerClient = workload.clients().logsPerClient();
    LoadClient client = clients.get(pairIndex / logsPerClient);
    measurements
        .getPhase(workload.findPhaseIndex(intendedNanos))
        .generatorDelays
        .recordNanos(clock.getTimeNanos() - intendedNanos);
    sender.submitAppend(client, client.logs[pairIndex % logsPerClient], intendedNanos);
  }

  /** Each client appends once in the phase, even if an earlier backlog outlasts it. */
  private void startClosedLoop(Phase phase) {
    for (LoadClient client : clients) {
      sender.submitAppend(client, drawClientLog(client), phase.startNanos());
      fillClosedLoopWindow(client);
    }
  }

  private void fillClosedLoopWindow(LoadClient client) {
    long nowNanos = clock.getTimeNanos();
    int window = workload.phases().get(workload.findPhaseIndex(nowNanos)).closedLoopWindow();
    while (client.getOutstandingCount() < window
        && nowNanos >= 0
        && nowNanos < workload.getDurationNanos()) {
      sender.submitAppend(client, drawClientLog(client), nowNanos);
    }
  }

  /** Draws one of a client's logs in proportion to its share, by a pass with a running total. */
  private int drawClientLog(LoadClient client) {
    int chosenLog = client.logs[0];
    double totalShare = 0;
    for (int index = 0; client.logs.length > 1 && index < client.logs.length; index++) {
      double share = context.plan().getShare(client.index, client.logs[index]);
      totalShare += share;
      if (random.nextDouble() * totalShare < share) {
        chosenLog = client.logs[index];
      }
    }
    return chosenLog;
  }

  private int drawPairIndex() {
    double point = random.nextDouble() * cumulativeShares[cumulativeShares.length - 1];
    int found = Arrays.binarySearch(cumulativeShares, point);
    return found >= 0 ? found : -found - 1;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleTask(long timeNanos, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            if (!closed) {
              task.run();
            }
          } catch (RuntimeException | Error failure) {
            // The executor would keep the failure in a future, and the load would end silently.
            GeneratorMain.exitWithFailure(failure);
          }
        };
    getThread().schedule(guardedTask, timeNanos - clock.getTimeNanos(), TimeUnit.NANOSECONDS);
  }
}
