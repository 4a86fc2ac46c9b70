package io.chainlog.storage.engine;

import io.chainlog.storage.index.DataFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Selects the data files whose dead bytes are worth a rewrite of their live batches. */
final class CompactionPolicy {
  /** While space is critical, a file is rewritten if one part in this many is dead. */
  private static final int CRITICAL_SPACE_DEAD_DIVISOR = 16;

  /** The live bytes of the mostly dead files at the previous selection. */
  private Map<DataFile, Integer> previousLiveBytes = new HashMap<>();

  /** Returns whether an almost full disk gains enough from a rewrite of the file. */
  static boolean isWorthReclaiming(DataFile file) {
    return file.batchBytes - file.liveBytes > file.batchBytes / CRITICAL_SPACE_DEAD_DIVISOR;
  }

  /**
   * Returns the files to rewrite, lowest live fraction first. With enough space these are the files
   * that are less than half live and no longer shrink: one that shrinks will probably die by
   * itself. With low space they may still shrink, which at most doubles the bytes written. Critical
   * space selects all that are worth reclaiming, which under retention writes each byte up to 16
   * times.
   */
  List<DataFile> selectFiles(Collection<DataFile> files, DiskSpace space) {
    var selected = new ArrayList<DataFile>();
    var liveBytes = new HashMap<DataFile, Integer>();
    for (DataFile file : files) {
      if (file.indexed && file.liveBytes > 0 && isWorthReclaiming(file)) {
        boolean isMostlyDead = file.liveBytes < file.batchBytes / 2;
        if (isMostlyDead) {
          liveBytes.put(file, file.liveBytes);
        }
        if (space.isSpaceCritical()
            || (isMostlyDead && space.isSpaceLow())
            || file.liveBytes == previousLiveBytes.getOrDefault(file, 0)) {
          selected.add(file);
        }
      }
    }
    previousLiveBytes = liveBytes;
    selected.sort(Comparator.comparingDouble(file -> (double) file.liveBytes / file.batchBytes));
    return selected;
  }
}
