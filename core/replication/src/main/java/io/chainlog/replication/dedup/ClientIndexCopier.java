package io.chainlog.replication.dedup;

import io.chainlog.cluster.ClientPageRequest;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.RequestIndex.ClientImport;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the highest or the exact request ids of the entries that a replica has skipped. The store
 * checks each page against its own history, so any holder can serve one, in any epoch. If a holder
 * is late, the next one is asked as well, and the first useful answer counts.
 */
final class ClientIndexCopier {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RESTART_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Together these rounds give each holder one second. */
  private static final int SEARCH_ROUND_COUNT = 4;

  private final LogStore log;
  private final HolderDirectory holders;
  private final Scheduler scheduler;
  private final boolean exact;
  private final Runnable completionListener;
  private @Nullable ClientImport clientImport;

  /** Identifies the page that is being fetched, from whichever holder. */
  private long fetchId;

  /** The holders that had nothing for the present page. */
  private final Set<NodeIdentity> exhaustedHolders = new HashSet<>();

  private boolean storingPage;
  private int holderIndex;
  private int unansweredCount;
  private long nextFetchNanos;

  /** Each import transfers all clients, so a source whose coverage grows slowly is asked rarely. */
  private long restartDelayNanos;

  ClientIndexCopier(
      LogStore log,
      HolderDirectory holders,
      Scheduler scheduler,
      boolean exact,
      Runnable completionListener) {
    this.log = log;
    this.holders = holders;
    this.scheduler = scheduler;
    this.exact = exact;
    this.completionListener = completionListener;
    this.nextFetchNanos = scheduler.getMonotonicNanos();
    // A replica that was deleted and created again must not accept its predecessor's pages.
    this.fetchId = scheduler.getMonotonicNanos();
  }

  boolean isCopying() {
    return clientImport != null;
  }

  /** Asks every holder again, at the highest rate. */
  void restartSearch() {
    exhaustedHolders.clear();
    unansweredCount = 0;
    nextFetchNanos = scheduler.getMonotonicNanos();
  }

  /**
   * Returns whether a holder may still supply a page, judging by the requests since the last one.
   */
  boolean isSearching() {
    if (clientImport == null) {
      return false;
    }
    List<NodeIdentity> sources = holders.listHolders();
    return storingPage
        || unansweredCount < SEARCH_ROUND_COUNT * sources.size()
        || sources.stream()
            .anyMatch(source -> holders.isAwaited(source) && !exhaustedHolders.contains(source));
  }

  void handleTick() {
    if (clientImport == null) {
      clientImport = log.startClientImport(exact);
    } else if (!storingPage && !clientImport.isUseful()) {
      clientImport = log.startClientImport(exact);
      fetchId++;
    }
    if (clientImport == null) {
      restartDelayNanos = 0;
      restartSearch();
    } else if (!storingPage && scheduler.getMonotonicNanos() - nextFetchNanos >= 0) {
      holderIndex++;
      sendFetch(clientImport);
    }
  }

  void handleReply(NodeIdentity sender, PeerMessage.ClientPageReply reply) {
    ClientImport current = clientImport;
    if (current == null || storingPage || reply.fetchId() != fetchId) {
      return;
    }
    storingPage = true;
    current.importPage(
        reply.page(),
        imported -> {
          storingPage = false;
          if (imported) {
            continueImport(current, sender);
            return;
          }
          exhaustedHolders.add(sender);
          if (unansweredCount < holders.listHolders().size()) {
            holderIndex++;
            sendFetch(current);
          }
        });
  }

  private void continueImport(ClientImport current, NodeIdentity source) {
    fetchId++;
    exhaustedHolders.clear();
    unansweredCount = 0;
    holderIndex = holders.listHolders().indexOf(source);
    if (current.getNextRequest() != null) {
      sendFetch(current);
      return;
    }
    clientImport = null;
    nextFetchNanos = scheduler.getMonotonicNanos() + restartDelayNanos;
    restartDelayNanos = Math.clamp(2 * restartDelayNanos, MIN_RETRY_NANOS / 4, MAX_RESTART_NANOS);
    completionListener.run();
  }

  private void sendFetch(ClientImport current) {
    List<NodeIdentity> sources = holders.listHolders();
    if (sources.isEmpty()) {
      return;
    }
    long roundCount = 1L + unansweredCount++ / sources.size();
    nextFetchNanos =
        scheduler.getMonotonicNanos() + Math.min(roundCount * MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    ClientPageRequest request = Objects.requireNonNull(current.getNextRequest());
    holders.sendMessage(
        sources.get(Math.floorMod(holderIndex, sources.size())),
        new PeerMessage.FetchClientPage(log.getLogId(), holders.getEpoch(), fetchId, request));
  }
}
