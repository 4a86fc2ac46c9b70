package io.chainlog.storage.engine;

/** The parts of a store to which a {@link SharedFileLog} delegates. No other class receives it. */
record LogServices(
    StoreRuntime runtime,
    StoreState storeState,
    CheckpointRequests checkpoints,
    DiskSpace space,
    BatchCache cache,
    StreamWriter stream,
    CopyWriter copyWriter,
    Compactor compactor,
    RequestFinder requestFinder,
    ClientFinder clientFinder,
    ClientMerger clientMerger,
    ClientExporter clientExporter) {}
