package io.chainlog.storage.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LinuxCallsTest {
  /** Loses an interned type before the first call, as JDK 25 does in a few starts of a node. */
  public static final class DuplicateTypeProcess {
    private DuplicateTypeProcess() {}

    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
      MethodHandles.lookup().ensureInitialized(LinuxCalls.class);
      Field table = MethodType.class.getDeclaredField("internTable");
      table.setAccessible(true);
      MethodType openType = MethodType.methodType(int.class, MemorySegment.class, int.class);
      assertThat(((Set<?>) table.get(null)).remove(openType)).isTrue();
      LinuxCalls.linkFunctions();
    }
  }

  @Test
  void callsFunctionWhoseMethodTypeExistsTwice() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                DuplicateTypeProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }
}
