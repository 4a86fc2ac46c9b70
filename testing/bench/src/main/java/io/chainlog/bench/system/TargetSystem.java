package io.chainlog.bench.system;

import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;

/** A log system under test. */
public interface TargetSystem {
  /**
   * Starts local processes in {@code directory}, or attaches to a running cluster. Returns when
   * every log is empty and accepts appends. Refuses a workload with a fault that it cannot inject.
   */
  TargetCluster startCluster(Workload workload, Shard shard, Path directory)
      throws IOException, InterruptedException;

  /** The class has a public constructor with the parameters of {@link Driver#openDriver}. */
  Class<? extends Driver> getDriverClass();
}
