package io.chainlog.controllerserver.raft;

import java.io.IOException;
import java.util.function.Consumer;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Runs the syncs that Ratis omits. The first failure stops the controller and fails every later
 * call, because a second fsync(2) can succeed without writing the data. Thread-safe.
 */
final class RaftSyncer {
  private final RaftFiles files;
  private final Consumer<Throwable> failureHandler;
  private volatile @Nullable IOException failure;
  private volatile long syncedTerm = -1;
  private RaftFiles.@Nullable Listing syncedListing;

  RaftSyncer(RaftFiles files, Consumer<Throwable> failureHandler) {
    this.files = files;
    this.failureHandler = failureHandler;
  }

  /** Makes {@code term} durable, unless it is already. */
  void syncTerm(long term) throws IOException {
    runSync(
        () -> {
          if (term > syncedTerm) {
            syncVote(term);
          }
        });
  }

  /** Makes the vote in {@code term} durable. */
  void syncVote(long term) throws IOException {
    runSync(() -> files.getTermFile().syncTerm(term));
    syncedTerm = term;
  }

  void syncSnapshots() throws IOException {
    runSync(files::syncSnapshots);
  }

  /** Makes created, renamed and deleted segments durable. Only the log's writer calls this. */
  void syncSegmentNames() throws IOException {
    runSync(
        () -> {
          RaftFiles.Listing listing = files.listLogDirectory();
          if (!listing.equals(syncedListing)) {
            files.syncLogDirectory();
            syncedListing = listing;
          }
        });
  }

  private void runSync(CheckedRunnable<IOException> sync) throws IOException {
    if (failure != null) {
      throw new IOException("an earlier sync has failed", failure);
    }
    try {
      sync.run();
    } catch (IOException exception) {
      failure = exception;
      failureHandler.accept(exception);
      throw exception;
    }
  }
}
