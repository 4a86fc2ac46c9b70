package io.chainlog.cli.support;

import io.chainlog.cluster.admin.AdminResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Makes a destructive command a preview unless {@code --yes} is given. */
public final class ChangeOptions {
  @Option(names = "--yes", description = "Apply the change. Without it, only show its effects.")
  boolean confirmed;

  @Option(
      names = "--revision",
      paramLabel = "REVISION",
      description = "From a preview. Fails if an operator has changed the subject since.")
  @Nullable Long revision;

  public boolean isPreview() {
    return !confirmed;
  }

  public @Nullable Long getRevision() {
    return revision;
  }

  public static void printEffects(AdminResponse.Result result, OutputOptions output) {
    printEffects(result, null, output);
  }

  static void printEffects(
      AdminResponse.Result result, @Nullable Long revision, OutputOptions output) {
    record Effects(boolean applied, List<String> effects) {}
    record Preview(boolean applied, List<String> effects, long revision) {}
    output.printResult(
        result.applied() || revision == null
            ? new Effects(result.applied(), result.effects())
            : new Preview(false, result.effects(), revision),
        result::effects);
    if (!result.applied()) {
      String applyOptions = revision == null ? "--yes" : "--yes --revision " + revision;
      System.err.println("Preview only: nothing was changed. Add " + applyOptions + " to apply.");
    }
  }
}
