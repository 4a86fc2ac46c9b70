package io.chainlog.gateway;

import io.chainlog.protocol.Scheduler;
import java.util.random.RandomGenerator;

/**
 * What a driver supplies to a {@link GatewayCore}.
 *
 * @param maxHeldBytes the limit on the unanswered appends of all devices
 */
public record GatewayEnvironment(
    String gatewayId,
    TableConfirmer tableConfirmer,
    Scheduler scheduler,
    RandomGenerator random,
    LinkConnector connector,
    long maxHeldBytes) {}
