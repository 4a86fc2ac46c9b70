package io.chainlog.bench.generator;

import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.traffic.Shard;

/**
 * What a generator process needs to start.
 *
 * @param driverClass the name of a {@code Driver}
 * @param processIndex among the {@code processCount} processes with this role
 */
record GeneratorSettings(
    String workloadJson,
    String driverClass,
    Endpoint endpoint,
    Shard shard,
    Role role,
    int processIndex,
    int processCount,
    int threadCount) {

  /** Readers have their own process, so that they never delay an appender. */
  enum Role {
    APPEND,
    READ
  }
}
