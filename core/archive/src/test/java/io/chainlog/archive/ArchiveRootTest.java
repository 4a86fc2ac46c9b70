package io.chainlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.chainlog.archive.format.LogIdMarkers;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.read.ArchiveEnds;
import io.chainlog.archive.store.MarkedObjectStore;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.archive.EndQuery;
import io.chainlog.testkit.ExpectedFailure;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which stores an archiver writes to, and which a search of a log's end relies on. */
class ArchiveRootTest extends ArchiveFixture {
  private final MemoryObjectStore mountPoint = new MemoryObjectStore();

  @BeforeEach
  void archiveToNewUrl() {
    log.digest = ArchivedLogStatus.NEW_URL_DIGEST;
    log.appendBatches(10);
    log.uploadAll(markStore(store));
  }

  @Test
  void startsNoHistoryBelowAMountPoint() {
    log.historyId = 2;
    for (String digest : List.of(log.digest, "")) {
      log.digest = digest;
      assertThatThrownBy(() -> log.uploadAll(markStore(mountPoint)))
          .isInstanceOf(ObjectStoreException.class);
    }
    assertThat(log.failure).contains("mount its volume");
    assertThat(listKeys(mountPoint)).isEmpty();
  }

  @Test
  void createsNoArchiveForALogThatWaitsForIt() {
    log.historyId = 2;
    log.digest = ArchivedLogStatus.NEW_URL_DIGEST;
    log.isActive = false;

    assertThatThrownBy(() -> log.uploadAll(markStore(mountPoint))).hasMessageContaining("mount");
    assertThat(listKeys(mountPoint)).isEmpty();
  }

  @Test
  void letsAnotherClusterWriteOnlyAfterAResumption() {
    ModelLog restored = log.copyLog(2);
    restored.clusterId = 2;
    restored.digest = ArchivedLogStatus.NEW_URL_DIGEST;
    List<String> keys = listKeys(store);

    assertThatThrownBy(() -> restored.uploadAll(markStore(store)))
        .hasMessageContaining("no other cluster uses");
    assertThat(listKeys(store)).isEqualTo(keys);

    restored.digest = "";
    restored.uploadAll(markStore(store));
    restored.historyId = 3;
    restored.digest = ArchivedLogStatus.NEW_URL_DIGEST;
    restored.appendBatches(1);
    restored.uploadAll(markStore(store));
    assertThat(restored.archivedOffset).isEqualTo(33);
  }

  @Test
  void findsNoEndInAnAbsentArchiveOrAnUnreadableHistory() {
    assertThat(findEnd(store).position().offset()).isEqualTo(30);
    assertThatThrownBy(() -> findEnd(mountPoint)).isInstanceOf(ObjectStoreException.class);

    String key = StoredHistory.formatKey(ModelLog.LOCATION, 1);
    replaceObject(key, bytes -> flipBit(bytes, 5));
    assertThatThrownBy(() -> findEnd(store))
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageContaining(key);
  }

  @Test
  void findsTheEndOfAHistoryThatStartsAfterAnEarlierOne() {
    log.appendBatches(5);
    log.historyId = 2;
    log.trimOffset = log.archiveStartOffset = log.archivedOffset = 39;
    log.appendBatches(5);
    log.uploadAll(store);
    var epochs = EpochHistory.createHistory(List.of(new LogPosition(1, 0), new LogPosition(2, 45)));

    var query = new EndQuery(new ArchiveSearch(5, List.of(), 0), 5, 39, epochs, 48, 48, 48);
    assertThat(ArchiveEnds.findContinuation(store, ModelLog.LOCATION, 0, query).position())
        .isEqualTo(new LogPosition(2, 60));
  }

  /** Each object exists already, as if its creator was killed before its sync. */
  @Test
  void syncsTheObjectsOutsideAHistoryThatAnotherArchiverHasCreated() {
    LogIdMarkers.storeMarker(store, 9);
    var syncedKeys = new ArrayList<String>();
    InvocationHandler recorder =
        (_, method, arguments) -> {
          if (method.getName().equals("syncObject")) {
            syncedKeys.add((String) arguments[0]);
          }
          return method.invoke(store, arguments);
        };
    var recordingStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, recorder);

    log.appendBatches(1);
    log.uploadAll(recordingStore);
    LogIdMarkers.storeMarker(recordingStore, 7);

    assertThat(listKeys(store))
        .filteredOn(key -> key.matches("writers/.*|log-ids/.*|.*/settings/.*"))
        .hasSizeGreaterThanOrEqualTo(3)
        .isSubsetOf(syncedKeys);
  }

  @Test
  @ExpectedFailure(bug = "archive-unmounted-at-start", message = "keys below the mount point")
  void createsNoArchiveBelowAMountPointWhenItsUrlIsSetAgain() {
    log.historyId = 2;
    log.digest = ArchivedLogStatus.NEW_URL_DIGEST;

    Throwable failure = catchThrowable(() -> log.uploadAll(markStore(mountPoint)));

    assertThat(listKeys(mountPoint)).as("keys below the mount point").isEmpty();
    assertThat(failure).isInstanceOf(ObjectStoreException.class);
  }

  /** Release 1.2.0 has recorded no writer. */
  @Test
  @ExpectedFailure(bug = "former-archive-url", message = "the upload to the cluster's own archive")
  void continuesItsOwnArchiveWithoutARecordOfItsWriter() {
    store.deleteObjects(store.listKeys("writers/", "", Integer.MAX_VALUE));
    log.historyId = 2;
    log.digest = ArchivedLogStatus.NEW_URL_DIGEST;

    assertThat(
            catchThrowableOfType(ObjectStoreException.class, () -> log.uploadAll(markStore(store))))
        .as("the upload to the cluster's own archive")
        .isNull();
  }

  private static ArchiveEnd findEnd(ObjectStore root) {
    var query = new EndQuery(new ArchiveSearch(5, List.of(), 0), 5, 0, EpochHistory.EMPTY, 0, 0, 0);
    return ArchiveEnds.findContinuation(markStore(root), ModelLog.LOCATION, 0, query);
  }

  private static ObjectStore markStore(ObjectStore root) {
    return new MarkedObjectStore(root, 0);
  }

  private static List<String> listKeys(ObjectStore root) {
    return root.listKeys("", "", Integer.MAX_VALUE);
  }
}
