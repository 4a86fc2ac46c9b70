package io.chainlog.controller.planning;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each topic's {@link OffsetReservation} at least half a step ahead of its logs. No head can
 * use that up between two sweeps, and a head without controllers stops after 3 s anyway.
 */
public final class ReservationPlanner {
  private ReservationPlanner() {}

  /** Returns the reservation of a new topic, above all offsets that its name may have had. */
  public static OffsetReservation startReservation(String name, Catalog catalog, long step) {
    long firstOffset =
        catalog.deletedTopics().stream()
            .filter(topic -> topic.name().equals(name))
            .map(TopicDescriptor::reservation)
            .mapToLong(
                last -> last == null ? OffsetReservation.UNKNOWN_OFFSET_COUNT : last.endOffset())
            .reduce(catalog.minFirstOffset(), Math::max);
    return new OffsetReservation(firstOffset, firstOffset).raiseEndOffset(firstOffset, step);
  }

  /** Returns the topic with the higher reservation that the log needs, or null. */
  public static @Nullable TopicDescriptor raiseReservation(ChainView view, long step) {
    OffsetReservation reservation = view.topic().reservation();
    if (reservation == null) {
      return null;
    }
    long offset =
        Math.max(
            view.getCommitOffset(),
            Math.max(reservation.firstOffset(), view.log().findGapEndOffset()));
    return reservation.endOffset() - offset > step / 2
        ? null
        : view.topic().withReservation(reservation.raiseEndOffset(offset, step));
  }
}
