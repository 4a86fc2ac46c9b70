package io.chainlog.cluster;

/** A process in a chain. */
public record ChainMember(NodeIdentity identity, State state) {
  /** {@code SYNCING} becomes {@code SERVING} without a new epoch. */
  public enum State {
    /** Holds the whole log. */
    SERVING,
    /**
     * Takes part in commits, and is still copying older entries. It answers clients only as head.
     */
    SYNCING
  }
}
