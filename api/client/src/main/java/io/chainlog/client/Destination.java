package io.chainlog.client;

import io.chainlog.protocol.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The log that receives an append: a {@link LogName}, or the log to which a key maps. */
public sealed interface Destination permits LogName, Destination.Key {
  String topic();

  static Destination ofKey(String topic, String key) {
    return ofKey(topic, key.getBytes(StandardCharsets.UTF_8));
  }

  static Destination ofKey(String topic, byte[] key) {
    return new Key(topic, KeyHash.computeHash(key), key.clone());
  }

  /**
   * A key and its {@link KeyHash}.
   *
   * @param key the bytes that are stored with the entry, or null if only the hash is known
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Key(String topic, long keyHash, byte @Nullable [] key) implements Destination {
    public Key(String topic, long keyHash) {
      this(topic, keyHash, null);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key destination
          && topic.equals(destination.topic)
          && keyHash == destination.keyHash
          && Arrays.equals(key, destination.key);
    }

    @Override
    public int hashCode() {
      return 31 * topic.hashCode() + Long.hashCode(keyHash);
    }
  }
}
