package io.chainlog.bench.run;

import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.system.TargetSystem;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that defines one shard's run.
 *
 * @param startTimeMs the wall-clock time at which all shards start the first phase, or null for as
 *     soon as possible
 * @param parentDirectory where the run creates its temporary directory
 * @param logDirectory where the output of the run's processes is kept, or null
 * @param onUncheckedResult receives the measurements so far, before each long step of the check
 */
public record RunOptions(
    String workloadJson,
    Workload workload,
    TargetSystem system,
    Shard shard,
    @Nullable Long startTimeMs,
    Path parentDirectory,
    @Nullable Path logDirectory,
    List<String> generatorJvmOptions,
    Consumer<String> progress,
    Consumer<ShardResult> onUncheckedResult) {}
