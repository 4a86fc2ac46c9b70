package io.chainlog.client.queue;

import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.KeyHashType;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the events of one topic name to the topics that have had this name. An event belongs to
 * the last topic that the queue knew when it stored the event. If the storing process had not
 * resolved the name yet, or knew that topic to be missing, the event belongs to the one it finds.
 */
final class QueuedTopic {
  /** Stands for the topics that earlier processes knew. */
  private static final TopicLayout FORMER_LAYOUT = new TopicLayout(-1, 1, KeyHashType.CRC32C);

  private final String name;
  private final TopicBindings bindings;

  /** By the position of the first event that may belong to each. The last one is current. */
  private final NavigableMap<Long, TopicLayout> layouts = new TreeMap<>();

  /** While there is a resolver, events from {@code unresolvedPosition} on have no layout. */
  private @Nullable TopicResolver resolver;

  private long unresolvedPosition;

  QueuedTopic(String name, TopicBindings bindings) {
    this.name = name;
    this.bindings = bindings;
  }

  @Nullable TopicResolver getResolver() {
    return resolver;
  }

  /** Returns the first position that waits for the resolver, or {@link Long#MAX_VALUE}. */
  long getUnresolvedPosition() {
    return resolver == null ? Long.MAX_VALUE : unresolvedPosition;
  }

  @Nullable TopicLayout findLayout(long position) {
    if (position >= getUnresolvedPosition()) {
      return null;
    }
    Map.Entry<Long, TopicLayout> layout = layouts.floorEntry(position);
    return layout == null ? FORMER_LAYOUT : layout.getValue();
  }

  /** Returns whether the name now denotes another topic than that of {@code layout}. */
  boolean isReplaced(TopicLayout layout) {
    return layouts.isEmpty() || !layouts.lastEntry().getValue().equals(layout);
  }

  void startResolution(TopicResolver newResolver, long position) {
    resolver = newResolver;
    unresolvedPosition = position;
  }

  /** Makes {@code layout} current. The binding is durable before an event is sent to it. */
  void finishResolution(TopicLayout layout, long openPosition) throws IOException {
    TopicBindings.Binding binding = bindings.getBinding(name);
    boolean isAnotherTopic =
        layouts.isEmpty()
            ? binding.topicId() != 0 && binding.topicId() != layout.topicId()
            : isReplaced(layout);
    long startPosition =
        isAnotherTopic ? Math.max(unresolvedPosition, openPosition) : binding.startPosition();
    bindings.saveBinding(name, new TopicBindings.Binding(layout.topicId(), startPosition));
    layouts.put(startPosition, layout);
    resolver = null;
  }
}
