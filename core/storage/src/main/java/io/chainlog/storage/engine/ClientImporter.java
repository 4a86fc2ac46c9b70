package io.chainlog.storage.engine;

import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.ClientPageRequest;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.storage.RequestIndex.ClientImport;
import io.chainlog.storage.dedup.ClientPageCodec;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.ClientRunReader;
import io.chainlog.storage.dedup.ClientRunWriter;
import io.chainlog.storage.dedup.LogClients;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one log's client index cover offsets without their entries: from the pages of other
 * replicas or, once an operator has given the entries up, from the highest ids alone.
 */
final class ClientImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientImporter.class);

  /** Each page becomes a run. Above this number of runs, exact ids wait for the merges. */
  private static final int MAX_RUN_COUNT = 48;

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final ClientMerger clientMerger;
  private final SharedFileLog log;
  private final LogState state;
  private final LogClients clients;
  private boolean abandoning;

  ClientImporter(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      DiskSpace space,
      ClientMerger clientMerger,
      SharedFileLog log,
      LogState state) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.space = space;
    this.clientMerger = clientMerger;
    this.log = log;
    this.state = state;
    this.clients = state.clients;
  }

  @Nullable ClientImport startImport(boolean exact) {
    List<OffsetRange> ranges = listNeededRanges(exact);
    return ranges.isEmpty()
        ? null
        : new Transfer(new ClientPageRequest(exact, ranges, new byte[0]));
  }

  void importArchivedIds(ArchivedIds ids, List<OffsetRange> ranges, Consumer<Boolean> callback) {
    if (ids.exact() && mustExactIdsWait()) {
      log.deferTask(() -> callback.accept(false));
      return;
    }
    var writer =
        ClientRunWriter.prepareImport(allocateFile(), clients.indexId, ids)
            .withLogIds(Map.of(clients.indexId, state.logId));
    writeImport(
        writer,
        ids.range().toOffset(),
        () -> {
          coverRanges(/* exact= */ false, ranges);
          if (ids.exact()) {
            coverRanges(/* exact= */ true, ranges);
          }
        },
        callback);
  }

  void abandonIds(OffsetRange range) {
    List<OffsetRange> ranges =
        state.selectRangesWithoutEntries(
            OffsetRanges.intersectRanges(clients.exactIds.listUncoveredRanges(), List.of(range)));
    if (abandoning || ranges.isEmpty()) {
      return;
    }
    abandoning = true;
    List<OffsetRange> rangesWithoutHighestIds = clients.highestIds.listUncoveredRanges();
    long lostRunCount = storeState.lostClientRunCount;
    var reader = new ClientRunReader(runtime.directory(), storeState.clients.getRuns());
    var writer = ClientRunWriter.prepareExpiry(allocateFile(), reader, clients.indexId);
    clientMerger.writeRun(
        reader,
        writer,
        written -> {
          abandoning = false;
          if (!written
              || lostRunCount != storeState.lostClientRunCount
              || !rangesWithoutHighestIds.equals(clients.highestIds.listUncoveredRanges())) {
            storeState.retireClientRun(writer.getRun());
            return;
          }
          LOGGER.warn(
              "logId={}: gave up the request ids of ranges={}; retries of ranges={} are not detected",
              state.logId,
              ranges,
              OffsetRanges.intersectRanges(ranges, rangesWithoutHighestIds));
          addRun(writer.getRun());
          coverRanges(/* exact= */ false, ranges);
          coverRanges(/* exact= */ true, ranges);
        });
  }

  private List<OffsetRange> listNeededRanges(boolean exact) {
    if (clients.getCoverage(exact).isComplete()) {
      return List.of();
    }
    List<OffsetRange> rangesWithoutHighestIds = clients.highestIds.listUncoveredRanges();
    if (!exact) {
      return rangesWithoutHighestIds;
    }
    List<OffsetRange> ranges =
        OffsetRanges.subtractRanges(
            clients.exactIds.listUncoveredRanges(), rangesWithoutHighestIds);
    // The rebuild reads the ids of held entries, and lookups use their hints meanwhile.
    return state.selectRangesWithoutEntries(ranges).isEmpty() ? List.of() : ranges;
  }

  private boolean mustExactIdsWait() {
    return space.isDiskFull() || storeState.clients.getRuns().size() > MAX_RUN_COUNT;
  }

  /** Adds a run with ids of entries below {@code endOffset}. */
  private void writeImport(
      ClientRunWriter writer, long endOffset, Runnable completion, Consumer<Boolean> callback) {
    runtime
        .tasks()
        .runRead(
            TaskQueue.COPY,
            () -> {
              writer.writeRun(runtime.directory());
              return writer.getRun();
            },
            run -> {
              clients.raiseIndexedEndOffset(endOffset);
              addRun(run);
              completion.run();
              log.runUnlessDeleted(() -> callback.accept(true));
            },
            () -> {
              LOGGER.warn("logId={}: ignoring a malformed page of a client index", state.logId);
              storeState.retireClientRun(writer.getRun());
              log.runUnlessDeleted(() -> callback.accept(false));
            });
  }

  private StoreFile allocateFile() {
    return storeState.allocateFile(StoreFile.Kind.CLIENT_RUN);
  }

  private void addRun(ClientRun run) {
    storeState.clients.replaceRuns(List.of(), List.of(run));
    clientMerger.startMerges();
  }

  private void coverRanges(boolean exact, List<OffsetRange> ranges) {
    ranges.forEach(clients.getCoverage(exact)::coverWrittenRange);
    log.recordCoverageChange();
    checkpoints.requestCheckpoint(Priority.NOW);
  }

  /** Covers the ranges that the source of every page has covered. */
  private final class Transfer implements ClientImport {
    private final ClientPageRequest firstRequest;
    private @Nullable ClientPageRequest nextRequest;
    private long lostRunCount = storeState.lostClientRunCount;

    Transfer(ClientPageRequest firstRequest) {
      this.firstRequest = firstRequest;
      this.nextRequest = firstRequest;
    }

    @Override
    public @Nullable ClientPageRequest getNextRequest() {
      return nextRequest;
    }

    @Override
    public boolean isUseful() {
      List<OffsetRange> neededRanges = listNeededRanges(firstRequest.exact());
      return nextRequest != null
          && (nextRequest.resumeKey().length == 0
              ? nextRequest.ranges().equals(neededRanges)
              : !OffsetRanges.intersectRanges(nextRequest.ranges(), neededRanges).isEmpty());
    }

    @Override
    public void importPage(ClientPage page, Consumer<Boolean> callback) {
      storePage(page, /* isArchived= */ false, callback);
    }

    @Override
    public void importArchivedPage(ClientPage page, Consumer<Boolean> callback) {
      storePage(page, /* isArchived= */ true, callback);
    }

    private void storePage(ClientPage page, boolean isArchived, Consumer<Boolean> callback) {
      boolean exact = firstRequest.exact();
      List<OffsetRange> ranges =
          OffsetRanges.intersectRanges(Objects.requireNonNull(nextRequest).ranges(), page.ranges());
      boolean mustWait = exact && mustExactIdsWait();
      if (mustWait || ranges.isEmpty() || !log.containsPosition(page.endPosition())) {
        log.deferTask(() -> callback.accept(false));
        return;
      }
      ClientRunWriter writer =
          exact && isArchived
              ? ClientPageCodec.prepareUndecidableImport(
                  allocateFile(), clients.indexId, page.rows())
              : ClientPageCodec.prepareImport(allocateFile(), clients.indexId, exact, page.rows());
      writeImport(
          writer.withLogIds(Map.of(clients.indexId, state.logId)),
          page.endPosition().offset(),
          () -> advanceRequest(new ClientPageRequest(exact, ranges, page.resumeKey())),
          callback);
    }

    private void advanceRequest(ClientPageRequest request) {
      if (lostRunCount != storeState.lostClientRunCount) {
        // The lost run may have held an earlier page.
        lostRunCount = storeState.lostClientRunCount;
        nextRequest = firstRequest;
      } else if (request.resumeKey().length > 0) {
        nextRequest = request;
      } else {
        nextRequest = null;
        coverRanges(request.exact(), request.ranges());
      }
    }
  }
}
