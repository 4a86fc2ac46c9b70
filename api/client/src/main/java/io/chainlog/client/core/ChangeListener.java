package io.chainlog.client.core;

import io.chainlog.client.SubscriptionListener;

/**
 * A listener that only waits for the next entry, and then reads the log by other means. Its idle
 * subscription queries no fingerprint, for which a member would read the whole last batch.
 */
public interface ChangeListener extends SubscriptionListener {}
