package io.chainlog.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;

/** The process's table of file descriptors. */
public final class DescriptorTable {
  private static final int F_DUPFD = 0;
  private static final int STANDARD_ERROR = 2;

  /** Takes 1 MiB of kernel memory. */
  private static final int MAX_RESERVED_COUNT = 1 << 17;

  private DescriptorTable() {}

  /** Returns how many descriptors the process may have open. */
  public static long getLimit() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
        .getMaxFileDescriptorCount();
  }

  /**
   * Grows the table to its limit. Linux doubles it on demand and never shrinks it, and each
   * doubling blocks {@code accept} for an RCU grace period of 15 to 40 ms. A new head would pay for
   * several of them while its clients connect.
   */
  public static void reserveCapacity() {
    MethodHandle fcntl =
        NativeFunctions.linkFunction(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    MethodHandle close =
        NativeFunctions.linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    int highestDescriptor = (int) Math.min(getLimit(), MAX_RESERVED_COUNT) - 1;
    try {
      int duplicate = (int) fcntl.invoke(STANDARD_ERROR, F_DUPFD, highestDescriptor);
      if (duplicate >= 0) {
        int _ = (int) close.invoke(duplicate);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot duplicate descriptor=" + STANDARD_ERROR, e);
    }
  }
}
