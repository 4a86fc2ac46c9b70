package io.chainlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.archive.format.EarlierIdPage;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.read.EarlierIds;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.archive.upload.UploadJob;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.admin.AdminRequest;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LogUploaderTest extends ArchiveFixture {
  @Test
  void adoptsTheObjectOfAnArchiverThatDidNotReport() {
    log.uploadAll(store);
    log.appendBatches(5);
    log.requestObserver =
        request -> {
          if (request instanceof AdminRequest.ReportArchivedOffset) {
            throw new IllegalStateException("killed");
          }
        };
    assertThatThrownBy(() -> log.uploadAll(store)).hasMessage("killed");
    log.requestObserver = _ -> {};
    log.appendBatches(5);
    log.uploadAll(store);

    assertThat(listNames(1)).extracting(ObjectName::firstOffset).containsExactly(0L, 15L);
    assertArchiveEquals(log);
  }

  @Test
  void keepsTheObjectOfAnArchiverThatWasFaster() {
    log.uploadAll(store);
    log.appendBatches(5);
    UploadJob shorterJob = log.createJob();
    log.appendBatches(5);
    var checkCount = new AtomicInteger();
    // The second check of a job precedes its upload.
    log.requestObserver =
        request -> {
          if (request instanceof AdminRequest.CheckArchiveHistory
              && checkCount.incrementAndGet() == 2) {
            log.runJob(store, shorterJob);
          }
        };
    log.runJob(store, log.createJob());
    assertThat(log.archivedOffset).isEqualTo(15);

    log.uploadAll(store);
    assertArchiveEquals(log);
  }

  @Test
  void storesTheEarlierIdsBeforeTheHistoryAndReplacesADamagedPageInTheNext() {
    log.appendBatches(10);
    log.trimOffset = 15;
    log.archiveStartOffset = 15;
    var checkCount = new AtomicInteger();
    log.requestObserver =
        _ -> {
          if (checkCount.incrementAndGet() == 3) {
            throw new IllegalStateException("killed after the first page");
          }
        };
    assertThatThrownBy(() -> log.uploadAll(store)).hasMessage("killed after the first page");
    assertThat(StoredHistory.findHistory(store, ModelLog.LOCATION, 1)).isNull();
    assertThat(HistorySelector.hasHistory(store, ModelLog.LOCATION)).isFalse();
    log.uploadAll(store);
    assertThat(EarlierIds.findProblem(openLog(), 0)).isEmpty();

    String key = EarlierIdPage.formatKey(ModelLog.LOCATION, 1, true, new byte[2]);
    replaceObject(key, bytes -> flipBit(bytes, 0));
    assertThat(EarlierIds.findProblem(openLog(), 0).orElseThrow()).contains(key);
    log.historyId = 2;
    log.uploadAll(store);

    assertThat(EarlierIds.findProblem(openLog(2L), 0)).isEmpty();
    assertThat(EarlierIds.readPage(openLog(2L), true, new byte[2]).rows()).containsExactly(2);
    assertThat(store.listKeys(ModelLog.LOCATION.formatDirectory(2) + "earlier-ids/", "", 9))
        .hasSize(1);
  }

  @Test
  void ignoresAnIncompleteHistoryUnlessItHasEntries() {
    log.appendBatches(10);
    log.uploadAll(store);
    store.createObject(
        EarlierIdPage.formatKey(ModelLog.LOCATION, 2, false, new byte[0]), List.of(new byte[1]));
    store.createObject(StoredHistory.formatKey(ModelLog.LOCATION, 3), List.of(new byte[1]));
    assertArchiveEquals(log);

    String key = StoredHistory.formatKey(ModelLog.LOCATION, 1);
    store.deleteObject(key);
    assertThatThrownBy(this::openLog).hasMessageContaining(key);
  }

  @Test
  void uploadsInOrderOnAnotherThread() {
    var reportThreads = new ArrayList<Thread>();
    log.uploadAll(store);
    log.appendBatches(400);
    log.uploadExecutor = Thread::startVirtualThread;
    log.requestObserver =
        request -> {
          if (request instanceof AdminRequest.ReportArchivedOffset report) {
            reportThreads.add(Thread.currentThread());
            assertThat(listNames(1).getLast().firstOffset()).isLessThan(report.offset());
          }
        };
    log.runJob(store, log.createJob());

    assertThat(log.archivedOffset).isEqualTo(1200);
    assertThat(reportThreads).hasSameSizeAs(listNames(1)).anyMatch(Thread::isVirtual);
    assertArchiveEquals(log);
  }

  @Test
  void uploadsNothingAfterAFailureOnAnotherThread() {
    log.uploadAll(store);
    log.appendBatches(400);
    log.uploadExecutor = Thread::startVirtualThread;
    log.requestObserver =
        request -> {
          if (request instanceof AdminRequest.ReportArchivedOffset) {
            throw new ObjectStoreException("injected failure", null);
          }
        };

    assertThatThrownBy(() -> log.uploadAll(store)).hasMessage("injected failure");
    assertThat(log.failure).isEqualTo("injected failure");
    assertThat(listNames(1)).hasSize(1);
  }

  @Test
  void uploadsNothingIntoAHistoryThatHasEnded() {
    log.uploadAll(store);
    log.appendBatches(5);
    var checkCount = new AtomicInteger();
    log.requestObserver =
        _ -> log.historyId = checkCount.incrementAndGet() == 2 ? 2 : log.historyId;

    assertThatThrownBy(() -> log.uploadAll(store)).hasMessage("stale history");
    assertThat(listNames(1)).isEmpty();
  }

  @Test
  void continuesAfterARestartWithoutReadingTheArchiveAgain() {
    log.appendBatches(400);
    log.uploadAll(store);
    long readBytes = store.getReadByteCount();
    log.historyId = 2;
    log.uploadAll(store);
    assertThat(store.getReadByteCount() - readBytes).isLessThan(readBytes / 10);

    log.historyId = 3;
    log.appendBatches(5);
    log.uploadAll(store);
    assertThat(listNames(3)).extracting(ObjectName::firstOffset).containsExactly(1200L);
    assertArchiveEquals(log);
  }

  @Test
  void relearnsTheArchivedOffsetThatTheControllersHaveLost() {
    log.appendBatches(100);
    log.uploadAll(store);
    log.trimOffset = 300;
    ModelLog adopted = log.copyLog(2);
    adopted.archivedOffset = 0;
    adopted.digest = "";
    adopted.appendBatches(5);
    adopted.uploadAll(store);

    assertArchiveEquals(adopted);
  }

  @Test
  void separatesACopyOfTheClusterFromItsOriginal() {
    log.appendBatches(100);
    log.uploadAll(store);
    log.appendBatches(10);
    ModelLog copy = log.copyLog(2);
    log.appendBatches(100);
    log.uploadAll(store);
    copy.appendBatches(200);
    copy.uploadAll(store);
    log.appendBatches(5);
    log.uploadAll(store);

    assertArchiveEquals(log, 1L);
    assertArchiveEquals(copy, 2L);
    assertThatThrownBy(this::openLog).hasMessageContainingAll("conflicting histories", "--history");
  }

  @Test
  void hidesArchivedEntriesWhoseRequestsCanBeAppendedAgain() {
    log.appendBatches(10);
    ModelLog survivor = log.copyLog(2);
    log.appendBatches(10);
    log.uploadAll(store);
    survivor.appendGap(1_000_000);
    survivor.lostRanges = List.of(new OffsetRange(30, 1_000_030));
    survivor.appendBatches(1);
    survivor.uploadAll(store);

    assertArchiveEquals(survivor);
    assertThat(gaps).containsExactly(new OffsetRange(30, 1_000_030));
    assertArchiveEquals(log, 1L);
  }

  @Test
  void sharesNoObjectThatDiffersBeforeAGap() {
    log.appendBatches(10);
    log.uploadAll(store);
    ModelLog copy = log.copyLog(2);
    log.appendBatches(10);
    log.uploadAll(store);
    copy.appendBatches(2);
    copy.appendGap(1_000_000);
    copy.uploadAll(store);

    assertArchiveEquals(copy, 2L);
  }

  @Test
  void namesAMissingLastObjectAndReplacesItInANewHistory() {
    log.appendBatches(200);
    log.uploadAll(store);
    String key = listNames(1).getLast().formatKey();
    store.deleteObject(key);
    log.appendBatches(1);

    assertThatThrownBy(() -> log.uploadAll(store)).isInstanceOf(ArchiveIntegrityException.class);
    assertThat(log.failure).contains(key + " is missing");
    log.historyId = 2;
    log.uploadAll(store);
    assertArchiveEquals(log);
  }

  @Test
  void replacesADamagedObjectOnlyWhileTheLogHasItsEntries() {
    log.appendBatches(200);
    log.uploadAll(store);
    List<ObjectName> names = listNames(1);
    replaceObject(names.get(2).formatKey(), bytes -> flipBit(bytes, 100));
    log.archivedOffset = 0;
    log.digest = "";

    ModelLog trimmed = log.copyLog(3);
    trimmed.trimOffset = names.get(2).firstOffset() + 1;
    assertThatThrownBy(() -> trimmed.uploadAll(store))
        .hasMessageContaining(names.get(2).formatKey() + " is damaged");

    log.trimOffset = names.get(2).firstOffset();
    log.historyId = 2;
    log.uploadAll(store);
    assertArchiveEquals(log);
  }

  @Test
  void refusesAnEmptyStoreForATrimmedLog() {
    log.appendBatches(10);
    log.trimOffset = 3;

    assertThatThrownBy(() -> log.uploadAll(store)).hasMessageContaining("trimmed below offset=3");
    assertThat(log.archivedOffset).isZero();
  }

  @Test
  void refusesEntriesThatDifferWithinOneHistory() {
    log.uploadAll(store);
    ModelLog rolledBack = log.copyLog(1);
    log.appendBatches(5);
    log.uploadAll(store);
    rolledBack.appendBatches(10);

    assertThatThrownBy(() -> rolledBack.uploadAll(store))
        .hasMessageContaining(listNames(1).getFirst().formatKey() + " is foreign");
    assertThat(rolledBack.archivedOffset).isZero();
  }

  @Test
  void refusesAStoreWithoutConditionalWrites() {
    var overwritingStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(store, arguments);
                  return method.getName().equals("createObject") ? true : result;
                });

    assertThatThrownBy(() -> log.uploadAll(overwritingStore)).hasMessageContaining("If-None-Match");
  }
}
