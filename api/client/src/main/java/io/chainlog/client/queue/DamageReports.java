package io.chainlog.client.queue;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damage that the application has not dismissed. Each report is an empty file {@code
 * KIND-SUBJECT.damage}, which needs no data block on a full disk. Thread-safe.
 */
final class DamageReports {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageReports.class);
  private static final String SUFFIX = ".damage";

  /** Each template takes the subject of a report. */
  enum Kind {
    RECORDS(
        "confirmed events are corrupt or missing in a segment; its remaining bytes are kept in"
            + " undeliverable/%s.damaged"),
    UNDELIVERABLE(
        "the undeliverable event of requestId=%1$s cannot be resent; its remaining files are"
            + " undeliverable/%1$s.*.damaged"),
    MANIFEST("the file %s is missing or corrupt, so a lost segment cannot be ruled out");

    private final String template;

    Kind(String template) {
      this.template = template;
    }
  }

  private final QueueDirectory directory;
  private final Set<String> activeIds = new TreeSet<>();
  private final Set<String> dismissedIds = new HashSet<>();
  private final ArrayDeque<String> unannouncedIds = new ArrayDeque<>();

  DamageReports(QueueDirectory directory) throws IOException {
    this.directory = directory;
    for (String name : directory.listFileNames()) {
      if (name.endsWith(SUFFIX)) {
        activeIds.add(name.substring(0, name.length() - SUFFIX.length()));
      }
    }
    unannouncedIds.addAll(activeIds);
  }

  /**
   * Returns once the report is durable, so the caller may then remove the damaged data. After a
   * failure this process still reports it.
   */
  synchronized void addReport(Kind kind, String subject) throws IOException {
    String id = kind + "-" + subject;
    if (dismissedIds.contains(id)) {
      return;
    }
    if (activeIds.add(id)) {
      unannouncedIds.add(id);
      LOGGER.error("{}", describeDamage(id).message());
    }
    directory.createFile(id + SUFFIX);
  }

  synchronized List<QueueDamage> listReports() {
    return activeIds.stream().map(this::describeDamage).toList();
  }

  /** Returns each report once in each process, or null if there is no further one. */
  synchronized @Nullable QueueDamage pollUnannouncedReport() {
    String id = unannouncedIds.poll();
    return id == null ? null : describeDamage(id);
  }

  synchronized void dismissReport(String id) throws IOException {
    if (activeIds.contains(id)) {
      directory.deleteFile(id + SUFFIX);
      activeIds.remove(id);
      unannouncedIds.remove(id);
      dismissedIds.add(id);
    }
  }

  private QueueDamage describeDamage(String id) {
    String description = "damage id=" + id;
    for (Kind kind : Kind.values()) {
      if (id.startsWith(kind + "-")) {
        description = kind.template.formatted(id.substring(kind.name().length() + 1));
      }
    }
    return new QueueDamage(id, "queue directory=%s: %s".formatted(directory, description));
  }
}
