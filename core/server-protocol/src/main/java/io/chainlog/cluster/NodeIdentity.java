package io.chainlog.cluster;

import java.util.regex.Pattern;

/**
 * One run of a node process.
 *
 * @param storageId random, made with the data directory
 * @param incarnation random at every start, never derived from the disk
 */
public record NodeIdentity(String nodeId, long storageId, long incarnation) {
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  /** Returns the id of a node or gateway, or throws {@link IllegalArgumentException}. */
  public static String checkId(String kind, String id) {
    if (!ID.matcher(id).matches()) {
      throw new IllegalArgumentException(kind + " id must match " + ID + ", got '" + id + "'");
    }
    return id;
  }

  /** The generated method is slow without the optimizing compiler, which controllers lack. */
  @Override
  public boolean equals(Object other) {
    return other instanceof NodeIdentity identity
        && incarnation == identity.incarnation
        && storageId == identity.storageId
        && nodeId.equals(identity.nodeId);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * nodeId.hashCode() + Long.hashCode(storageId)) + Long.hashCode(incarnation);
  }
}
