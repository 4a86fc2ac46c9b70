package io.chainlog.cli.data;

import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.StandardOutput;
import io.chainlog.storage.engine.DirectoryRebuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code chainlog node rebuild}. */
@Command(
    name = "rebuild",
    description = "Build a new data directory from data files whose checkpoint is lost, offline.")
public final class RebuildCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The node's data directory, which is only read.")
  Path sourceDirectory = Path.of("");

  @Option(
      names = "--log-id",
      required = true,
      split = ",",
      paramLabel = "ID",
      description = "The logs that have no other replica; see 'cluster status --json'.")
  Set<Integer> logIds = new TreeSet<>();

  @Option(
      names = "--storage-id",
      paramLabel = "HEX",
      description = "The first 16 digits of the data files' names, if DIR has several such ids.")
  @Nullable String storageId;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "NEW_DIR",
      description = "The directory to create. On the same file system, no data is copied.")
  Path outputDirectory = Path.of("");

  @Option(
      names = "--assume-complete",
      description =
          "Also keep batches without proof of their commit. Correct only if the replica was SERVING and no data file is lost or damaged.")
  boolean assumesComplete;

  @Mixin OutputOptions format = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    var output = new StandardOutput();
    for (var log :
        DirectoryRebuilder.rebuildDirectory(
            sourceDirectory, storageId, logIds, assumesComplete, outputDirectory)) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("log_id", log.logId());
      fields.put("end_offset", log.endOffset());
      fields.put(
          "missing_ranges",
          log.missingRanges().stream()
              .map(range -> List.of(range.fromOffset(), range.toOffset()))
              .toList());
      output.writeLine(
          format.isJson()
              ? JsonMapper.shared().writeValueAsString(fields)
              : fields.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
    }
    output.flushOutput();
    return 0;
  }
}
