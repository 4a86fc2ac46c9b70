package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.ErrorCode;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one listing keeps of the registers of a {@link CheckpointTopic}, and its memory limit.
 *
 * @param <V> the part of a value that the listing needs
 */
public final class RegisterScan<V> {
  /** Limits a listing to one register for each KiB of heap, even if it keeps no value. */
  private static final int BYTES_PER_REGISTER = 128;

  final Predicate<String> filter;
  final BiFunction<String, NewEntry, V> decoder;
  final AtomicLong readEntryCount = new AtomicLong();
  private final ToLongFunction<V> byteCounter;
  private final long maxBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private volatile boolean hasExceededLimit;

  /**
   * The listing fails with {@code OVERLOADED} if it exceeds an eighth of the heap.
   *
   * @param filter selects registers by client id
   * @param decoder gets a client id and its value, which can be any bytes
   * @param byteCounter returns the size of the fields of variable length
   */
  public RegisterScan(
      Predicate<String> filter,
      BiFunction<String, NewEntry, V> decoder,
      ToLongFunction<V> byteCounter) {
    this(filter, decoder, byteCounter, Runtime.getRuntime().maxMemory() / 8);
  }

  RegisterScan(
      Predicate<String> filter,
      BiFunction<String, NewEntry, V> decoder,
      ToLongFunction<V> byteCounter,
      long maxBytes) {
    this.filter = filter;
    this.decoder = decoder;
    this.byteCounter = byteCounter;
    this.maxBytes = maxBytes;
  }

  static RegisterScan<Boolean> createIdScan(Predicate<String> filter) {
    return new RegisterScan<>(filter, (clientId, entry) -> true, value -> 0);
  }

  /** Distinguishes the memory limit from a node that answers {@code OVERLOADED}. */
  public boolean hasExceededLimit() {
    return hasExceededLimit;
  }

  /** Stores {@code value}, which is empty if it is lost, within the memory limit. */
  void replaceValue(Map<String, Optional<V>> values, String clientId, Optional<V> value) {
    recordReplacement(
        clientId, values.getOrDefault(clientId, Optional.empty()).orElse(null), value.orElse(null));
    values.put(clientId, value);
  }

  /** Accounts for a changed value. Null stands for a register that the listing does not hold. */
  void recordReplacement(String clientId, @Nullable V previous, @Nullable V next) {
    long addedBytes = countBytes(next) - countBytes(previous);
    if (heldBytes.addAndGet(addedBytes) > maxBytes && addedBytes > 0) {
      hasExceededLimit = true;
      throw new ChainlogException(
          ErrorCode.OVERLOADED,
          "the listed checkpoints exceed maxBytes=%d, an eighth of the heap, at clientId=%s"
              .formatted(maxBytes, clientId));
    }
  }

  private long countBytes(@Nullable V value) {
    return value == null ? 0 : BYTES_PER_REGISTER + byteCounter.applyAsLong(value);
  }
}
