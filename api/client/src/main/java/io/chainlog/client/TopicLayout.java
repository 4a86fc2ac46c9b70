package io.chainlog.client;

import io.chainlog.protocol.KeyHash;
import io.chainlog.protocol.KeyHashType;

/**
 * What determines the log of a destination. It is fixed when the topic is created.
 *
 * @param topicId distinguishes topics that have had the same name
 */
public record TopicLayout(long topicId, int logCount, KeyHashType keyHash) {
  /** Returns the log of {@code destination}, whose index may be out of range. */
  public LogName selectLog(Destination destination) {
    return new LogName(destination.topic(), selectLogIndex(destination));
  }

  /** Returns -1 for a key of which only a hash of another type than {@code keyHash} is known. */
  public int selectLogIndex(Destination destination) {
    if (!(destination instanceof Destination.Key key)) {
      return ((LogName) destination).index();
    }
    if (keyHash == KeyHashType.CRC32C) {
      return KeyHash.reduceHash(key.keyHash(), logCount);
    }
    return key.key() != null && KeyHash.computeHash(key.key()) == key.keyHash()
        ? keyHash.selectLogIndex(key.key(), logCount)
        : -1;
  }
}
