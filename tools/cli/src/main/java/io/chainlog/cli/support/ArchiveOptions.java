package io.chainlog.cli.support;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.ArchiveUrls;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Selects among the topics and histories of an archive, if there are several. */
public final class ArchiveOptions {
  /** See {@link #parseUrl}. */
  public static final class Url implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      try {
        return parseUrl(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Option(
      names = "--topic-id",
      paramLabel = "ID",
      description = "In an archive, selects one of several topics that have had the name.")
  @Nullable Long topicId;

  @Option(
      names = "--history",
      paramLabel = "ID",
      split = ",",
      description = "In an archive, selects among a log's conflicting histories.")
  Set<Long> historyIds = new HashSet<>();

  /** Accepts an archive's URL, or an absolute path. */
  public static String parseUrl(String text) {
    return ArchiveUrls.normalizeUrl(
        text.startsWith("/") ? Path.of(text).normalize().toUri().toString() : text);
  }

  public boolean hasSelection() {
    return topicId != null || !historyIds.isEmpty();
  }

  /** Returns the selected ids of the topic, and at least one. */
  public List<Long> listTopicIds(ObjectStore store, String name) {
    List<Long> topicIds = StoredTopic.listTopicIds(store, name);
    if (topicIds.isEmpty()) {
      throw new CommandException(
          "the archive at %s has no topic '%s'; its topics are %s"
              .formatted(store.getUrl(), name, StoredTopic.listNames(store)));
    } else if (topicId != null && !topicIds.contains(topicId)) {
      throw new CommandException(
          "topic '%s' has had the ids %s, and not %d".formatted(name, topicIds, topicId));
    }
    return topicId == null ? topicIds : List.of(topicId);
  }

  public StoredTopic readTopic(ObjectStore store, String name) {
    List<Long> topicIds = listTopicIds(store, name);
    if (topicIds.size() > 1) {
      throw new CommandException(
          "the archive has several topics named '%s', with the ids %s; select one with --topic-id"
              .formatted(name, topicIds));
    }
    return StoredTopic.readTopic(store, name, topicIds.getFirst());
  }

  public ArchivedLog openLog(ObjectStore store, LogLocation location) {
    return HistorySelector.selectHistory(store, location, historyIds);
  }
}
