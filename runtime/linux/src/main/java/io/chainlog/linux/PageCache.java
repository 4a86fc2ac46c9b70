package io.chainlog.linux;

import static io.chainlog.linux.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Makes the next read of a file reach the disk. */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN =
      linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle FADVISE =
      linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private PageCache() {}

  /** Drops the clean pages of a file. The call is advisory, and may fail. */
  public static void tryEvictPages(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invoke(arena.allocateFrom(path.toString()), O_RDONLY);
      if (descriptor >= 0) {
        int _ = (int) FADVISE.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        int _ = (int) CLOSE.invoke(descriptor);
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot call posix_fadvise for file=" + path, e);
    }
  }
}
