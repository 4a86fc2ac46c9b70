package io.chainlog.cli.support;

import io.chainlog.cluster.admin.AdminResponse;
import java.util.List;
import picocli.CommandLine.Option;

/** Makes a destructive command a preview unless {@code --yes} is given. */
public final class ChangeOptions {
  @Option(names = "--yes", description = "Apply the change. Without it, only show its effects.")
  boolean confirmed;

  public boolean isPreview() {
    return !confirmed;
  }

  public static void printEffects(AdminResponse.Result result, OutputOptions output) {
    record Effects(boolean applied, List<String> effects) {}
    output.printResult(new Effects(result.applied(), result.effects()), result::effects);
    if (!result.applied()) {
      System.err.println("Preview only: nothing was changed. Add --yes to apply.");
    }
  }
}
