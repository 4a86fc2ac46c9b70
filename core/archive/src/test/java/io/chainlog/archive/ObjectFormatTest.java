package io.chainlog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.Digests;
import io.chainlog.archive.format.ObjectBuilder;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.format.ObjectSection;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.upload.LogUploader;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.KeyHashType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stored bytes, as docs/archive-format.md describes them. */
class ObjectFormatTest extends ArchiveFixture {
  @Test
  void readsTheObjectsOfVersion1() throws IOException {
    appendSample();
    // Each line has a key and the object in Base64.
    for (String line : Files.readAllLines(Path.of("src/test/resources/archive-version-1.txt"))) {
      String[] fields = line.split(" ", -1);
      store.createObject(fields[0], List.of(Base64.getDecoder().decode(fields[1])));
    }

    assertArchiveEquals(log);
    assertThat(gaps).containsExactly(new OffsetRange(6, 16));
    assertThat(scanLog(new ScanRange(0, 0, Long.MAX_VALUE, "key-17".getBytes(UTF_8)))).hasSize(1);
    assertThat(StoredTopic.readTopic(store, "events", 7).keyHash()).isEqualTo(KeyHashType.CRC32C);
  }

  @Test
  void sortsEveryRequestIdWithItsOffset() {
    log.objectBytes = LogUploader.DEFAULT_OBJECT_BYTES;
    log.appendBatches(3000);
    log.uploadAll(store);
    ArchiveObject object = openLog().getObject(0);

    var rows = new ArrayList<String>();
    for (ObjectFooter.RequestIdPage page : object.getFooter().requestIdPages()) {
      ObjectSection section = page.section();
      byte[] stored =
          store.readRange(object.getName().formatKey(), section.position(), section.storedBytes());
      int firstRowIndex = rows.size();
      decodeRows(ByteBuffer.wrap(Zstd.decompress(stored, section.rawBytes())), rows);
      assertThat(rows.get(firstRowIndex))
          .startsWith(UTF_8.decode(page.clientId()) + " " + page.requestId() + " ");
    }

    assertThat(object.getFooter().requestIdPages()).hasSize(3);
    assertThat(rows)
        .isEqualTo(
            log.listEntries().stream()
                .sorted(
                    Comparator.comparing(LogEntry::getClientId)
                        .thenComparingLong(LogEntry::getRequestId))
                .map(
                    entry ->
                        entry.getClientId() + " " + entry.getRequestId() + " " + entry.getOffset())
                .toList());
  }

  @Test
  void startsInsideABatchAndMarksEachEpoch() {
    appendSample();
    var builder = new ObjectBuilder(ModelLog.LOCATION, 2, new ChainEnd(4, Digests.NONE));
    builder.addBatch(log.batches.get(1));
    builder.addGap(16);
    builder.addBatch(log.batches.get(3));
    store.createObject(builder.getName().formatKey(), builder.finishObject(4));
    new StoredHistory(2, 0, 4, 4, 0, Digests.NONE, List.of())
        .storeHistory(store, ModelLog.LOCATION);

    assertThat(scanLog(ScanRange.ALL)).isEqualTo(formatEntries(log.listEntries().subList(4, 9)));
    assertThat(listProblems()).isEmpty();
    assertThat(openLog().getObject(4).getFooter().epochs())
        .containsExactly(new LogPosition(1, 4), new LogPosition(2, 16));
  }

  private void appendSample() {
    log.appendBatches(2);
    log.appendGap(10);
    log.historyId = 2;
    log.appendBatches(1);
  }

  private static void decodeRows(ByteBuffer page, List<String> rows) {
    while (page.hasRemaining()) {
      var clientId = new byte[Byte.toUnsignedInt(page.get())];
      page.get(clientId);
      long requestId = 0;
      long offset = 0;
      for (int count = page.getInt(); count > 0; count--) {
        requestId += page.getLong();
        offset += page.getLong();
        rows.add(new String(clientId, UTF_8) + " " + requestId + " " + offset);
      }
    }
  }
}
