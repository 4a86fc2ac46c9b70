package io.chainlog.storage.io;

import static io.chainlog.linux.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Linux system calls that the JDK does not expose. Each is advisory, and may fail. */
final class LinuxCalls {
  static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int O_WRONLY = 1;
  private static final int MADV_COLLAPSE = 25;
  private static final MethodHandle OPEN =
      linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle FALLOCATE =
      linkFunction(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private LinuxCalls() {}

  /** Loads this class and makes one call of each kind without effect. */
  static void linkFunctions() throws IOException {
    tryAllocate(Path.of(""), 0, 0);
    tryUseHugePage(MemorySegment.NULL);
  }

  /** Extends a file if it can. If it cannot, the writes allocate the space or report the cause. */
  static void tryAllocate(Path path, long position, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invoke(arena.allocateFrom(path.toString()), O_WRONLY);
      if (descriptor >= 0) {
        int _ = (int) FALLOCATE.invoke(descriptor, 0, position, length);
        int _ = (int) CLOSE.invoke(descriptor);
      }
    } catch (Throwable e) {
      throw new IOException("cannot call fallocate for file=" + path, e);
    }
  }

  /** Moves aligned memory to a huge page, on Linux 6.1 or later. */
  static void tryUseHugePage(MemorySegment memory) {
    try {
      int _ = (int) MADVISE.invoke(memory, memory.byteSize(), MADV_COLLAPSE);
    } catch (Throwable e) {
      throw new LinkageError("cannot call madvise", e);
    }
  }
}
