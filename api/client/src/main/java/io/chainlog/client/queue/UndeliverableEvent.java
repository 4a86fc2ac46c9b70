package io.chainlog.client.queue;

import io.chainlog.client.NewEntry;
import io.chainlog.protocol.ErrorCode;

/** An event that the queue has given up, with the refusal that made it do so. */
public record UndeliverableEvent(NewEntry entry, ErrorCode errorCode, String message) {}
