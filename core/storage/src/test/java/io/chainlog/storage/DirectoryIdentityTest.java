package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A directory belongs to one node, and takes no file from another history for its own. */
final class DirectoryIdentityTest {
  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(1 << 20, 2000, 1));

  @Test
  void refusesDirectoryOfAnotherNodeWithoutChange() {
    List<String> names = fixture.disk.listFiles();
    fixture.nodeId = "other-node";

    assertThatThrownBy(fixture::restartProcess)
        .hasMessageContainingAll("nodeId=test-node", "nodeId=other-node");
    assertThat(fixture.disk.listFiles()).isEqualTo(names);
  }

  @Test
  void neverReopensAbandonedStore() throws IOException {
    for (int count = 1; count <= 9; count++) {
      appendAndRestart(count, "first");
    }
    MemoryDirectory backup = fixture.disk.copySyncedState();
    List<String> checkpoints =
        fixture.disk.listFiles().stream().filter(name -> name.contains(".checkpoint")).toList();
    checkpoints.forEach(fixture.disk::deleteFile);
    fixture.restartProcess();
    long storageId = fixture.store.getStorageId();
    for (String name : checkpoints) {
      fixture.copyFile(backup, name);
    }
    appendAndRestart(20, "second");

    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(getLog().getEndOffset()).isEqualTo(20);
    assertThat(getLog().hasDamagedSuffix()).isFalse();
  }

  @Test
  void ignoresAndKeepsFilesFromBeforeRollback() throws IOException {
    appendAndRestart(1, "initial");
    MemoryDirectory olderBackup = fixture.disk.copySyncedState();
    fixture.restartProcess();
    appendAndRestart(10, "first");
    MemoryDirectory newerBackup = fixture.disk.copySyncedState();
    String foreignFile = new StoredRecords(newerBackup).findBatch(1, 5).name();
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    extractBackup(olderBackup);
    appendAndRestart(10, "other");
    appendAndRestart(10, "other");
    extractBackup(newerBackup);
    fixture.runFor(30_000);

    for (long requestId = 1; requestId < 10; requestId++) {
      assertThat(fixture.findRequest(getLog(), "other", requestId))
          .isInstanceOf(LookupResult.Found.class);
    }
    assertThat(fixture.disk.listFiles()).contains(foreignFile);
  }

  @Test
  void reportsDamageAndKeepsLaterFilesWhenOnlyAnOldCheckpointIsLeft() throws IOException {
    appendAndRestart(5, "first");
    MemoryDirectory backup = fixture.disk.copySyncedState();
    fixture.restartProcess();
    appendAndRestart(10, "first");
    String laterFile = new StoredRecords(fixture.disk).findBatch(1, 7).name();
    fixture.disk.listFiles().stream()
        .filter(name -> name.contains(".checkpoint"))
        .forEach(fixture.disk::deleteFile);
    extractBackup(backup);
    fixture.runFor(30_000);

    assertThat(getLog().hasDamagedSuffix()).isTrue();
    assertThat(fixture.disk.listFiles()).contains(laterFile);
  }

  @Test
  void keepsCurrentStoreBesideBackupOfEarlierDisk() throws IOException {
    MemoryDirectory backup = replaceDisk(2);
    long storageId = fixture.store.getStorageId();
    extractBackup(backup);

    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(getLog().hasDamagedSuffix()).isFalse();
  }

  @Test
  void refusesTwoStoresWithEqualEpochs() {
    MemoryDirectory backup = replaceDisk(1);

    assertThatThrownBy(() -> extractBackup(backup)).hasMessageContaining("storageIds=");
  }

  @Test
  void refusesBackupThatLacksALogOfTheCurrentStore() {
    MemoryDirectory backup = replaceDisk(1);
    fixture.store.deleteLog(1);
    fixture.store.openLog(1);
    fixture.appendUpTo(fixture.store.openLog(2), 5);
    fixture.runFor(5000);

    assertThatThrownBy(() -> extractBackup(backup)).hasMessageContaining("storageIds=");
  }

  @Test
  void keepsCurrentStoreBesideBackupFromBeforeRollback() throws IOException {
    MemoryDirectory backup = rollBackDisk();
    getLog().appendBatch(RecordBatch.createMarker(2, 1));
    fixture.appendUpTo(getLog(), 20);
    extractBackup(backup);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(getLog().getEndOffset()).isEqualTo(20);
      assertThat(getLog().hasDamagedSuffix()).isFalse();
      fixture.runFor(30_000);
      fixture.restartProcess();
    }
    assertThat(fixture.disk.listFiles()).contains(new StoredRecords(backup).findBatch(1, 5).name());
  }

  @Test
  void refusesBackupFromBeforeRollbackThatIsAheadInOnlyOneLog() throws IOException {
    MemoryDirectory backup = rollBackDisk();
    fixture.appendUpTo(fixture.store.openLog(2), 5);

    assertThatThrownBy(() -> extractBackup(backup)).hasMessageContaining("diverged checkpoints=");
  }

  /** Returns the disk before the rollback, which has more checkpoints. */
  private MemoryDirectory rollBackDisk() throws IOException {
    appendAndRestart(1, "first");
    MemoryDirectory olderBackup = fixture.disk.copySyncedState();
    for (int count = 2; count <= 9; count++) {
      appendAndRestart(count, "first");
    }
    MemoryDirectory newerBackup = fixture.disk.copySyncedState();
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    extractBackup(olderBackup);
    return newerBackup;
  }

  /** Returns the earlier disk, which has more checkpoints than its replacement. */
  private MemoryDirectory replaceDisk(long epoch) {
    for (int count = 1; count <= 9; count++) {
      appendAndRestart(count, "first");
    }
    MemoryDirectory backup = fixture.disk.copySyncedState();
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    fixture.restartProcess();
    getLog().appendBatch(RecordBatch.createMarker(epoch, 0));
    fixture.appendUpTo(getLog(), 20);
    return backup;
  }

  private LogStore getLog() {
    return fixture.store.openLog(1);
  }

  private void appendAndRestart(long endOffset, String clientId) {
    fixture.appendUpTo(getLog(), 0);
    for (long offset = getLog().getEndOffset(); offset < endOffset; offset++) {
      getLog()
          .appendBatch(
              TestBatches.createBatch(
                  1, offset, List.of(new TestBatches.Entry(clientId, offset, 100))));
    }
    getLog().commitTo(endOffset);
    fixture.runFor(1000);
    fixture.restartProcess();
    fixture.runFor(1000);
    fixture.disk.syncDirectory();
  }

  /** Copies the files over the directory without emptying it, as tar does, and restarts. */
  private void extractBackup(MemoryDirectory backup) throws IOException {
    for (String name : backup.listFiles()) {
      fixture.copyFile(backup, name);
    }
    fixture.restartProcess();
  }
}
