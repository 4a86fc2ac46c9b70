package io.chainlog.storage;

/** The result of an exact search of the committed entries for a client id and a request id. */
public sealed interface LookupResult {
  record Found(StoredEntry entry) implements LookupResult {}

  /** The request is at no offset below the commit offset at which the lookup started. */
  record Absent() implements LookupResult {}

  /** The request is not stored, and its id is at or below the client's highest trimmed id. */
  record Expired() implements LookupResult {}

  /** Damaged or missing data prevents an answer until it is repaired. */
  record Undetermined() implements LookupResult {}
}
