package io.chainlog.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's {@code CLOCK_BOOTTIME}. Unlike {@link System#nanoTime}, it advances while the system is
 * suspended, so a lease that was granted before a suspend has expired after it.
 */
public final class BootClock {
  /** Makes a comparison with {@link System#nanoTime} fail at once, not only after a suspend. */
  private static final long ORIGIN_NANOS = 1L << 55;

  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle CLOCK_GETTIME =
      NativeFunctions.linkFunction(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  private BootClock() {}

  /** Only differences between two values are meaningful. */
  public static long getNanos() {
    long[] timespec = new long[2];
    try {
      // The call fails only for an unknown clock, and Linux has had this one since 2.6.39.
      int _ = (int) CLOCK_GETTIME.invoke(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
    } catch (Throwable failure) {
      throw new LinkageError("cannot call clock_gettime", failure);
    }
    return ORIGIN_NANOS + timespec[0] * 1_000_000_000 + timespec[1];
  }
}
