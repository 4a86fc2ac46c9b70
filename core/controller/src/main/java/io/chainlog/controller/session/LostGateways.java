package io.chainlog.controller.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The gateways that have stopped polling this leader without announcing their stop. No command
 * removes a gateway, so one counts as lost until it or another one starts, or for a day.
 */
final class LostGateways {
  private static final long RETENTION_MS = TimeUnit.DAYS.toMillis(1);

  /** By gateway id, oldest first. */
  private final SequencedMap<String, Long> lossTimesMs = new LinkedHashMap<>();

  void recordLoss(String gatewayId, long nowMs) {
    lossTimesMs.putLast(gatewayId, nowMs);
  }

  /** A gateway with another id replaces the oldest one. */
  void recordStart(String gatewayId) {
    if (lossTimesMs.remove(gatewayId) == null) {
      lossTimesMs.pollFirstEntry();
    }
  }

  List<String> listWarnings(long nowMs) {
    lossTimesMs.values().removeIf(lossMs -> nowMs - lossMs > RETENTION_MS);
    return lossTimesMs.isEmpty()
        ? List.of()
        : List.of(
            "gateways that are down or do not reach the controllers: %s; start or replace them"
                .formatted(String.join(", ", lossTimesMs.keySet())));
  }
}
