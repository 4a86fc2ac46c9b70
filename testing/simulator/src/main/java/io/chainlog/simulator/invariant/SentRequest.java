package io.chainlog.simulator.invariant;

import io.chainlog.protocol.Request;

/**
 * A request on the wire.
 *
 * @param committedAtSend the number of entries that {@code log} held when the client sent it
 */
public record SentRequest(Request.LogRequest request, ReferenceLog log, long committedAtSend) {}
