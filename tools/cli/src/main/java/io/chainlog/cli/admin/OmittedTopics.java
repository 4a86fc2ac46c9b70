package io.chainlog.cli.admin;

import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archiver.ObjectStores;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.AdminClient;
import io.chainlog.protocol.TopicNames;
import java.util.List;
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
          .forEach(url -> printWarning(url, topics));
    } catch (RuntimeException e) {
      System.err.println(
          "Cannot check the archives for topics that are newer than the backup: " + e.getMessage());
    }
  }

  private static void printWarning(String url, List<TopicDescriptor> topics) {
    ObjectStore store = ObjectStores.openStore(url);
    var names = new TreeSet<>(StoredTopic.listNames(store));
    names.removeIf(TopicNames::isSnapshotTopic);
    topics.forEach(topic -> names.remove(topic.name()));
    if (!names.isEmpty()) {
      System.err.println(
          "The archive also has the topics %s, which are deleted or newer than the backup. For each newer one, run: chainlog archive restore %s --topic TOPIC --without-checkpoints; then: chainlog archive resume"
              .formatted(names, url));
    }
  }
}
