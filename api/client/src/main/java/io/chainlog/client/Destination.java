package io.chainlog.client;

import io.chainlog.protocol.KeyHash;
import java.nio.charset.StandardCharsets;

/** The log that receives an append: a {@link LogName}, or the log to which a key maps. */
public sealed interface Destination permits LogName, Destination.Key {
  String topic();

  /** Returns the index of the log in a topic of {@code logCount} logs; it may be out of range. */
  int selectLogIndex(int logCount);

  static Destination ofKey(String topic, String key) {
    return ofKey(topic, key.getBytes(StandardCharsets.UTF_8));
  }

  static Destination ofKey(String topic, byte[] key) {
    return new Key(topic, KeyHash.computeHash(key));
  }

  /** A key, represented by its {@link KeyHash}. */
  record Key(String topic, long keyHash) implements Destination {
    @Override
    public int selectLogIndex(int logCount) {
      return KeyHash.reduceHash(keyHash, logCount);
    }
  }
}
