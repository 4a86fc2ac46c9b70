package io.chainlog.controller.state;

import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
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
    reserveOffsets(state, applier);
  }

  /** The recorded commit offsets are seconds behind, which is far less than half a step. */
  private static void reserveOffsets(ClusterState state, Consumer<Change> applier) {
    for (TopicDescriptor topic : state.getTopics()) {
      if (topic.reservation() == null) {
        long commitOffset =
            topic.logIds().stream().mapToLong(state::getCommitOffset).reduce(0, Math::max);
        applier.accept(
            new Change.PutTopic(
                topic.withReservation(
                    new OffsetReservation(0, 0)
                        .raiseEndOffset(commitOffset, OffsetReservation.DEFAULT_STEP))));
      }
    }
  }
}
