package io.chainlog.gateway;

import io.chainlog.protocol.Scheduler;
import java.util.random.RandomGenerator;

/**
 * What a driver supplies to a {@link GatewayCore}.
 *
 * @param maxHeldBytes the limit on the unanswered appends of all devices
 * @param coalescingRate the reads and writes a second above which the {@link WritePacer} delays
 *     appends
 */
public record GatewayEnvironment(
    String gatewayId,
    TableConfirmer tableConfirmer,
    Scheduler scheduler,
    RandomGenerator random,
    LinkConnector connector,
    long maxHeldBytes,
    int coalescingRate) {
  /**
   * About 16,000 packets a second each way, which is 60% of what a small virtual machine carries.
   */
  public static final int DEFAULT_COALESCING_RATE = 12_000;
}
