package io.chainlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaCommandTest {
  @ParameterizedTest
  @CsvSource({"32, 128, 2g", "8, 16, 512m", "2, 8, 128m"})
  void fitsSixHeapsIntoMemory(int processorCount, long memoryGib, String initialHeap) {
    List<String> options = JavaCommand.listNodeOptions(6, processorCount, memoryGib << 30);

    assertThat(findLastValue(options, "-Xms")).isEqualTo(initialHeap);
    if (!options.contains("-XX:-AlwaysPreTouch")) {
      assertThat(findLastValue(options, "-Xmx"))
          .as("a pretouched heap must not grow")
          .isEqualTo(initialHeap);
    }
  }

  private static String findLastValue(List<String> options, String prefix) {
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .toList()
        .getLast()
        .substring(prefix.length());
  }
}
