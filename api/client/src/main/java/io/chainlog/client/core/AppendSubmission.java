package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.Destination;
import io.chainlog.client.RelayedSender;
import io.chainlog.client.TopicLayout;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code append}.
 *
 * @param entry an {@link io.chainlog.protocol.EntryFormat} entry of {@code clientId}; the core
 *     takes ownership
 * @param future the future that {@code callback} completes, if the application uses that form
 * @param lastSeenFailure the value of {@link ClientCore#getLastSeenFailure} when the call began
 * @param expectedLayout if not null, a topic with another layout refuses the append
 * @param requestIdPublisher receives each change of an automatic request id, and returns false if
 *     the application already has a result, in which case the id must not be sent
 */
@SuppressWarnings("ArrayRecordComponent")
public record AppendSubmission(
    String clientId,
    Destination destination,
    byte[] entry,
    Consumer<AppendResult> callback,
    @Nullable Future<?> future,
    StreamFailure lastSeenFailure,
    @Nullable TopicLayout expectedLayout,
    LongPredicate requestIdPublisher,
    @Nullable RelayedSender sender) {}
