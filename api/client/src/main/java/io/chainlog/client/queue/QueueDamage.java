package io.chainlog.client.queue;

/**
 * Damage to a queue's files that may have destroyed confirmed events.
 *
 * @param id identifies the damage across restarts
 * @param message says what was damaged, and which file keeps the remaining bytes
 */
public record QueueDamage(String id, String message) {}
