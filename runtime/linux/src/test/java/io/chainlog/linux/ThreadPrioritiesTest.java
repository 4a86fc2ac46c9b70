package io.chainlog.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class ThreadPrioritiesTest {
  private static final int MAX_NICE_VALUE = 19;

  @Test
  void lowersOnlyTheThreadsWithTheNamePrefix() throws Exception {
    try (ExecutorService executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("lowered-thread").factory())) {
      int niceValue = executor.submit(ThreadPrioritiesTest::readNiceValue).get();

      ThreadPriorities.lowerPriority("lowered-", 3);

      assertThat(executor.submit(ThreadPrioritiesTest::readNiceValue).get())
          .isEqualTo(Math.min(niceValue + 3, MAX_NICE_VALUE));
      assertThat(readNiceValue()).isEqualTo(niceValue);
    }
  }

  /** It is field 19 of the calling thread's {@code stat}, and the name is field 2. */
  private static int readNiceValue() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
