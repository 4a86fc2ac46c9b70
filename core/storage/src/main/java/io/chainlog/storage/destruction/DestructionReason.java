package io.chainlog.storage.destruction;

import java.util.Locale;

/** The justifications for which a node removes stored data. */
public enum DestructionReason {
  /** Uncommitted entries differ from the history of the current head or reference. */
  CONFLICTING_HISTORY,
  /** The trim offset of the current configuration covers the entries. */
  TRIM,
  /** The source of a copy has trimmed the entries in the current history. */
  SOURCE_TRIM,
  /** An operator has deleted the log's topic. */
  TOPIC_DELETION,
  /** The current configuration orders this directory to delete its replica. */
  DELETION_ORDER;

  /** Returns the name in log lines and metric labels. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
