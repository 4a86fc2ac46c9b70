package io.chainlog.cluster;

/** A member's present evidence against another member. It is withdrawn by omission. */
public record Suspicion(String nodeId, Reason reason) {
  /** The kind of evidence. */
  public enum Reason {
    /** The connection was closed or refused, and nothing has arrived since. */
    DISCONNECTED,
    /** Nothing arrived, or no heartbeat was answered, within the timeout while the reporter ran. */
    SILENT,
    /** Its sync has taken longer than the timeout, while the reporter's syncs complete. */
    DISK_STALLED
  }
}
