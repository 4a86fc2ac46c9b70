package io.chainlog.cluster;

import java.util.List;

/**
 * Names one page of a replica's client index.
 *
 * @param exact whether the page is of all committed request ids, or of each client's highest
 * @param ranges the committed offsets whose ids the requester lacks
 * @param resumeKey from the previous page, or empty for the first
 */
@SuppressWarnings("ArrayRecordComponent")
public record ClientPageRequest(boolean exact, List<OffsetRange> ranges, byte[] resumeKey) {}
