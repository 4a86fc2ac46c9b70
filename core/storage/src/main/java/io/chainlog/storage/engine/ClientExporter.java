package io.chainlog.storage.engine;

import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.ClientPageRequest;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.storage.dedup.ClientPageCodec;
import io.chainlog.storage.dedup.ClientRunReader;
import io.chainlog.storage.dedup.IndexCoverage;
import io.chainlog.storage.dedup.LogClients;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.index.RangeSet;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** Reads pages of the client index for other replicas. A page comes from the runs alone. */
final class ClientExporter {
  /** A requester repeats its request, so those that wait for a late checkpoint must be bounded. */
  private static final int MAX_WAITING_EXPORT_COUNT = 1024;

  private static final int PAGES_PER_DATA_FILE = 256;

  private record WaitingExport(long checkpointSequence, Runnable task) {}

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final ArrayDeque<WaitingExport> waitingExports = new ArrayDeque<>();

  ClientExporter(StoreRuntime runtime, StoreState storeState, CheckpointRequests checkpoints) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
  }

  void exportPage(SharedFileLog log, ClientPageRequest request, Consumer<ClientPage> callback) {
    IndexCoverage coverage = log.state.clients.getCoverage(request.exact());
    RangeSet unavailable = RangeSet.copyRanges(coverage.listUncoveredRanges());
    unavailable.addRange(log.getCommitOffset(), Long.MAX_VALUE);
    List<OffsetRange> ranges =
        OffsetRanges.subtractRanges(request.ranges(), unavailable.listRanges());
    if (waitingExports.size() == MAX_WAITING_EXPORT_COUNT
        || ranges.equals(coverage.selectWrittenRanges(ranges))) {
      readPage(log, request, callback);
    } else {
      Runnable task = () -> log.runUnlessDeleted(() -> readPage(log, request, callback));
      waitingExports.add(new WaitingExport(checkpoints.getNextSequence(), task));
      checkpoints.requestCheckpoint(Priority.NOW);
    }
  }

  void handleCheckpoint() {
    while (!waitingExports.isEmpty()
        && checkpoints.isDurable(waitingExports.element().checkpointSequence)) {
      waitingExports.remove().task.run();
    }
  }

  private void readPage(
      SharedFileLog log, ClientPageRequest request, Consumer<ClientPage> callback) {
    LogClients clients = log.state.clients;
    boolean exact = request.exact();
    List<OffsetRange> ranges = clients.getCoverage(exact).selectWrittenRanges(request.ranges());
    if (ranges.isEmpty() || !ClientPageCodec.isValidResumeKey(exact, request.resumeKey())) {
      log.deferTask(() -> callback.accept(ClientPage.UNAVAILABLE));
      return;
    }
    LogPosition endPosition = log.getPositionAt(clients.getIndexedEndOffset());
    int maxBytes = (int) (runtime.options().dataFileBytes() / PAGES_PER_DATA_FILE);
    var reader = new ClientRunReader(runtime.directory(), storeState.clients.getRuns());
    runtime
        .tasks()
        .runRead(
            TaskQueue.READER,
            () -> {
              ClientPageCodec.EncodedPage page =
                  ClientPageCodec.encodePage(
                      reader, clients.indexId, exact, request.resumeKey(), maxBytes);
              return new ClientPage(ranges, endPosition, page.rows(), page.resumeKey());
            },
            page -> log.runUnlessDeleted(() -> callback.accept(page)),
            () -> {
              if (reader.hasReadError()) {
                log.runUnlessDeleted(() -> callback.accept(ClientPage.UNAVAILABLE));
                return;
              }
              storeState.abandonClientRun(reader.getUnreadableRun());
              readPage(log, request, callback);
            });
  }
}
