package io.chainlog.client;

import java.util.List;

/**
 * Committed entries, which are consecutive unless their topic is compacted. There are fewer than
 * requested at the end of the log and when the response reaches its byte limit.
 *
 * @param latestOffset the end of the log if the node confirmed it for this read, otherwise -1
 */
public record ReadResult(List<LogEntry> entries, long latestOffset) {}
