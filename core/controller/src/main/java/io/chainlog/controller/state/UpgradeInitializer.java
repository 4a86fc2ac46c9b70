package io.chainlog.controller.state;

import java.util.function.Consumer;

/**
 * Gives existing topics and logs the state that a cluster version adds. It runs on every controller
 * while a {@link Change.FinalizeUpgrade} is applied, so it is deterministic, and atomic for a table
 * of any size. It also runs for a new cluster and after an adoption of older catalogs, so it leaves
 * initialized state unchanged.
 */
final class UpgradeInitializer {
  private UpgradeInitializer() {}

  /** Passes each change to {@code applier}, which applies it to {@code state} at once. */
  static void initializeState(
      ClusterState state, Change.FinalizeUpgrade upgrade, Consumer<Change> applier) {
    // No state of this version needs an initial value other than its default.
  }
}
