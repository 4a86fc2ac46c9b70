package io.chainlog.cli.admin;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.CommandException;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.client.snapshot.LogSource;
import io.chainlog.client.snapshot.RecordAssembler;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.client.snapshot.SnapshotRecord;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Ends the reports of the accepted losses in the snapshot of a compacted log. */
record LossClearing(ChainlogClient client, LogName log) implements LogSource {
  private static final int PAGES_PER_READ = 64;

  /** Returns the effects. */
  List<String> clearLosses(boolean isPreview) {
    LogRange range = awaitResult(getOffsetRange(log));
    if (range.getCompactedOffset() == range.startOffset()) {
      throw new CommandException(
          "log %s has no snapshot; wait for a compaction, or run log trim if its topic is not compacted"
              .formatted(log));
    }
    SnapshotLog snapshots =
        awaitResult(SnapshotLog.fetchValidState(this, log, range.getCompactedOffset()));
    if (!snapshots.coversOffset(range.getCompactedOffset())) {
      throw new CommandException(
          "the snapshot of log %s is damaged; repeat this after the next compaction has recovered it"
              .formatted(log));
    }
    var effects = new ArrayList<String>();
    for (SnapshotRecord.Loss loss : listLosses(snapshots)) {
      effects.add(
          "Readers of log %s skip the lost offsets %d to %d without an error. A key that was not written again has an earlier value or none."
              .formatted(log, loss.fromOffset(), loss.toOffset() - 1));
    }
    if (effects.isEmpty()) {
      effects.add("The snapshot of log %s reports no loss.".formatted(log));
    } else if (!isPreview) {
      appendClearedManifest(snapshots);
    }
    range.gaps().stream()
        .filter(gap -> gap.toOffset() > snapshots.manifest().endOffset())
        .map(
            gap ->
                "The lost offsets %d to %d can be cleared only after a later entry is compacted."
                    .formatted(gap.fromOffset(), gap.toOffset() - 1))
        .forEach(effects::add);
    return effects;
  }

  private List<SnapshotRecord.Loss> listLosses(SnapshotLog snapshots) {
    SnapshotManifest manifest = snapshots.manifest();
    var assembler = new RecordAssembler();
    var losses = new ArrayList<SnapshotRecord.Loss>();
    for (long offset = manifest.firstPageOffset(); offset < manifest.endPageOffset(); ) {
      int pageCount = (int) Math.min(PAGES_PER_READ, manifest.endPageOffset() - offset);
      for (var page : awaitResult(read(snapshots.name(), offset, pageCount)).entries()) {
        offset++;
        for (SnapshotRecord record : assembler.addPage(page)) {
          if (record instanceof SnapshotRecord.Loss loss && manifest.includesRecord(loss)) {
            losses.add(loss);
          }
        }
      }
    }
    return losses;
  }

  /** Like any page, it counts only directly after the state from which it is derived. */
  private void appendClearedManifest(SnapshotLog snapshots) {
    long offset = snapshots.range().latestOffset();
    byte[] page =
        new SnapshotPage(
                snapshots.manifest().withLossesCleared(),
                SnapshotPage.Bounds.NONE,
                SnapshotPage.NO_RECORD,
                ByteBuffer.allocate(0))
            .encodeEntry(offset, new SecureRandom().nextLong());
    boolean isStored =
        awaitResult(
            client
                .appendGroup(snapshots.name(), Request.NO_REQUEST_ID, page)
                .thenApply(storedOffset -> storedOffset == offset)
                .exceptionallyCompose(
                    failure ->
                        ChainlogException.findErrorCode(failure) == ErrorCode.REQUEST_ID_REUSED
                            ? CompletableFuture.completedFuture(false)
                            : CompletableFuture.failedFuture(failure)));
    if (!isStored) {
      throw new CommandException(
          "a compaction of log %s has intervened, and nothing was cleared; repeat the command"
              .formatted(log));
    }
  }

  @Override
  public CompletableFuture<ReadResult> read(LogName name, long fromOffset, int maxEntries) {
    return client.read(name, fromOffset, maxEntries);
  }

  @Override
  public CompletableFuture<LogRange> getOffsetRange(LogName name) {
    return client.getOffsetRange(name);
  }
}
