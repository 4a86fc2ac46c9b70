package io.chainlog.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An io_uring instance that runs several direct reads with one system call. One thread at a time
 * may use it. Linux AIO would do the same, but the kernel destroys an AIO context before it closes
 * the sockets of a crashed process, which would delay failover.
 */
public final class ReadRing implements AutoCloseable {
  /** The most reads of one call. A power of two. */
  public static final int CAPACITY = 16;

  /** A read whose position, address and length are aligned for direct I/O. */
  public record Read(long position, MemorySegment target) {}

  /** The system call numbers and the value of {@code O_DIRECT} on one architecture. */
  private record Abi(long openat, long close, long mmap, long munmap, long directFlag) {}

  private static final Map<String, Abi> ABIS =
      Map.of(
          "Linux amd64", new Abi(257, 3, 9, 11, 0x4000),
          "Linux aarch64", new Abi(56, 57, 222, 215, 0x10000));

  private static final long IO_URING_SETUP = 425;
  private static final long IO_URING_ENTER = 426;
  private static final long IORING_ENTER_GETEVENTS = 1;
  private static final long IORING_OFF_SQES = 0x10000000;
  private static final byte IORING_OP_READ = 22;

  /** Implies Linux 5.6, which has {@code IORING_OP_READ} and one mapping for both queues. */
  private static final int IORING_FEAT_RW_CUR_POS = 8;

  private static final long AT_FDCWD = -100;
  private static final long O_CLOEXEC = 0x80000;
  private static final long PROT_READ_WRITE = 3;
  private static final long MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;

  /** The layout of {@code struct io_uring_params}. */
  private static final int PARAMS_BYTES = 120;

  private static final int PARAMS_FEATURES = 20;
  private static final int PARAMS_SQ_HEAD = 40;
  private static final int PARAMS_SQ_TAIL = 44;
  private static final int PARAMS_SQ_ARRAY = 64;
  private static final int PARAMS_CQ_HEAD = 80;
  private static final int PARAMS_CQ_TAIL = 84;
  private static final int PARAMS_CQES = 100;

  /** The layout of {@code struct io_uring_sqe}. */
  private static final long SQE_BYTES = 64;

  private static final int SQE_DESCRIPTOR = 4;
  private static final int SQE_POSITION = 8;
  private static final int SQE_ADDRESS = 16;
  private static final int SQE_LENGTH = 24;
  private static final int SQE_USER_DATA = 32;

  /** The layout of {@code struct io_uring_cqe}, which starts with the user data. */
  private static final long CQE_BYTES = 16;

  private static final int CQE_RESULT = 8;

  private static final MethodHandle SYSCALL =
      NativeFunctions.linkFunction(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
              JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final Abi abi;
  private final long descriptor;
  private final MemorySegment params;
  private final MemorySegment queues;
  private final MemorySegment submissions;

  /** The head and the tail of both queues between calls. It wraps around. */
  private int sequence;

  private ReadRing(Abi abi, long descriptor, MemorySegment params) {
    this.abi = abi;
    this.descriptor = descriptor;
    this.params = params;
    this.queues = mapRegion(0, locateField(PARAMS_SQ_ARRAY) + (long) CAPACITY * Integer.BYTES);
    this.submissions = mapRegion(IORING_OFF_SQES, CAPACITY * SQE_BYTES);
  }

  /** Returns no ring if the system lacks io_uring or denies it, as most containers do. */
  public static Optional<ReadRing> tryOpenRing() {
    Abi abi = ABIS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (abi == null) {
      return Optional.empty();
    }
    MemorySegment params = Arena.ofAuto().allocate(PARAMS_BYTES, Long.BYTES);
    long descriptor = callKernel(IO_URING_SETUP, CAPACITY, params.address());
    if (descriptor < 0) {
      return Optional.empty();
    }
    var ring = new ReadRing(abi, descriptor, params);
    if ((params.get(JAVA_INT, PARAMS_FEATURES) & IORING_FEAT_RW_CUR_POS) == 0
        || ring.queues.address() == MAP_FAILED
        || ring.submissions.address() == MAP_FAILED) {
      ring.close();
      return Optional.empty();
    }
    return Optional.of(ring);
  }

  /** Waits for all {@code reads}, and returns the byte count of each: negative if it failed. */
  public int[] readFile(Path path, List<Read> reads) {
    if (reads.size() > CAPACITY) {
      throw new IllegalArgumentException(
          "readCount=%d exceeds capacity=%d".formatted(reads.size(), CAPACITY));
    }
    var byteCounts = new int[reads.size()];
    Arrays.fill(byteCounts, -1);
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      long file = callKernel(abi.openat, AT_FDCWD, name, abi.directFlag | O_CLOEXEC);
      if (file >= 0) {
        awaitCompletions(submitReads((int) file, reads), byteCounts);
        callKernel(abi.close, file);
      }
    }
    return byteCounts;
  }

