package io.chainlog.client.queue;

import io.chainlog.platform.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The topic that each name last denoted. Each binding is stored twice, so it survives damage to one
 * file: in the {@link BindingMarkers}, which take precedence, and as a property {@code
 * NAME=TOPIC_ID,START_POSITION} of the file {@code topics}.
 */
final class TopicBindings {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicBindings.class);

  /**
   * The topic that a name last denoted.
   *
   * @param topicId 0 if it is unknown
   * @param startPosition events before it belong to a former topic of this name
   */
  record Binding(long topicId, long startPosition) {}

  private final Path file;
  private final QueueReserve reserve;
  private final BindingMarkers markers;
  private final Map<String, Binding> bindings = new HashMap<>();

  /** Without a journal the file is deleted, because a new journal has unrelated positions. */
  TopicBindings(Path queueDirectory, QueueReserve reserve, boolean hasJournal) throws IOException {
    this.reserve = reserve;
    file = queueDirectory.resolve("topics");
    markers = new BindingMarkers(queueDirectory, hasJournal);
    if (!hasJournal) {
      Files.deleteIfExists(file);
    } else if (DurableFiles.isPresent(file)) {
      readBindings();
    }
  }

  Binding getBinding(String topic) {
    Binding marked = markers.findBinding(topic);
    return marked != null ? marked : bindings.getOrDefault(topic, new Binding(0, 0));
  }

  /** Returns once {@code binding} is durable. */
  void saveBinding(String topic, Binding binding) throws IOException {
    markers.saveBinding(topic, binding);
    try {
      writeBinding(topic, binding);
    } catch (IOException e) {
      LOGGER.warn(
          "cannot write {}; topic={} has only its marker file: {}", file, topic, e.toString());
    }
  }

  private void writeBinding(String topic, Binding binding) throws IOException {
    if (binding.equals(bindings.get(topic))) {
      return;
    }
    var updated = new HashMap<>(bindings);
    updated.put(topic, binding);
    var properties = new Properties();
    updated.forEach(
        (name, value) ->
            properties.setProperty(name, value.topicId() + "," + value.startPosition()));
    var text = new ByteArrayOutputStream();
    properties.store(text, null);
    reserve.runWrite(() -> DurableFiles.writeFile(file, text.toByteArray()));
    bindings.put(topic, binding);
  }

  private void readBindings() throws IOException {
    var properties = new Properties();
    try {
      properties.load(new ByteArrayInputStream(Files.readAllBytes(file)));
      for (String name : properties.stringPropertyNames()) {
        String[] fields = properties.getProperty(name).split(",", 2);
        bindings.put(name, new Binding(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      LOGGER.warn("{} is damaged; only the marker files bind topics: {}", file, e.toString());
    }
  }
}
