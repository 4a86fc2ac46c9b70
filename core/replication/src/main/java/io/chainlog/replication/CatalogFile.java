package io.chainlog.replication;

/** The file of a data directory that holds its {@link io.chainlog.cluster.CatalogRecord}. */
public interface CatalogFile {
  /** Returns the content at the start of the process, which is empty if there was none. */
  byte[] getInitialContent();

  /** Replaces the content atomically, in the background and in the order of the calls. */
  void replaceContent(byte[] content);

  /** Returns whether the content of the last {@link #replaceContent}, if any, is durable. */
  boolean isSynced();
}
