package io.chainlog.node.client;

import io.chainlog.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the appends of one read with one write. A gateway coalesces appends to different logs,
 * which commit at different times, so each would otherwise cost its own packet and often a bare TCP
 * ACK. Responses keep their order. It is confined to the connection's client loop.
 */
final class AcknowledgementCoalescer {
  /** Bounds what a slow log costs the others. */
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** A larger group's answers share their writes anyway, and its sender may need the credit. */
  static final int MAX_GROUP_APPEND_COUNT = 12;

  /** A group with a refused append never completes, and leaves as the oldest. */
  private static final int MAX_GROUP_COUNT = 4;

  /** The appends of one read. A gateway's correlation ids ascend. */
  private static final class Group {
    int firstId;
    int lastId;
    int unacknowledgedCount;
  }

  private final ScheduledExecutorService loop;
  private final Consumer<Response.Acknowledged> sender;
  private final ArrayDeque<Group> groups = new ArrayDeque<>();
  private final List<Response.Acknowledged> heldAnswers = new ArrayList<>();
  private Group openGroup = new Group();
  private @Nullable Future<?> timer;

  AcknowledgementCoalescer(ScheduledExecutorService loop, Consumer<Response.Acknowledged> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  void recordAppend(int correlationId) {
    if (openGroup.unacknowledgedCount++ == 0) {
      openGroup.firstId = correlationId;
    }
    openGroup.lastId = correlationId;
  }

  void finishRead() {
    int appendCount = openGroup.unacknowledgedCount;
    if (appendCount < 2 || appendCount > MAX_GROUP_APPEND_COUNT) {
      openGroup.unacknowledgedCount = 0;
      return;
    }
    if (groups.size() == MAX_GROUP_COUNT) {
      groups.remove();
    }
    groups.add(openGroup);
    openGroup = new Group();
  }

  void sendAcknowledgement(int correlationId, long requestId, long offset) {
    heldAnswers.add(new Response.Acknowledged(correlationId, requestId, offset));
    Group group = findGroup(correlationId);
    if (group == null || --group.unacknowledgedCount == 0) {
      groups.remove(group);
      sendHeldAnswers();
    } else if (timer == null) {
      timer = loop.schedule(this::sendHeldAnswers, MAX_DELAY_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** Must precede every other response. */
  void sendHeldAnswers() {
    if (timer != null) {
      timer.cancel(/* mayInterruptIfRunning= */ false);
      timer = null;
    }
    heldAnswers.forEach(sender);
    heldAnswers.clear();
  }

  private @Nullable Group findGroup(int correlationId) {
    for (Group group : groups) {
      if (correlationId >= group.firstId && correlationId <= group.lastId) {
        return group;
      }
    }
    return null;
  }
}
