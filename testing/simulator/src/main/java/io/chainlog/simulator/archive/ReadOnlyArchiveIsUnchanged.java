package io.chainlog.simulator.archive;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.simulator.invariant.PromiseViolationError;
import java.util.List;

/**
 * A restored cluster creates and deletes no object until an operator lets it resume the archive.
 */
final class ReadOnlyArchiveIsUnchanged {
  private final ObjectStore store;
  private final List<String> expectedKeys;

  ReadOnlyArchiveIsUnchanged(ObjectStore store) {
    this.store = store;
    expectedKeys = listKeys();
  }

  void checkStore() {
    if (!listKeys().equals(expectedKeys)) {
      throw new PromiseViolationError(
          "P1", "a restored cluster has changed the archive to " + listKeys());
    }
  }

  private List<String> listKeys() {
    return store.listKeys("", "", Integer.MAX_VALUE);
  }
}
