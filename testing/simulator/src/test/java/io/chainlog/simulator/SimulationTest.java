package io.chainlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.invariant.RareState;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
  private static final int SEED_COUNT = 4_000;

  @Test
  void keepsEveryPromiseAndReachesTheRareStatesInFixedSeeds() {
    int threadCount = Math.min(6, Runtime.getRuntime().availableProcessors());

    SeedSummary summary = SeedSummary.runSeeds(0, SEED_COUNT, threadCount, 3, _ -> {});

    assertThat(summary.getFailures())
        .as("replay with: testing/simulator/run --trace --first-seed SEED")
        .isEmpty();
    assertThat(summary.getSeedCount()).isEqualTo(SEED_COUNT);
    var tooRareStates =
        EnumSet.of(
            RareState.UNREADABLE_DIRECTORY,
            RareState.ALL_MEMBERS_OF_EPOCH_LOST,
            RareState.NODES_TRUSTED_IN_ADOPTION);
    assertThat(EnumSet.complementOf(tooRareStates))
        .allMatch(state -> summary.countSeedsInState(state) > 0);
    assertThat(summary.countSeedsInState(RareState.NODES_TRUSTED_IN_ADOPTION))
        .as("adoptions that named an original as a possible copy, about 1 in 30,000 seeds")
        .isLessThanOrEqualTo(SEED_COUNT / 1000);
  }

  @Test
  void replaysSeedsExactly() {
    for (long seed = 0; seed < 100; seed++) {
      assertThat(Simulation.runSeed(seed, null)).isEqualTo(Simulation.runSeed(seed, null));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void printsTheSameTraceWithoutChangingTheRun(long seed) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    SeedResult traced = Simulation.runSeed(seed, firstTrace::add);
    Simulation.runSeed(seed, secondTrace::add);

    assertThat(firstTrace).hasSizeGreaterThan(100).isEqualTo(secondTrace);
    assertThat(traced).isEqualTo(Simulation.runSeed(seed, null));
    assertThat(traced.digest()).isNotEqualTo(Simulation.runSeed(seed + 1, null).digest());
  }

  @Test
  void reportsTotalsOfSeedRange() {
    var output = new StringWriter();

    int exitCode = runCommand(output, "--first-seed", "7", "--seeds", "5", "--threads", "2");

    assertThat(exitCode).isZero();
    assertThat(output.toString().lines()).contains("seeds=5", "failures=0");
  }

  @Test
  void rejectsThreadCountOfZero() {
    var output = new StringWriter();

    assertThat(runCommand(output, "--threads", "0")).isEqualTo(2);
    assertThat(output.toString()).contains("--threads=0 is not positive");
  }

  private static int runCommand(StringWriter output, String... arguments) {
    return new CommandLine(new SimulatorCommand())
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments);
  }
}
