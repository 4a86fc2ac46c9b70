package io.chainlog.bench.agent;

import io.chainlog.bench.workload.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One direction of a process's network link. The connections under one limit share its rate. */
final class SlowLink {
  private final Map<FaultSwitches.LinkLimit, Long> busyUntilNanos = new HashMap<>();

  /** Queues {@code byteCount} bytes behind earlier ones, and returns when they arrive. */
  synchronized long reserveTransfer(
      List<FaultSwitches.LinkLimit> limits, Fault.Traffic traffic, int byteCount, long nowNanos) {
    long arrivalNanos = nowNanos;
    for (FaultSwitches.LinkLimit limit : limits) {
      if (!limit.appliesTo(traffic)) {
        continue;
      }
      if (limit.mbitPerS() > 0) {
        arrivalNanos = Math.max(arrivalNanos, busyUntilNanos.getOrDefault(limit, arrivalNanos));
        arrivalNanos += Math.round(byteCount * 8e3 / limit.mbitPerS());
        busyUntilNanos.put(limit, arrivalNanos);
      }
      arrivalNanos += limit.delayMs() * 1_000_000L;
    }
    return arrivalNanos;
  }
}
