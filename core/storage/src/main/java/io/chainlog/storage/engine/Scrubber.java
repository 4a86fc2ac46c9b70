package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.FileVerifier;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.BatchRun;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies every file at a steady rate, and starts the repair of each damaged or deleted one. */
final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final long MAX_PASS_SECONDS = TimeUnit.DAYS.toSeconds(7);
  private static final int STEP_BYTES = 256 << 10;

  /**
   * A file to verify.
   *
   * @param isInUse false once the store has replaced the file, which may then be deleted
   */
  private record Target(
      StoreFile file, BooleanSupplier isInUse, Supplier<FileVerifier> verifier, Runnable repair) {}

  private final SharedFileStore store;

  /** Rotates each pass, so that a node that often restarts still verifies all files. */
  private final int rotation;

  private List<Target> remainingTargets = new ArrayList<>();
  private long bytesPerSecond;
  private boolean running;

  Scrubber(SharedFileStore store, int rotation) {
    this.store = store;
    this.rotation = rotation;
  }

  /** Looks for deleted files, and starts a pass unless one is running. */
  void startChecks() {
    List<Target> targets = listTargets();
    store.tasks.runTask(
        Lane.BACKGROUND,
        () -> {
          var names = new HashSet<>(store.directory.listFiles());
          return targets.stream().filter(target -> !names.contains(target.file.name())).toList();
        },
        deleted -> deleted.forEach(Scrubber::repairTarget));
    if (!running) {
      running = true;
      remainingTargets = new ArrayList<>(targets);
      Collections.rotate(remainingTargets, rotation);
      long dataBytes = store.state.dataFiles.stream().mapToLong(file -> file.length).sum();
      bytesPerSecond = Math.max(store.options.scrubBytesPerSecond(), dataBytes / MAX_PASS_SECONDS);
      verifyNextTarget();
    }
  }

  private void verifyNextTarget() {
    while (!remainingTargets.isEmpty()) {
      Target target = remainingTargets.removeLast();
      if (target.isInUse.getAsBoolean()) {
        runStep(target, target.verifier.get());
        return;
      }
    }
    running = false;
  }

  private void runStep(Target target, FileVerifier verifier) {
    store.tasks.runRead(
        Lane.BACKGROUND,
        () -> verifier.verifyBytes(STEP_BYTES),
        byteCount ->
            store.scheduler.schedule(
                TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond,
                byteCount < STEP_BYTES ? this::verifyNextTarget : () -> runStep(target, verifier)),
        () -> {
          repairTarget(target);
          verifyNextTarget();
        });
  }

  private static void repairTarget(Target target) {
    if (target.isInUse.getAsBoolean()) {
      LOGGER.warn("the scrub found file={} damaged or deleted", target.file.name());
      target.repair.run();
    }
  }

  private List<Target> listTargets() {
    StoreState state = store.state;
    StorageDirectory directory = store.directory;
    var targets = new ArrayList<Target>();
    state.dataFiles.forEach(dataFile -> addDataTargets(dataFile, targets));
    for (HintRun run : state.hints.getRuns()) {
      targets.add(
          new Target(
              run.file(),
              () -> state.hints.getRuns().contains(run),
              () ->
                  FileVerifier.createRowVerifier(
                      directory, run.file(), HintRun.COLUMN_COUNT, run.rowCount()),
              () -> store.hintMerger.repairRun(run)));
    }
    for (ClientRun run : state.clients.getRuns()) {
      for (StoreFile copy : run.listCopies()) {
        targets.add(
            new Target(
                copy,
                () -> state.clients.getRuns().contains(run),
                () -> FileVerifier.createTreeVerifier(directory, copy),
                () -> store.clientMerger.repairRun(run)));
      }
    }
    for (StoreFile file : store.checkpointer.listMirroredFiles()) {
      targets.add(
          new Target(
              file,
              () -> store.checkpointer.listMirroredFiles().contains(file),
              () -> FileVerifier.createChunkVerifier(directory, file),
              () -> store.checkpointer.requestCheckpoint(Checkpointer.Priority.NOW)));
    }
    return targets;
  }

  private void addDataTargets(DataFile dataFile, List<Target> targets) {
    StorageDirectory directory = store.directory;
    BooleanSupplier isInUse = () -> !dataFile.damaged && store.state.dataFiles.contains(dataFile);
    Runnable repair = () -> store.compactor.repairFile(dataFile, () -> {});
    if (dataFile.length > 0) {
      Supplier<FileVerifier> verifier =
          () -> FileVerifier.createRecordVerifier(directory, dataFile.file, dataFile.length);
      targets.add(new Target(dataFile.file, isInUse, verifier, repair));
    }
    if (dataFile.indexed) {
      Supplier<FileVerifier> verifier =
          () ->
              FileVerifier.createRowVerifier(
                  directory, dataFile.indexFile, BatchRun.COLUMN_COUNT, dataFile.rowCount);
      targets.add(new Target(dataFile.indexFile, isInUse, verifier, repair));
    }
  }
}
