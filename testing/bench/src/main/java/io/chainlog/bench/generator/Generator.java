package io.chainlog.bench.generator;

/** The work of a generator process. The main thread calls its methods in this order. */
interface Generator {
  /** Connects and preloads. */
  void prepareRun();

  /** Returns at once. */
  void startRun(RunClock clock);

  void dropConnections();

  /**
   * Waits for the outstanding work, for a bounded time.
   *
   * @param endOffsets by log, where tailing readers stop; empty for appenders
   */
  GeneratorResult finishRun(long[] endOffsets) throws InterruptedException;
}
