package io.chainlog.controllerserver.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Serializes the writes of the term and the vote, and drops outdated ones. A candidate writes them
 * without the lock of Ratis, and all writers share one temporary file.
 */
final class OrderedTermWriter implements RaftStorageMetadataFile {
  private final RaftStorageMetadataFile file;
  private volatile long writeEndNanos;
  private volatile long writeDurationMs;

  private OrderedTermWriter(RaftStorageMetadataFile file) {
    this.file = file;
  }

  /** Must precede the first election. It uses reflection, because Ratis has no hook for this. */
  @SuppressWarnings("unchecked")
  static void installWriter(RaftStorage storage) {
    var reference = (AtomicReference<Object>) readField(readField(storage, "metaFile"), "ref");
    reference.set(new OrderedTermWriter(storage.getMetadataFile()));
  }

  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    return file.getMetadata();
  }

  @Override
  public void persist(RaftStorageMetadata next) throws IOException {
    long startNanos = System.nanoTime();
    if (writeIfCurrent(next)) {
      recordWrite(startNanos);
    }
  }

  /** Records a synced write that began at {@code startNanos} and has just ended. */
  void recordWrite(long startNanos) {
    writeEndNanos = System.nanoTime();
    writeDurationMs = TimeUnit.NANOSECONDS.toMillis(writeEndNanos - startNanos);
  }

  /** Returns the duration of the last write, or 0 if that was over a minute ago. */
  long getRecentWriteDurationMs() {
    return System.nanoTime() - writeEndNanos < TimeUnit.MINUTES.toNanos(1) ? writeDurationMs : 0;
  }

  private synchronized boolean writeIfCurrent(RaftStorageMetadata next) throws IOException {
    long storedTerm = file.getMetadata().getTerm();
    boolean hasVote = !next.getVotedFor().toString().isEmpty();
    if (next.getTerm() > storedTerm
        || (next.getTerm() == storedTerm && hasVote && !next.equals(file.getMetadata()))) {
      file.persist(next);
      return true;
    }
    return false;
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(
          "cannot read field=%s of %s".formatted(name, owner.getClass()), exception);
    }
  }
}
