package io.chainlog.cli.data;

import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.StandardOutput;
import io.chainlog.client.LogEntry;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.DataFileDump;
import io.chainlog.storage.format.ScannedRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code chainlog node dump}. */
@Command(
    name = "dump",
    description = "Print the records of data files, offline. Exits 1 if any is damaged.")
public final class DumpCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PATH", description = "A node's data directory, or one data file.")
  Path path = Path.of("");

  @Option(
      names = "--log-id",
      paramLabel = "ID",
      description = "Only this log; see 'cluster status --json'.")
  @Nullable Integer logId;

  @Option(
      names = "--entries",
      description = "Print each entry as JSON instead of the records, uncommitted ones included.")
  boolean printsEntries;

  @Mixin OutputOptions format = new OutputOptions();

  private final StandardOutput output = new StandardOutput();
  private final EntryPrinter entryPrinter = new EntryPrinter(output);
  private long damageCount;

  @Override
  public Integer call() throws IOException {
    List<String> incompleteFiles = DataFileDump.dumpRecords(path, this::handleRecord);
    damageCount += incompleteFiles.size();
    output.flushOutput();
    if (damageCount > 0) {
      throw new CommandException(
          "%s has damage at %d positions".formatted(path, damageCount)
              + (incompleteFiles.isEmpty()
                  ? ""
                  : ", including the ends of files=" + incompleteFiles));
    }
    return 0;
  }

  private void handleRecord(String fileName, ScannedRecord record) {
    if (record.hasDamagedBatch() || record.skippedBytes() > 0) {
      damageCount++;
    }
    if (logId != null && logId != record.frame().logId()) {
      return;
    }
    RecordBatch batch = record.batch();
    if (!printsEntries) {
      printRecord(fileName, record);
    } else if (batch != null && !batch.isGap()) {
      printEntries(record.frame().logId(), batch);
    }
  }

  private void printRecord(String fileName, ScannedRecord record) {
    RecordBatch batch = record.batch();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("file", fileName);
    fields.put("position", record.position());
    fields.put("type", record.frame().type());
    fields.put("log_id", record.frame().logId());
    fields.put("offset", record.frame().offset());
    if (batch != null) {
      fields.put("epoch", batch.getEpoch());
      fields.put("entries", batch.getEndOffset() - batch.getFirstOffset());
      fields.put("timestamp", batch.getTimestampMs());
    } else if (record.hasDamagedBatch()) {
      fields.put("damaged", true);
    } else {
      fields.put("argument", record.frame().argument());
    }
    if (record.skippedBytes() > 0) {
      fields.put("unreadable_bytes_before", record.skippedBytes());
    }
    output.writeLine(
        format.isJson()
            ? JsonMapper.shared().writeValueAsString(fields)
            : fields.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
  }

  private void printEntries(int batchLogId, RecordBatch batch) {
    byte[] bytes = batch.getBytes();
    int index = RecordBatch.HEADER_BYTES;
    for (long offset = batch.getFirstOffset(); offset < batch.getEndOffset(); offset++) {
      int endIndex = index + EntryFormat.getEntryLength(bytes, index);
      var entry = new LogEntry(batch, index, offset);
      entryPrinter.printEntry(
          entry,
          json ->
              json.writeNumberProperty("log_id", batchLogId)
                  .writeNumberProperty("epoch", batch.getEpoch()));
      index = endIndex;
    }
  }
}
