package io.chainlog.cluster;

import java.util.List;

/**
 * The answer to a {@link ClientPageRequest}.
 *
 * @param ranges the requested offsets that the source's index covers; empty if it cannot help
 * @param endPosition every id in {@code rows} belongs to a committed entry before this position
 * @param resumeKey the start of the next page, or empty in the last page
 */
@SuppressWarnings("ArrayRecordComponent")
public record ClientPage(
    List<OffsetRange> ranges, LogPosition endPosition, byte[] rows, byte[] resumeKey) {
  public static final ClientPage UNAVAILABLE =
      new ClientPage(List.of(), LogPosition.ZERO, new byte[0], new byte[0]);
}
