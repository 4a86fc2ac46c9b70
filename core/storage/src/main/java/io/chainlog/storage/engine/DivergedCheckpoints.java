package io.chainlog.storage.engine;

import io.chainlog.storage.format.FileNumbers;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.ReadRetryDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Compares the checkpoints of one storage id that do not descend from each other. A rollback lowers
 * the checkpoint number, so a backup from before it can have a higher one than the current state.
 */
final class DivergedCheckpoints {
  interface StreamReplayer {
    void replayStream(StoreState state) throws IOException;
  }

  private record Candidate(StoreFile checkpoint, StoreState state) {}

  private final ReadRetryDirectory directory;
  private final List<StoreFile> files;

  /** {@code files} are those of one storage id. */
  DivergedCheckpoints(ReadRetryDirectory directory, List<StoreFile> files) {
    this.directory = directory;
    this.files = files;
  }

  /**
   * Returns the checkpoints with a higher number than the current one, and the data files of the
   * highest. It is empty if the highest is current.
   *
   * @throws IOException if the epochs do not show which checkpoint is current
   */
  Set<StoreFile> findSupersededFiles(StreamReplayer replayer) throws IOException {
    List<Candidate> candidates = readCandidates();
    if (candidates.size() < 2) {
      return Set.of();
    }
    for (Candidate candidate : candidates) {
      replayer.replayStream(candidate.state);
    }
    StoreState highest = candidates.getFirst().state;
    candidates
        .subList(1, candidates.size())
        .removeIf(candidate -> !StoreOrder.hasLaterLog(candidate.state, highest));
    if (candidates.size() < 2) {
      return Set.of();
    }
    long currentNumber = selectLatest(candidates).checkpoint.number();
    var supersededFiles = new HashSet<StoreFile>();
    highest.dataFiles.forEach(dataFile -> supersededFiles.add(dataFile.file));
    for (StoreFile checkpoint : CheckpointSelector.listCheckpoints(files)) {
      if (checkpoint.number() > currentNumber) {
        supersededFiles.addAll(List.of(checkpoint, checkpoint.getCompanion()));
      }
    }
    return supersededFiles;
  }

  /**
   * Returns the highest intact checkpoint, and then each other process's last one if it has
   * diverged.
   */
  private List<Candidate> readCandidates() throws IOException {
    var candidates = new ArrayList<Candidate>();
    List<StoreFile> checkpoints = CheckpointSelector.listCheckpoints(files);
    if (checkpoints.size() < 2) {
      return candidates;
    }
    var generations = new HashSet<Long>();
    for (StoreFile checkpoint : checkpoints) {
      StoreState state = new CheckpointSelector(directory).tryReadState(checkpoint);
      if (state != null
          && generations.add(FileNumbers.getGeneration(state.streamNumber))
          && (candidates.isEmpty() || hasUnknownData(state, candidates.getFirst().state))) {
        candidates.add(new Candidate(checkpoint, state));
      }
    }
    return candidates;
  }

  /** A checkpoint lists every remaining data file of a predecessor that a crash left behind. */
  private boolean hasUnknownData(StoreState state, StoreState highest) throws IOException {
    var knownFiles = new HashSet<>(highest.obsoleteDataFiles);
    highest.dataFiles.forEach(dataFile -> knownFiles.add(dataFile.file));
    var ownFiles = new HashSet<StoreFile>();
    state.dataFiles.forEach(dataFile -> ownFiles.add(dataFile.file));
    long generation = FileNumbers.getGeneration(state.streamNumber);
    for (StoreFile file : files) {
      if (file.isDataFile()
          && (ownFiles.contains(file) || FileNumbers.getGeneration(file.number()) == generation)
          && !knownFiles.contains(file)
          && file.readSize(directory) > 0) {
        return true;
      }
    }
    return false;
  }

  private static Candidate selectLatest(List<Candidate> candidates) throws IOException {
    for (Candidate candidate : candidates) {
      if (candidates.stream()
          .allMatch(
              other ->
                  other.equals(candidate) || StoreOrder.isLater(candidate.state, other.state))) {
        return candidate;
      }
    }
    throw new IOException(
        ("the data directory has diverged checkpoints=%s, and their epochs do not show which is"
                + " current; move away the checkpoint and the mirror that came from a backup")
            .formatted(candidates.stream().map(candidate -> candidate.checkpoint.name()).toList()));
  }
}
