package io.chainlog.cli.admin;

import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.RestoreSource;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archiver.ObjectStores;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.AdminClient;
import io.chainlog.protocol.TopicNames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Names the archived topics that an adopted backup lacks. The controllers cannot read a store. */
final class OmittedTopics {
  private OmittedTopics() {}

  /** Throws nothing, because the adoption has already been applied. */
  static void printWarnings(AdminClient admin) {
    try {
      List<TopicDescriptor> topics =
          admin.sendRequest(new AdminRequest.ListTopics(), AdminResponse.Topics.class).topics();
      topics.stream()
          .map(topic -> topic.archive().url())
          .filter(url -> !url.isEmpty())
          .distinct()
          .flatMap(url -> listWarnings(ObjectStores.openStore(url), url, topics).stream())
          .forEach(System.err::println);
    } catch (RuntimeException e) {
      System.err.println(
          "Cannot check the archives for topics that are newer than the backup: " + e.getMessage());
    }
  }

  static List<String> listWarnings(ObjectStore store, String url, List<TopicDescriptor> topics) {
    var warnings = new ArrayList<String>();
    var names = new TreeSet<>(StoredTopic.listNames(store));
    names.removeIf(TopicNames::isSnapshotTopic);
    for (TopicDescriptor adopted : topics) {
      if (names.remove(adopted.name())) {
        RestoreSource.listSources(List.of(store), adopted.name()).stream()
            .findFirst()
            .flatMap(source -> describeLaterChange(url, adopted, source.topic()))
            .ifPresent(warnings::add);
      }
    }
    if (!names.isEmpty()) {
      warnings.add(
          "The archive also has the topics %s, which are deleted or newer than the backup. For each newer one, run: chainlog archive restore %s --topic TOPIC --without-checkpoints; then: chainlog archive resume"
              .formatted(names, url));
    }
    return warnings;
  }

  /** Log ids rise with each created topic. */
  private static Optional<String> describeLaterChange(
      String url, TopicDescriptor adopted, TopicDescriptor archived) {
    String name = adopted.name();
    if (archived.logIds().getFirst() > adopted.logIds().getFirst()) {
      return Optional.of(
          "Topic %s was deleted and created again after the backup, and this cluster has the deleted one. For the newer one, remove its archive, delete it, and run: chainlog archive restore %s --topic %s --topic-id %d --without-checkpoints; then: chainlog archive resume"
              .formatted(name, url, name, archived.topicId()));
    }
    if (archived.topicId() == adopted.topicId()
        && !(url.equals(adopted.archive().url())
            && archived.archive().startOffsets().equals(adopted.archive().startOffsets()))
        && archived.archive().timeMs() > adopted.archive().timeMs()) {
      return Optional.of(
          "Topic %s was archived at %s from %s on, which the backup does not record, so its later entries there may not be recovered. To serve them, run chainlog archive restore on an empty cluster instead. To print them, run: chainlog read --archive %s --topic %s --log LOG"
              .formatted(name, url, Instant.ofEpochMilli(archived.archive().timeMs()), url, name));
    }
    return Optional.empty();
  }
}
