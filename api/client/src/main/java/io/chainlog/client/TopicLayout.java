package io.chainlog.client;

import io.chainlog.protocol.KeyHashType;

/** What determines the log of a destination. It is fixed when the topic is created. */
public record TopicLayout(int logCount, KeyHashType keyHash) {
  /** Returns the log of {@code destination}, whose index may be out of range. */
  public LogName selectLog(Destination destination) {
    return new LogName(destination.topic(), selectLogIndex(destination));
  }

  public int selectLogIndex(Destination destination) {
    return keyHash != KeyHashType.CRC32C
            && destination instanceof Destination.Key key
            && key.key() != null
        ? keyHash.selectLogIndex(key.key(), logCount)
        : destination.selectLogIndex(logCount);
  }
}
