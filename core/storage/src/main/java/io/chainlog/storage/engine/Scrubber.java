package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.format.FileVerifier;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.BatchRun;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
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

  /** The data files that one check opens, in rotation. */
  private static final int PROBED_FILE_COUNT = 16;

  /**
   * A file to verify.
   *
   * @param isInUse false once the store has replaced the file, which may then be deleted
   */
  private record Target(
      StoreFile file, BooleanSupplier isInUse, Supplier<FileVerifier> verifier, Runnable repair) {}

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final Compactor compactor;
  private final HintMerger hintMerger;
  private final ClientMerger clientMerger;
  private final Supplier<List<StoreFile>> checkpointFiles;

  /** Rotates each pass, so that a node that often restarts still verifies all files. */
  private final int rotation;

  private List<Target> remainingTargets = new ArrayList<>();
  private List<DataFile> remainingDataFiles = new ArrayList<>();
  private int probeIndex;
  private boolean probing;
  private long bytesPerSecond;
  private boolean running;

  Scrubber(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      Compactor compactor,
      HintMerger hintMerger,
      ClientMerger clientMerger,
      Supplier<List<StoreFile>> checkpointFiles,
      int rotation) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.compactor = compactor;
    this.hintMerger = hintMerger;
    this.clientMerger = clientMerger;
    this.checkpointFiles = checkpointFiles;
    this.rotation = rotation;
  }

  /** Looks for files that are deleted or cannot be opened, and starts a pass unless one runs. */
  void startChecks() {
    List<Target> metadataTargets = listMetadataTargets();
    List<DataFile> dataFiles =
        storeState.dataFiles.stream().filter(file -> file.length > 0 && isInUse(file)).toList();
    if (!probing) {
      probeFiles(metadataTargets, dataFiles);
    }
    if (!running) {
      running = true;
      remainingTargets = new ArrayList<>(metadataTargets);
      remainingDataFiles = new ArrayList<>(dataFiles);
      Collections.rotate(remainingTargets, rotation);
      Collections.rotate(remainingDataFiles, rotation);
      long dataBytes = dataFiles.stream().mapToLong(file -> file.length).sum();
      bytesPerSecond =
          Math.max(runtime.options().scrubBytesPerSecond(), dataBytes / MAX_PASS_SECONDS);
      verifyNextTarget();
    }
  }

  private void probeFiles(List<Target> metadataTargets, List<DataFile> dataFiles) {
    probing = true;
    var openedTargets = new ArrayList<Target>();
    for (int count = Math.min(dataFiles.size(), PROBED_FILE_COUNT); count > 0; count--) {
      addDataTargets(dataFiles.get(Math.floorMod(probeIndex++, dataFiles.size())), openedTargets);
    }
    runtime
        .tasks()
        .runTask(
            TaskQueue.BACKGROUND,
            () -> {
              var names = new HashSet<String>();
              var failed = new ArrayList<Target>();
              try {
                names.addAll(runtime.directory().listFiles());
              } catch (IOException e) {
                LOGGER.warn("cannot list the data directory: {}", e.toString());
                return failed;
              }
              metadataTargets.stream()
                  .filter(target -> !names.contains(target.file.name()))
                  .forEach(failed::add);
              dataFiles.stream()
                  .filter(dataFile -> !names.contains(dataFile.file.name()))
                  .map(this::createDataTarget)
                  .forEach(failed::add);
              for (Target target : openedTargets) {
                if (target.file.readSize(runtime.directory()) == 0) {
                  failed.add(target);
                }
              }
              return failed;
            },
            failed -> {
              probing = false;
              failed.forEach(Scrubber::repairTarget);
            });
  }

  private void verifyNextTarget() {
    while (!remainingTargets.isEmpty() || !remainingDataFiles.isEmpty()) {
      if (remainingTargets.isEmpty()) {
        addDataTargets(remainingDataFiles.removeLast(), remainingTargets);
      }
      Target target = remainingTargets.removeLast();
      if (target.isInUse.getAsBoolean()) {
        runStep(target, target.verifier.get());
        return;
      }
    }
    running = false;
  }

  private void runStep(Target target, FileVerifier verifier) {
    runtime
        .tasks()
        .runRead(
            TaskQueue.BACKGROUND,
            () -> verifier.verifyBytes(STEP_BYTES),
            byteCount ->
                runtime
                    .scheduler()
                    .schedule(
                        TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond,
                        byteCount < STEP_BYTES
                            ? this::verifyNextTarget
                            : () -> runStep(target, verifier)),
            () -> {
              repairTarget(target);
              verifyNextTarget();
            });
  }

  private static void repairTarget(Target target) {
    if (target.isInUse.getAsBoolean()) {
      LOGGER.warn("the scrub found file={} damaged, unreadable or deleted", target.file.name());
      target.repair.run();
    }
  }

  private List<Target> listMetadataTargets() {
    StorageDirectory directory = runtime.directory();
    var targets = new ArrayList<Target>();
    for (HintRun run : storeState.hints.getRuns()) {
      targets.add(
          new Target(
              run.file(),
              () -> storeState.hints.getRuns().contains(run),
              () ->
                  FileVerifier.createRowVerifier(
                      directory, run.file(), HintRun.COLUMN_COUNT, run.rowCount()),
              () -> hintMerger.repairRun(run)));
    }
    for (ClientRun run : storeState.clients.getRuns()) {
      for (StoreFile copy : run.listCopies()) {
        targets.add(
            new Target(
                copy,
                () -> storeState.clients.getRuns().contains(run),
                () -> FileVerifier.createTreeVerifier(directory, copy),
                () -> clientMerger.repairRun(run)));
      }
    }
    for (StoreFile file : checkpointFiles.get()) {
      targets.add(
          new Target(
              file,
              () -> checkpointFiles.get().contains(file),
              () -> FileVerifier.createChunkVerifier(directory, file),
              () -> checkpoints.requestCheckpoint(Priority.NOW)));
    }
    return targets;
  }

  private static boolean isInUse(DataFile dataFile) {
    return !dataFile.damaged && dataFile.liveBytes > 0;
  }

  private Target createDataTarget(DataFile dataFile) {
    return new Target(
        dataFile.file,
        () -> isInUse(dataFile),
        () ->
            FileVerifier.createRecordVerifier(runtime.directory(), dataFile.file, dataFile.length),
        () -> compactor.repairFile(dataFile, () -> {}));
  }

  private void addDataTargets(DataFile dataFile, List<Target> targets) {
    Target data = createDataTarget(dataFile);
    targets.add(data);
    if (dataFile.indexed) {
      Supplier<FileVerifier> verifier =
          () ->
              FileVerifier.createRowVerifier(
                  runtime.directory(),
                  dataFile.indexFile,
                  BatchRun.COLUMN_COUNT,
                  dataFile.rowCount);
      targets.add(new Target(dataFile.indexFile, data.isInUse, verifier, data.repair));
    }
  }
}
