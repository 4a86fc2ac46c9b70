package io.chainlog.replication.copy;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.LogArchive;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.replication.destruction.DataDestroyer;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.function.BooleanSupplier;

/** The collaborators of one replica's copy. */
public record CopyServices(
    LogStore log,
    LogBounds bounds,
    LogArchive archive,
    PeerMessenger messenger,
    Scheduler scheduler,
    NodeStore store,
    ChainTable table,
    ClusterClock clock,
    PeerHealthMonitor health,
    DataDestroyer destroyer,
    MemoryLimits memoryLimits,
    BulkPacer bulkPacer,
    ExtensionLimiter extensionLimiter,
    BooleanSupplier yieldsDisk,
    RequestIdExchange requestIds,
    long copyDeadlineNanos) {}