  @Override
  public void close() {
    callKernel(abi.munmap, queues.address(), queues.byteSize());
    callKernel(abi.munmap, submissions.address(), submissions.byteSize());
    callKernel(abi.close, descriptor);
  }

  /** Returns how many reads the kernel accepted, and withdraws the others. */
  private int submitReads(int file, List<Read> reads) {
    for (int index = 0; index < reads.size(); index++) {
      Read read = reads.get(index);
      int slot = (sequence + index) & (CAPACITY - 1);
      long entry = slot * SQE_BYTES;
      submissions.set(JAVA_BYTE, entry, IORING_OP_READ);
      submissions.set(JAVA_INT, entry + SQE_DESCRIPTOR, file);
      submissions.set(JAVA_LONG, entry + SQE_POSITION, read.position);
      submissions.set(JAVA_LONG, entry + SQE_ADDRESS, read.target.address());
      submissions.set(JAVA_INT, entry + SQE_LENGTH, Math.toIntExact(read.target.byteSize()));
      submissions.set(JAVA_LONG, entry + SQE_USER_DATA, index);
      queues.set(JAVA_INT, locateField(PARAMS_SQ_ARRAY) + (long) slot * Integer.BYTES, slot);
    }
    storeCounter(PARAMS_SQ_TAIL, sequence + reads.size());
    callKernel(IO_URING_ENTER, descriptor, reads.size(), reads.size(), IORING_ENTER_GETEVENTS);
    int head = loadCounter(PARAMS_SQ_HEAD);
    storeCounter(PARAMS_SQ_TAIL, head);
    return head - sequence;
  }

  private void awaitCompletions(int readCount, int[] byteCounts) {
    // A signal ends the wait early.
    while (loadCounter(PARAMS_CQ_TAIL) - sequence < readCount) {
      callKernel(IO_URING_ENTER, descriptor, 0, readCount, IORING_ENTER_GETEVENTS);
    }
    for (int count = 0; count < readCount; count++) {
      long entry = locateField(PARAMS_CQES) + (sequence++ & (2 * CAPACITY - 1)) * CQE_BYTES;
      byteCounts[(int) queues.get(JAVA_LONG, entry)] = queues.get(JAVA_INT, entry + CQE_RESULT);
    }
    storeCounter(PARAMS_CQ_HEAD, sequence);
  }

  private int loadCounter(int paramsIndex) {
    int value = queues.get(JAVA_INT, locateField(paramsIndex));
    VarHandle.acquireFence();
    return value;
  }

  private void storeCounter(int paramsIndex, int value) {
    VarHandle.releaseFence();
    queues.set(JAVA_INT, locateField(paramsIndex), value);
  }

  /** Returns the position in {@code queues} that the kernel stored at {@code paramsIndex}. */
  private long locateField(int paramsIndex) {
    return params.get(JAVA_INT, paramsIndex);
  }

  @SuppressWarnings("restricted")
  private MemorySegment mapRegion(long position, long length) {
    long address =
        callKernel(abi.mmap, 0, length, PROT_READ_WRITE, MAP_SHARED, descriptor, position);
    return MemorySegment.ofAddress(address).reinterpret(length);
  }

  private static long callKernel(long number, long... arguments) {
    long[] values = Arrays.copyOf(arguments, 6);
    try {
      return (long)
          SYSCALL.invokeExact(
              number, values[0], values[1], values[2], values[3], values[4], values[5]);
    } catch (Throwable failure) {
      throw new LinkageError("cannot make system call number=" + number, failure);
    }
  }
}
