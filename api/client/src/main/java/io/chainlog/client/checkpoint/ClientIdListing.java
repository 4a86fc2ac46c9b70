package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.protocol.LogGap;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lists client ids from a log's client index, which outlasts the loss of their entries. */
final class ClientIdListing {
  /** In a row's key, the index id and the section precede the length of the client id. */
  private static final int CLIENT_ID_LENGTH_INDEX = Integer.BYTES + 1;

  private final ChainlogClient client;
  private final LogName log;
  private final Predicate<String> filter;
  private final Set<String> clientIds = new HashSet<>();

  ClientIdListing(ChainlogClient client, LogName log, Predicate<String> filter) {
    this.client = client;
    this.log = log;
    this.filter = filter;
  }

  /** Returns at least the selected ids with an entry in a lost range, and none if there is none. */
  CompletableFuture<Set<String>> listIdsOfLostRanges() {
    return client
        .getOffsetRange(log)
        .thenCompose(
            range -> {
              long endOffset =
                  Stream.concat(range.trimmedGaps().stream(), range.gaps().stream())
                      .filter(
                          gap ->
                              gap.kind() == LogGap.Kind.ENTRIES
                                  || gap.kind() == LogGap.Kind.ENTRIES_AND_IDS)
                      .mapToLong(LogGap::toOffset)
                      .reduce(0, Math::max);
              return endOffset == 0 ? CompletableFuture.allOf() : readPages(endOffset, new byte[0]);
            })
        .thenApply(unused -> clientIds);
  }

  private CompletableFuture<Void> readPages(long endOffset, byte[] resumeKey) {
    return client
        .listRequestIds(log, endOffset, /* exact= */ false, resumeKey)
        .thenCompose(
            page -> {
              addRows(ByteBuffer.wrap(page.rows()));
              return page.resumeKey().length == 0
                  ? CompletableFuture.allOf()
                  : readPages(endOffset, page.resumeKey());
            });
  }

  /** See "Earlier ids" in {@code docs/archive-format.md}. */
  private void addRows(ByteBuffer rows) {
    while (rows.hasRemaining()) {
      var key = new byte[rows.getChar()];
      rows.get(key);
      int valueLength = rows.getChar();
      rows.position(rows.position() + valueLength);
      String clientId =
          new String(key, CLIENT_ID_LENGTH_INDEX + 1, key[CLIENT_ID_LENGTH_INDEX] & 0xff, UTF_8);
      if (filter.test(clientId)) {
        clientIds.add(clientId);
      }
    }
  }
}
