package io.chainlog.client.core;

import io.chainlog.protocol.Scheduler;
import java.util.random.RandomGenerator;

/** The time, the network and the randomness of one thread of clients. */
public record CoreEnvironment(Scheduler scheduler, Connector connector, RandomGenerator random) {}
