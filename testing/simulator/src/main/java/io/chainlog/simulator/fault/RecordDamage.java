package io.chainlog.simulator.fault;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.simulator.cluster.DataFileScanner;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Damages single records of a disk, and fails its reads. */
public final class RecordDamage {
  /** A batch record and its file. */
  public record StoredBatch(String fileName, ScannedRecord record) {}

  private RecordDamage() {}

  /** Returns the intact batches of all data files, in order of file name and position. */
  public static List<StoredBatch> listBatches(MemoryDirectory directory) {
    var batches = new ArrayList<StoredBatch>();
    for (String name : directory.listFiles()) {
      for (ScannedRecord record : DataFileScanner.listRecords(directory, name)) {
        if (record.batch() != null) {
          batches.add(new StoredBatch(name, record));
        }
      }
    }
    return batches;
  }

  /** Damages every copy of the batch with {@code offset}: a bit, its frame, or its end. */
  public static void damageEntry(
      MemoryDirectory directory, int logId, long offset, RandomGenerator random) {
    for (StoredBatch stored : listBatches(directory)) {
      ScannedRecord record = stored.record;
      RecordBatch batch = Objects.requireNonNull(record.batch());
      if (record.frame().logId() == logId
          && batch.getFirstOffset() <= offset
          && offset < batch.getEndOffset()) {
        byte[] flipped = batch.getBytes().clone();
        flipped[random.nextInt(flipped.length)] ^= 1;
        switch (random.nextInt(3)) {
          case 0 -> directory.overwriteBytes(stored.fileName, record.getPayloadPosition(), flipped);
          case 1 ->
              directory.overwriteBytes(stored.fileName, record.position(), new byte[Frame.BYTES]);
          default ->
              directory.overwriteBytes(
                  stored.fileName,
                  record.getEndPosition() - RecordBatch.HEADER_BYTES,
                  new byte[RecordBatch.HEADER_BYTES]);
        }
      }
    }
  }

  /** Writes one batch over another, if possible over one with the same offsets and size. */
  static void misdirectWrite(MemoryDirectory directory, EventLoop loop) {
    List<StoredBatch> batches = listBatches(directory);
    if (batches.isEmpty()) {
      return;
    }
    StoredBatch source = loop.drawElement(batches);
    StoredBatch target = loop.drawElement(batches);
    var batchesByShape = new HashMap<List<Long>, StoredBatch>();
    for (StoredBatch stored : batches) {
      RecordBatch batch = Objects.requireNonNull(stored.record.batch());
      StoredBatch similar =
          batchesByShape.put(
              List.of(batch.getFirstOffset(), batch.getEndOffset(), (long) batch.getByteCount()),
              stored);
      if (similar != null && !batch.equals(similar.record.batch())) {
        source = similar;
        target = stored;
      }
    }
    directory.overwriteBytes(
        target.fileName,
        target.record.getPayloadPosition(),
        Objects.requireNonNull(source.record.batch()).getBytes());
  }

  /** Fails the reads or the opening of all files, or of a random subset of them. */
  static void failReads(MemoryDirectory directory, RandomGenerator random) {
    int divisor = random.nextInt(1, 4);
    boolean failsOpen = random.nextBoolean();
    directory.setReadFault(
        (name, _, byteCount) -> {
          if (name.hashCode() % divisor != 0) {
            return;
          }
          if (failsOpen) {
            throw new FileSystemException(name, null, SimulatedNode.READ_ERROR_MESSAGE);
          } else if (byteCount > 0) {
            throw new IOException(SimulatedNode.READ_ERROR_MESSAGE);
          }
        });
  }
}
