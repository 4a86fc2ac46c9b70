package io.chainlog.simulator.archive;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.archive.upload.ClusterConnection;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One job's connection to the store. Requests are delayed and fail. A failed write may still take
 * effect, even much later, and the bytes of a write or a read may be damaged.
 */
final class FaultyObjectStore implements ObjectStore {
  private final EventLoop loop;
  private final ObjectStore store;
  private final ClusterConnection waiter;
  private final Supplier<StoreFaults> faults;

  /** The probabilities for each request. A read is damaged a tenth as often as a write. */
  record StoreFaults(double failureProbability, double damageProbability) {
    static final StoreFaults NONE = new StoreFaults(0, 0);
  }

  FaultyObjectStore(
      EventLoop loop, ObjectStore store, ClusterConnection waiter, Supplier<StoreFaults> faults) {
    this.loop = loop;
    this.store = store;
    this.waiter = waiter;
    this.faults = faults;
  }

  @Override
  public String getUrl() {
    return store.getUrl();
  }

  @Override
  public boolean createObject(String key, List<byte[]> parts) {
    var sentParts = new ArrayList<>(parts);
    int index = loop.getRandom().nextInt(parts.size());
    sentParts.set(
        index, drawDamage(parts.get(index), faults.get().damageProbability(), /* mask= */ 1));
    return sendRequest(
        () -> {
          boolean isCreated = store.createObject(key, sentParts);
          loop.writeTrace(() -> "STORE create %s: %s".formatted(key, isCreated));
          return isCreated;
        });
  }

  @Override
  public void deleteObjects(List<String> keys) {
    var _ =
        sendRequest(
            () -> {
              store.deleteObjects(keys);
              return true;
            });
  }

  @Override
  public byte @Nullable [] readRange(String key, long position, int byteCount) {
    return sendRead(() -> store.readRange(key, position, byteCount));
  }

  @Override
  public byte @Nullable [] readSuffix(String key, int byteCount) {
    return sendRead(() -> store.readSuffix(key, byteCount));
  }

  @Override
  public List<String> listKeys(String directory, String startAfter, int maxCount) {
    return sendRequest(() -> store.listKeys(directory, startAfter, maxCount));
  }

  @Override
  public List<String> listDirectories(String directory) {
    return sendRequest(() -> store.listDirectories(directory));
  }

  private byte @Nullable [] sendRead(Supplier<byte @Nullable []> read) {
    return sendRequest(() -> Optional.ofNullable(read.get()))
        .map(bytes -> drawDamage(bytes, faults.get().damageProbability() / 10, /* mask= */ 2))
        .orElse(null);
  }

  /** A read and a write have different masks, because no reader can notice two flips of one bit. */
  private byte[] drawDamage(byte[] bytes, double probability, int mask) {
    if (bytes.length == 0 || !loop.drawChance(probability)) {
      return bytes;
    }
    byte[] damaged = bytes.clone();
    damaged[loop.getRandom().nextInt(damaged.length)] ^= (byte) mask;
    return damaged;
  }

  private <T> T sendRequest(Supplier<T> operation) {
    var response = new CompletableFuture<T>();
    if (loop.drawChance(faults.get().failureProbability())) {
      var failure = new ObjectStoreException("the store has failed", null);
      loop.schedule(drawDelayNanos(), () -> response.completeExceptionally(failure));
      if (loop.drawChance(0.5)) {
        loop.schedule(
            EventLoop.convertMillis(loop.drawLogUniform(1, 3000)),
            () -> {
              var _ = operation.get();
            });
      }
    } else {
      loop.schedule(
          drawDelayNanos(),
          () -> {
            T result = operation.get();
            loop.schedule(drawDelayNanos(), () -> response.complete(result));
          });
    }
    return waiter.awaitResult(response, "the store");
  }

  private long drawDelayNanos() {
    return loop.drawLogUniform(100_000, 10_000_000);
  }
}
