package io.chainlog.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.checkpoint.CheckpointId;
import java.util.UUID;

/** Maps a group id to the name of its checkpoints. */
final class GroupNames {
  private static final int MAX_PREFIX_LENGTH = 27;

  private GroupNames() {}

  /** An id that is not a valid name becomes a readable prefix and a hash. */
  static String toCheckpointName(String groupId) {
    if (CheckpointId.isValidName(groupId)) {
      return groupId;
    }
    String prefix =
        groupId
            .substring(0, Math.min(groupId.length(), MAX_PREFIX_LENGTH))
            .replaceAll("[^A-Za-z0-9._-]", "_");
    return prefix + "-" + UUID.nameUUIDFromBytes(groupId.getBytes(UTF_8));
  }

  static String toRegister(String groupId) {
    return CheckpointId.formatGroupClientId(toCheckpointName(groupId));
  }
}
