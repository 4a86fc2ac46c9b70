package io.chainlog.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;

/** The nice values of this process's threads, including those of the JVM that Java cannot name. */
public final class ThreadPriorities {
  /** On Linux this selects one thread by its id. */
  private static final int PRIO_PROCESS = 0;

  private ThreadPriorities() {}

  /**
   * Adds {@code niceIncrement} to each present thread whose name starts with {@code namePrefix}, of
   * at most 15 bytes. That needs no privilege, and a refusal only costs speed.
   */
  public static void lowerPriority(String namePrefix, int niceIncrement) {
    File[] threadDirectories = new File("/proc/self/task").listFiles();
    if (threadDirectories == null) {
      return;
    }
    MethodHandle getPriority =
        NativeFunctions.linkFunction(
            "getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    MethodHandle setPriority =
        NativeFunctions.linkFunction(
            "setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    try {
      for (File directory : threadDirectories) {
        if (readThreadName(directory).startsWith(namePrefix)) {
          int threadId = Integer.parseInt(directory.getName());
          int niceValue = (int) getPriority.invokeExact(PRIO_PROCESS, threadId);
          int _ = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue + niceIncrement);
        }
      }
    } catch (Throwable failure) {
      throw new LinkageError("cannot call setpriority", failure);
    }
  }

  /** Returns an empty name if the thread has ended. */
  private static String readThreadName(File directory) {
    try {
      return Files.readString(directory.toPath().resolve("comm"), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
