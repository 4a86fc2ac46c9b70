package io.chainlog.http.api;

import io.chainlog.client.Destination;
import io.chainlog.client.TopicLayout;
import io.chainlog.http.server.Parameters;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Names an append's log without waiting, so that an unavailable log takes no memory of the others.
 * A key is mapped by the layout that an earlier request has loaded. An outdated one misroutes
 * nothing.
 */
final class DestinationNames {
  private static final int MAX_TOPIC_COUNT = 4096;

  private final Function<String, CompletableFuture<TopicLayout>> layoutLoader;
  private final Map<String, TopicLayout> layouts = new ConcurrentHashMap<>();

  DestinationNames(Function<String, CompletableFuture<TopicLayout>> layoutLoader) {
    this.layoutLoader = layoutLoader;
  }

  /** Returns {@code TOPIC/LOG}, or only the topic if the log is unknown. */
  String findName(Parameters parameters) {
    try {
      String topic = parameters.getText("topic");
      if (parameters.hasParameter("log")) {
        return topic + "/" + parameters.getText("log");
      }
      return parameters.hasParameter("key")
          ? findName(Destination.ofKey(topic, parameters.getBytes("key")))
          : topic;
    } catch (RuntimeException _) {
      // The handler meets the same failure, and reports it.
      return "";
    }
  }

  private String findName(Destination key) {
    String topic = key.topic();
    if (layouts.size() > MAX_TOPIC_COUNT) {
      layouts.clear();
    }
    var _ = layoutLoader.apply(topic).thenAccept(loaded -> layouts.put(topic, loaded));
    TopicLayout layout = layouts.get(topic);
    return layout == null ? topic : topic + "/" + layout.selectLogIndex(key);
  }
}
