package io.chainlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.system.ObservedTopic;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.workload.FaultTarget;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetResolverTest {
  private static final ObservedTopic STATE =
      new ObservedTopic(
          List.of(
              new ObservedTopic.Chain(
                  1, List.of("n2", "n0", "n1"), List.of("n1"), true, false, Map.of()),
              new ObservedTopic.Chain(1, List.of("dead", "n0"), List.of(), false, false, Map.of())),
          "c1",
          0,
          List.of());

  @ParameterizedTest
  @CsvSource({
    "head:hottest, n2",
    "middle:0, n0",
    "tail:0, n1",
    "syncing:0, n1",
    "chain:0, n0 n1 n2",
    "node:random node:random node:random, n0 n1 n2",
    "node:all, n0 n1 n2 spare",
    "head:0 controller:leader, n2 c1",
    "controller:follower controller:follower, c0 c2",
    "controller:majority, c1 c0",
    "controller:all, c0 c1 c2",
    "head:1, ''",
    "middle:1, ''",
    "tail:0 syncing:1, ''",
    "chain:0 node:random, ''",
    "site:s1, c1 n1",
    "site:s7, ''"
  })
  void resolvesSelectorsToRunningProcesses(String selectors, String expectedIds) {
    List<TargetProcess> processes = createProcesses("c0 c1 c2 n0 n1 n2 spare dead");
    List<FaultTarget> targets =
        Arrays.stream(selectors.split(" ")).map(text -> FaultTarget.parseTarget(text, 2)).toList();

    assertThat(TargetResolver.resolveTargets(targets, processes, STATE, new SplittableRandom(1)))
        .extracting(TargetProcess::getId)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(expectedIds.split(" ")).filter(id -> !id.isEmpty()).toList());
  }

  @ParameterizedTest
  @CsvSource({"n1, n1", "n0, n1", "c0 c1, c1 c2", "n0 n1 c0 c1 c2, n1 c1 c2"})
  void replacesExemptProcessesByOthersOfTheirRole(String targetIds, String expectedIds) {
    assertThat(
            TargetResolver.replaceTargets(
                createProcesses(targetIds),
                List.of("n0", "c0"),
                createProcesses("c0 c1 c2 dead n0 n1")))
        .isEqualTo(createProcesses(expectedIds));
  }

  private static List<TargetProcess> createProcesses(String ids) {
    return Stream.of(ids.split(" ")).<TargetProcess>map(NamedProcess::new).toList();
  }

  private record NamedProcess(String getId) implements TargetProcess {
    @Override
    public String getSite() {
      return "s" + getId.charAt(getId.length() - 1);
    }

    @Override
    public boolean isController() {
      return getId.startsWith("c");
    }

    @Override
    public Optional<Long> findPid() {
      return getId.equals("dead") ? Optional.empty() : Optional.of(1L);
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public Path getDirectory() {
      return Path.of(getId);
    }

    @Override
    public Path getDataDirectory() {
      return Path.of(getId);
    }

    @Override
    public Path getLogFile() {
      return Path.of(getId);
    }

    @Override
    public void startProcess() {}

    @Override
    public void killProcess() {}

    @Override
    public void stopProcess() {}

    @Override
    public void pauseProcess() {}

    @Override
    public void resumeProcess() {}
  }
}
