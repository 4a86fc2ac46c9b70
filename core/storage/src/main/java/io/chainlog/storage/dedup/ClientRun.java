package io.chainlog.storage.dedup;

import io.chainlog.storage.format.StoreFile;
import java.util.List;

/**
 * An immutable, mirrored tree file of the {@link ClientIndex}.
 *
 * @param byteCount the size of one copy; an estimate for the run that a checkpoint writes
 */
public record ClientRun(StoreFile file, long byteCount) {
  public List<StoreFile> listCopies() {
    return List.of(file, file.getCompanion());
  }
}
