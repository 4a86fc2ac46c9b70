package io.chainlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaCommandTest {
  @ParameterizedTest
  @CsvSource({"8, 16, 512m", "2, 8, 128m"})
  void fitsSixHeapsIntoMemory(int processorCount, long memoryGib, String initialHeap) {
    List<String> options = JavaCommand.listNodeOptions(6, processorCount, memoryGib << 30);

    assertThat(findLastValue(options, "-Xms")).isEqualTo(initialHeap);
    assertThat(options).contains("-XX:-AlwaysPreTouch");
  }

  @ParameterizedTest
  @CsvSource({"-XX:MaxRAM=128g, 2048", "-XX:MaxRAM=1g, 512", "-Xmx384m, 384"})
  void fixesThePretouchedHeapByMemoryOrOption(String option, long expectedMib) throws IOException {
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(JavaCommand.listNodeOptions(6, 32, 128L << 30));
    command.addAll(List.of(option, "-XX:-AlwaysPreTouch", "-XX:+PrintFlagsFinal", "--version"));

    assertThat(
            new String(
                new ProcessBuilder(command).start().getInputStream().readAllBytes(),
                StandardCharsets.UTF_8))
        .containsPattern(" MaxHeapSize += " + (expectedMib << 20) + " ")
        .as("a pretouched heap must not grow")
        .containsPattern(" InitialHeapSize += " + (expectedMib << 20) + " ");
  }

  private static String findLastValue(List<String> options, String prefix) {
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .toList()
        .getLast()
        .substring(prefix.length());
  }
}
