package io.chainlog.storage;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dseeds=N} runs more seeds, and {@code -DfirstSeed=S} replays a failure. */
final class StoreModelTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("seeds", 300);

  @Test
  void keepsEverySyncedChangeThroughCrashesAndPowerLoss() {
    runSeeds(false);
  }

  @Test
  void givesNoWrongAnswerAndRepairsItselfAfterDamageToAnyFile() {
    runSeeds(true);
  }

  private static void runSeeds(boolean damagesFiles) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                new ModelRun(seed, damagesFiles).runSeed();
              } catch (IOException | RuntimeException | Error e) {
                throw new AssertionError("seed=" + seed, e);
              }
            });
  }
}
