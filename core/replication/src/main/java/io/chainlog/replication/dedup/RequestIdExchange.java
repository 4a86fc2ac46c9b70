package io.chainlog.replication.dedup;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.LogArchive;
import io.chainlog.storage.LogStore;

/** Shares one replica's deduplication state with the other holders, in both directions. */
public final class RequestIdExchange {
  private final ClientIndexCopier highestIdCopier;
  private final ClientIndexCopier exactIdCopier;
  private final RequestLocator locator;
  private final RequestIdSource source;

  /** Creates the exchange. {@code importListener} runs when an import has completed. */
  public RequestIdExchange(
      LogStore log,
      HolderDirectory holders,
      LogArchive archive,
      Scheduler scheduler,
      Runnable importListener) {
    highestIdCopier =
        new ClientIndexCopier(log, holders, scheduler, /* exact= */ false, importListener);
    exactIdCopier =
        new ClientIndexCopier(log, holders, scheduler, /* exact= */ true, importListener);
    locator = new RequestLocator(log, holders, archive, scheduler);
    source = new RequestIdSource(log, holders);
  }

  public RequestLocator getLocator() {
    return locator;
  }

  public boolean isCopying() {
    return highestIdCopier.isCopying() || exactIdCopier.isCopying();
  }

  /** Asks every holder again for the ids that the replica lacks. */
  public void restartSearch() {
    highestIdCopier.restartSearch();
    exactIdCopier.restartSearch();
  }

  /** Returns whether a holder may still supply such ids. It is exact after {@link #handleTick}. */
  public boolean isSearching() {
    return highestIdCopier.isSearching() || exactIdCopier.isSearching();
  }

  /** Starts and continues the imports that the replica needs. */
  public void handleTick() {
    highestIdCopier.handleTick();
    exactIdCopier.handleTick();
  }

  public void handleMessage(NodeIdentity sender, PeerMessage.RequestIdMessage message) {
    switch (message) {
      case PeerMessage.FetchClientPage fetch -> source.handleFetch(sender, fetch);
      case PeerMessage.ClientPageReply reply ->
          (reply.exact() ? exactIdCopier : highestIdCopier).handleReply(sender, reply);
      case PeerMessage.Lookup lookup -> source.handleLookup(sender, lookup);
      case PeerMessage.LookupReply reply -> locator.handleReply(reply);
    }
  }
}
