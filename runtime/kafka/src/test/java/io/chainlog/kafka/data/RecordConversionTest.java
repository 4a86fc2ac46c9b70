package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.client.LogEntry;
import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class RecordConversionTest {
  private static final int MAX_BYTES = 1 << 20;
  private static final long APPEND_TIME_MS = 9;
  private static final SimpleRecord[] RECORDS = {
    new SimpleRecord(
        5,
        "key".getBytes(UTF_8),
        "value".getBytes(UTF_8),
        new RecordHeader[] {new RecordHeader("a", new byte[1]), new RecordHeader("a", null)}),
    new SimpleRecord(Long.MAX_VALUE, new byte[0], (byte[]) null),
    new SimpleRecord(0, null, new byte[0])
  };

  @ParameterizedTest
  @EnumSource
  void returnsEveryRecordUnchanged(CompressionType type) {
    byte[] entries = convertBatch(MemoryRecords.withRecords(Compression.of(type).build(), RECORDS));
    List<LogEntry> stored = storeEntries(entries);

    MemoryRecords fetched =
        RecordEncoder.encodeRecords(stored, 1, MAX_BYTES, /* addsRequestIds= */ false);

    assertThat(fetched.records())
        .extracting(record -> new SimpleRecord(record))
        .containsExactly(RECORDS);
    assertThat(fetched.records())
        .extracting(record -> record.offset())
        .containsExactly(40L, 41L, 42L);
    assertThat(RecordEncoder.encodeRecords(stored, 1, 1, /* addsRequestIds= */ false).records())
        .hasSize(1);
  }

  @Test
  void writesTheSameBytesAsKafkasBuilder() {
    MemoryRecords expected = MemoryRecords.withRecords(40, Compression.NONE, 1, RECORDS);
    List<LogEntry> stored =
        storeEntries(convertBatch(MemoryRecords.withRecords(Compression.NONE, RECORDS)));

    assertThat(
            RecordEncoder.encodeRecords(stored, 1, MAX_BYTES, /* addsRequestIds= */ false).buffer())
        .isEqualTo(expected.buffer());
  }

  @Test
  void startsABatchAtItsSizeLimitAndAtALargeGap() {
    var large = new SimpleRecord(5, new byte[60_000], new byte[20_000]);
    var entries =
        new ArrayList<>(
            storeEntries(
                convertBatch(MemoryRecords.withRecords(Compression.NONE, large, large, large))));
    entries.add(new LogEntry(entries.getFirst().getBatch(), RecordBatch.HEADER_BYTES, 1L << 40));

    MemoryRecords fetched =
        RecordEncoder.encodeRecords(entries, 1, MAX_BYTES, /* addsRequestIds= */ true);

    assertThat(fetched.batches())
        .allMatch(batch -> batch.isValid())
        .extracting(batch -> batch.baseOffset())
        .containsExactly(40L, 42L, 1L << 40);
    assertThat(fetched.records()).hasSize(4).allMatch(record -> record.keySize() == 60_000);
  }

  @Test
  void addsTheRequestIdAfterAProducedHeaderOfTheSameName() {
    var produced = new RecordHeader("chainlog-request", "other/7".getBytes(UTF_8));
    var record = new SimpleRecord(5, null, new byte[1], new RecordHeader[] {produced});
    List<LogEntry> stored =
        storeEntries(
            convertBatch(MemoryRecords.withRecords(Compression.NONE, record, record, record)));

    MemoryRecords fetched =
        RecordEncoder.encodeRecords(stored, 1, MAX_BYTES, /* addsRequestIds= */ true);

    assertThat(fetched.records().iterator().next().headers())
        .containsExactly(produced, new RecordHeader("chainlog-request", "c/0".getBytes(UTF_8)));
  }

  @Test
  void returnsTheAppendTimeOfRecordsWithoutATimestamp() {
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.NONE, RECORDS[0], new SimpleRecord(new byte[1]), RECORDS[2]);

    MemoryRecords fetched =
        RecordEncoder.encodeRecords(
            storeEntries(convertBatch(records)), 1, MAX_BYTES, /* addsRequestIds= */ false);

    assertThat(fetched.records())
        .extracting(record -> record.timestamp())
        .containsExactly(5L, APPEND_TIME_MS, 0L);
    assertThat(fetched.batches())
        .extracting(batch -> batch.timestampType())
        .containsExactly(
            TimestampType.CREATE_TIME, TimestampType.LOG_APPEND_TIME, TimestampType.CREATE_TIME);
  }

  @Test
  void dropsTimestampsBeforeAnUpgradeIsFinalized() {
    byte[] entries =
        ProducedBatch.parseBatch(
                MemoryRecords.withRecords(Compression.NONE, RECORDS), /* keepsTimestamps= */ false)
            .convertRecords(new byte[] {'c'}, _ -> {}, MAX_BYTES);

    assertThat(storeEntries(entries)).allMatch(entry -> entry.getProducerTimestampMs().isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void refusesABatchThatExpandsPastTheLimit(CompressionType type) {
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.of(type).build(), new SimpleRecord(new byte[2 * MAX_BYTES]));

    assertThatThrownBy(() -> convertBatch(records)).isInstanceOf(RecordTooLargeException.class);
  }

  @Test
  void refusesExcessiveHeadersBeforeItDecodesThem() {
    var headers = new RecordHeader[100_000];
    Arrays.fill(headers, new RecordHeader("", null));
    var record = new SimpleRecord(5, null, new byte[1], headers);

    assertThatThrownBy(() -> convertBatch(MemoryRecords.withRecords(Compression.NONE, record)))
        .hasMessage("a record has headerBytes=200003");
  }

  @Test
  void refusesASnappyBlockByItsDeclaredSize() {
    ByteBuffer block = ByteBuffer.wrap(new byte[] {-1, -1, -1, -1, 7, 0});

    assertThatThrownBy(
            () -> Decompressor.decompressRecords(CompressionType.SNAPPY, block, MAX_BYTES))
        .isInstanceOf(RecordTooLargeException.class);
  }

  @Test
  void selectsThePartitionOfKafkasJavaClient() {
    var random = new Random(1);
    for (int length = 0; length < 200; length++) {
      var key = new byte[length];
      random.nextBytes(key);

      assertThat(KeyHashType.MURMUR2.selectLogIndex(key, 61))
          .isEqualTo(BuiltInPartitioner.partitionForKey(key, 61));
    }
  }

  static Stream<Arguments> createSeedInputs() {
    return Stream.of(CompressionType.values())
        .map(type -> MemoryRecords.withRecords(Compression.of(type).build(), RECORDS).buffer())
        .map(buffer -> Arguments.of((Object) ByteBufUtil.getBytes(Unpooled.wrappedBuffer(buffer))));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void convertsOrRefusesAnyBytes(byte[] input) {
    if (input == null) {
      return;
    }
    // A correct checksum exposes the rest of the parser.
    byte[] bytes = input.clone();
    int checkedIndex = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    if (bytes.length >= checkedIndex) {
      BigEndian.putInt(
          bytes,
          DefaultRecordBatch.CRC_OFFSET,
          BigEndian.computeCrc32c(bytes, checkedIndex, bytes.length - checkedIndex));
    }
    try {
      byte[] entries = convertBatch(MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)));
      EntryGroups.assignRequestIds(entries, 0);
      EntryGroups.checkGroup(entries);
    } catch (ApiException _) {
      // The only permitted failure.
    }
  }

  /** Returns three entries from offset 40. */
  private static List<LogEntry> storeEntries(byte[] entries) {
    byte[] bytes =
        ByteBuffer.allocate(RecordBatch.HEADER_BYTES + entries.length)
            .put(RecordBatch.HEADER_BYTES, entries)
            .array();
    RecordBatch batch = RecordBatch.sealBatch(bytes, RECORDS.length, 1, 40, APPEND_TIME_MS);
    return LongStream.range(40, 43)
        .mapToObj(offset -> new LogEntry(batch, batch.findEntryIndex(offset), offset))
        .toList();
  }

  private static byte[] convertBatch(MemoryRecords records) {
    return ProducedBatch.parseBatch(records, /* keepsTimestamps= */ true)
        .convertRecords(new byte[] {'c'}, _ -> {}, MAX_BYTES);
  }
}
