package io.chainlog.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's {@code SCHED_BATCH} policy. A thread keeps its share of the processor and preempts nobody
 * when it wakes, so others finish their iterations with warm caches. It needs no privilege.
 */
public final class BatchScheduling {
  private static final int SCHED_BATCH = 3;

  private BatchScheduling() {}

  /** Applies to all present threads and those that they start. A refusal only costs speed. */
  public static void requestBatchPolicy() {
    String[] threadIds = new File("/proc/self/task").list();
    if (threadIds == null) {
      return;
    }
    MethodHandle setScheduler =
        NativeFunctions.linkFunction(
            "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment zeroPriority = arena.allocate(JAVA_INT);
      for (String threadId : threadIds) {
        int _ = (int) setScheduler.invoke(Integer.parseInt(threadId), SCHED_BATCH, zeroPriority);
      }
    } catch (Throwable failure) {
      throw new LinkageError("cannot call sched_setscheduler", failure);
    }
  }
}
