package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.cluster.ClientPage;
import io.chainlog.protocol.RecordBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs seeded inputs, or with {@code JAZZER_FUZZ=1} one coverage-guided test at a time. */
final class ParserFuzzTest {
  private static final int EDIT_BYTES = 6;

  static Stream<byte[]> createSeededInputs() {
    var random = new Random(1);
    return IntStream.range(0, 200)
        .mapToObj(
            length -> {
              var input = new byte[length + 1];
              random.nextBytes(input);
              input[0] = 1;
              return input;
            });
  }

  @MethodSource("createSeededInputs")
  @ParameterizedTest
  void acceptsOrRejectsAnyClientPage(byte[] edits) {
    var source = new StoreFixture(1, StorageOptions.DEFAULT);
    LogStore sourceLog = source.store.openLog(1);
    source.appendUpTo(sourceLog, 9);
    sourceLog.commitTo(9);
    var target = new StoreFixture(2, StorageOptions.DEFAULT);
    LogStore log = target.store.openLog(1);
    log.skipTo(sourceLog.getEpochHistory(), 9);
    target.importRequestIds(log, /* exact= */ false, source, sourceLog);
    RequestIndex.ClientImport clientImport = log.startClientImport(/* exact= */ true);
    ClientPage page =
        source.awaitResult(done -> sourceLog.exportClientPage(clientImport.getNextRequest(), done));
    for (int index = Math.max(1, edits.length - 4); index < edits.length; index += 2) {
      page.rows()[(edits[index - 1] & 0xff) % page.rows().length] = edits[index];
    }

    target.<Boolean>awaitResult(done -> clientImport.importPage(page, done));

    assertThat(target.findRequest(log, "c", 6)).isNotInstanceOf(LookupResult.Found.class);
    assertThat(log.hasHighestRequestIds()).as("the index is still readable").isTrue();
    assertThat(target.failures).isEmpty();
  }

  /** Each edit in {@code input} overwrites, truncates or deletes one file of a valid store. */
  @MethodSource("createSeededInputs")
  @ParameterizedTest
  void startsAndGivesNoWrongAnswerAfterAnyEdits(byte[] input) throws IOException {
    var fixture = new StoreFixture(1, new StorageOptions(2000, 100, 1, 99, 1 << 20, 1, 1 << 20));
    LogStore original = fixture.store.openLog(1);
    for (int endOffset = 1; endOffset <= 24; endOffset++) {
      fixture.appendUpTo(original, endOffset);
      original.commitTo(endOffset - 1);
    }
    List<String> names = fixture.disk.listFiles();
    for (var edits = ByteBuffer.wrap(input); edits.remaining() >= EDIT_BYTES; ) {
      applyEdit(fixture, names.get((edits.get() & 0xff) % names.size()), edits);
    }
    fixture.restartProcess();
    fixture.runFor(600);

    LogStore log = fixture.store.openLog(1);
    for (long offset = 0; offset < log.getCommitOffset(); offset++) {
      for (RecordBatch batch : fixture.readFrom(log, offset)) {
        assertThat(batch).isEqualTo(TestBatches.createBatch(1, batch.getFirstOffset()));
      }
      assertThat(fixture.findRequest(log, "c", 2 * offset))
          .isInstanceOfAny(LookupResult.Found.class, LookupResult.Undetermined.class);
    }
    assertThat(fixture.failures).isEmpty();
  }

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "30s")
  void fuzzClientPage(byte[] edits) {
    acceptsOrRejectsAnyClientPage(edits);
  }

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "120s")
  void fuzzStoreFiles(byte[] input) throws IOException {
    startsAndGivesNoWrongAnswerAfterAnyEdits(input);
  }

  private static void applyEdit(StoreFixture fixture, String name, ByteBuffer edit)
      throws IOException {
    int kind = edit.get() & 0xff;
    int position = edit.getChar();
    var bytes = new byte[1 + (edit.get() & 0xff)];
    bytes[0] = edit.get();
    if (fixture.disk.listFiles().contains(name)) {
      position %= (int) fixture.disk.getFileSize(name) + 1;
      switch (kind / 16) {
        case 0 -> fixture.disk.deleteFile(name);
        case 1 -> fixture.disk.resizeFile(name, position);
        default -> fixture.disk.writeFile(name, position, List.of(bytes));
      }
    }
  }
}
