package io.chainlog.controller.planning;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each topic's {@link OffsetReservation} at least half a step ahead of its logs. No head can
 * use that up between two sweeps, and a head without controllers stops after 3 s anyway. Near the
 * {@link OffsetLimit}, as after a restore, the distance to that limit replaces the step.
 */
public final class ReservationPlanner {
  private ReservationPlanner() {}

  /**
   * Returns the reservation of a new topic, above all offsets that its name may have had. It stays
   * empty until half of the nodes have synced the topic, so that rolled-back controllers learn of
   * every topic that has entries before they can create one of that name.
   */
  public static OffsetReservation startReservation(String name, Catalog catalog) {
    long firstOffset =
        catalog.deletedTopics().stream()
            .filter(topic -> topic.name().equals(name))
            .map(TopicDescriptor::reservation)
            .mapToLong(
                last -> last == null ? OffsetReservation.UNKNOWN_OFFSET_COUNT : last.endOffset())
            .reduce(catalog.minFirstOffset(), Math::max);
    return new OffsetReservation(firstOffset, firstOffset);
  }

  /** Returns whether the topic's logs have never been able to assign an offset. */
  public static boolean hasEmptyReservation(TopicDescriptor topic) {
    OffsetReservation reservation = topic.reservation();
    return reservation != null && reservation.endOffset() == reservation.firstOffset();
  }

  /** Returns whether the log is within half a step of its reservation. */
  public static boolean isNearReservation(ChainView view, long step) {
    OffsetReservation reservation = view.topic().reservation();
    return reservation != null
        && reservation.endOffset() - findOffset(view, reservation) <= step / 2;
  }

  /** Returns the topic with the higher reservation that the log needs, or null. */
  public static @Nullable TopicDescriptor raiseReservation(
      ChainView view, long step, long clusterTimeMs) {
    OffsetReservation reservation = view.topic().reservation();
    if (reservation == null || !isNearReservation(view, step)) {
      return null;
    }
    long offset = findOffset(view, reservation);
    OffsetReservation raised = reservation.raiseEndOffset(offset, step);
    long limit = OffsetLimit.computeMaxReservation(offset, clusterTimeMs);
    if (raised.endOffset() <= limit) {
      return view.topic().withReservation(raised);
    }
    // Each raise rewrites every catalog, so it at least doubles what the log has left.
    return limit - reservation.endOffset() > Math.max(0, reservation.endOffset() - offset)
        ? view.topic().withReservation(new OffsetReservation(reservation.firstOffset(), limit))
        : null;
  }

  private static long findOffset(ChainView view, OffsetReservation reservation) {
    return Math.max(
        view.getCommitOffset(), Math.max(reservation.firstOffset(), view.log().findGapEndOffset()));
  }
}
