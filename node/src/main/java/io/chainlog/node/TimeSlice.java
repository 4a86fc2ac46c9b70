package io.chainlog.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Asks Linux 6.12 or later for a short time slice. A thread that has one preempts others when it
 * wakes, and gets no larger share of the processor. It needs no privilege.
 */
@SuppressWarnings("restricted")
final class TimeSlice {
  private static final long SHORT_SLICE_NANOS = 100_000;

  /** By architecture. The number of {@code sched_getattr} is one higher. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  /** The layout of {@code struct sched_attr}. */
  private static final int ATTRIBUTES_BYTES = 48;

  private static final int POLICY_INDEX = 4;
  private static final int RUNTIME_INDEX = 24;
  private static final int SCHED_OTHER = 0;

  private TimeSlice() {}

  /** Applies to the calling thread and those that it starts later. A refusal only costs speed. */
  static void requestShortSlice() {
    io.chainlog.protocol.Ablation.sliceSetter = TimeSlice::setSlice;
    setSlice(SHORT_SLICE_NANOS);
  }

  static void setSlice(long nanos) {
    Long setCall = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (setCall == null || !"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      // Reading the attributes first keeps the operator's policy and nice value.
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      long result =
          (long) syscall.invokeExact(setCall + 1, 0L, attributes, (long) ATTRIBUTES_BYTES, 0L);
      if (result == 0 && attributes.get(JAVA_INT, POLICY_INDEX) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, RUNTIME_INDEX, nanos);
        long _ = (long) syscall.invokeExact((long) setCall, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable failure) {
      throw new LinkageError("cannot call sched_setattr", failure);
    }
  }
}
