package io.chainlog.linux;

import static io.chainlog.linux.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The system calls with which a thread keeps sockets in a descriptor table of its own. */
public final class SocketCalls {
  private static final int AF_UNIX = 1;
  private static final int SOCK_STREAM = 1;
  private static final short POLLRDHUP = 0x2000;
  private static final int POLLFD_BYTES = 8;

  /** The same on every architecture. The C library has had a wrapper only since glibc 2.34. */
  private static final long SYS_CLOSE_RANGE = 436;

  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final int STANDARD_STREAM_COUNT = 3;

  private static final MethodHandle SOCKETPAIR =
      linkFunction(
          "socketpair", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
  private static final MethodHandle POLL =
      linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle SYSCALL =
      linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private SocketCalls() {}

  /** Returns the descriptors of two connected, blocking Unix domain sockets. */
  public static int[] createSocketPair() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      if ((int) SOCKETPAIR.invoke(AF_UNIX, SOCK_STREAM, 0, descriptors) == 0) {
        return descriptors.toArray(JAVA_INT);
      }
    } catch (Throwable failure) {
      throw new LinkageError("cannot call socketpair", failure);
    }
    throw new IOException("socketpair failed");
  }

  /**
   * Gives the calling thread a table of its own, with only {@code keptDescriptor}, the standard
   * streams and the file from which the JVM reads the JDK's classes. It fails before Linux 5.9.
   */
  public static void unshareDescriptors(int keptDescriptor) throws IOException {
    NavigableSet<Integer> keptDescriptors = findRuntimeImageDescriptors();
    keptDescriptors.add(keptDescriptor);
    long last = Integer.MAX_VALUE;
    // If the first call fails, nothing has changed. The later ones act on the private table.
    for (int descriptor : keptDescriptors.descendingSet()) {
      closeRange(descriptor + 1L, last);
      last = descriptor - 1L;
    }
    closeRange(STANDARD_STREAM_COUNT, last);
  }

  /** Returns whether the remote end has closed or reset the connection. It does not block. */
  public static boolean isDisconnected(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocate(POLLFD_BYTES, Integer.BYTES);
      request.set(JAVA_INT, 0, descriptor);
      request.set(JAVA_SHORT, Integer.BYTES, POLLRDHUP);
      return (int) POLL.invoke(request, 1L, 0) > 0;
    } catch (Throwable failure) {
      throw new LinkageError("cannot call poll", failure);
    }
  }

  private static NavigableSet<Integer> findRuntimeImageDescriptors() throws IOException {
    Path image = Path.of(System.getProperty("java.home"), "lib", "modules").toRealPath();
    var descriptors = new TreeSet<Integer>();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path link : links) {
        try {
          if (Files.readSymbolicLink(link).equals(image)) {
            descriptors.add(Integer.valueOf(link.getFileName().toString()));
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    if (descriptors.isEmpty()) {
      throw new IOException("no descriptor refers to image=" + image);
    }
    return descriptors;
  }

  /** Both bounds are inclusive. */
  private static void closeRange(long first, long last) throws IOException {
    if (first > last) {
      return;
    }
    long result;
    try {
      result = (long) SYSCALL.invoke(SYS_CLOSE_RANGE, first, last, CLOSE_RANGE_UNSHARE);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call close_range", failure);
    }
    if (result != 0) {
      throw new IOException("close_range failed; it needs Linux 5.9 or later");
    }
  }
}
