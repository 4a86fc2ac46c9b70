package io.chainlog.replication.copy;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.NodeContext;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Imports the start offset and the trimmed request ids of a source. */
final class TrimStateCopier {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext node;
  private final LogStore log;
  private final List<byte[]> pages = new ArrayList<>();
  private @Nullable NodeIdentity source;
  private long startOffset;
  private long fetchId;
  private long fetchStartNanos;

  TrimStateCopier(NodeContext node, LogStore log) {
    this.node = node;
    this.log = log;
  }

  void startImport(NodeIdentity holder, long epoch, long holderStartOffset) {
    if (source == null || node.getNowNanos() - fetchStartNanos > TIMEOUT_NANOS) {
      source = holder;
      startOffset = holderStartOffset;
      pages.clear();
      fetchPage(holder, epoch);
    }
  }

  void handlePage(NodeIdentity sender, PeerMessage.TrimStatePage page) {
    if (!sender.equals(source) || page.fetchId() != fetchId || page.startOffset() != startOffset) {
      return;
    }
    pages.add(page.page());
    if (pages.size() < page.pageCount()) {
      fetchPage(sender, page.epoch());
    } else {
      node.getDestroyer().importSourceTrim(log, sender, startOffset, List.copyOf(pages));
      source = null;
    }
  }

  private void fetchPage(NodeIdentity holder, long epoch) {
    fetchStartNanos = node.getNowNanos();
    node.sendMessage(
        holder, new PeerMessage.FetchTrimState(log.getLogId(), epoch, ++fetchId, pages.size()));
  }
}
