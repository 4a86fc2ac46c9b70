package io.chainlog.kafka.group;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Issues the ids of a group's static members, each with a higher sequence than all stored ones. A
 * member learns its id before that is stored, so the next load may know only its predecessor's.
 */
final class StaticMemberIds {
  private static final Pattern SEQUENCE_SUFFIX = Pattern.compile("_(\\d{1,18})$");

  private long lastSequence;

  StaticMemberIds(GroupSnapshot snapshot) {
    lastSequence =
        snapshot.members().stream()
            .mapToLong(member -> parseSequence(member.memberId()))
            .reduce(0, Math::max);
  }

  String issueId(String instanceId) {
    // The clock orders the ids that the snapshot lacks: of removed members, and of pending writes.
    lastSequence =
        Math.max(lastSequence + 1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    return instanceId + "-" + UUID.randomUUID() + "_" + lastSequence;
  }

  static boolean isIssuedAfter(String memberId, String otherMemberId) {
    return parseSequence(memberId) > parseSequence(otherMemberId);
  }

  /** Returns 0 for the id of a dynamic member or an earlier release. */
  private static long parseSequence(String memberId) {
    Matcher suffix = SEQUENCE_SUFFIX.matcher(memberId);
    return suffix.find() ? Long.parseLong(suffix.group(1)) : 0;
  }
}
