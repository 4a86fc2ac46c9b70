package io.chainlog.client.queue;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to any file of a queue is repaired or reported, and a torn write is no damage. */
@Timeout(300)
class QueueDamageTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final LogName UNKNOWN_LOG = new LogName(LOG.topic(), 999);

  /** What an application sees after it has drained a queue. */
  private record Outcome(List<String> stored, List<String> undeliverable, boolean isReported) {}

  private final LoopbackServer server = new LoopbackServer();
  private final List<AppendResult> results = new CopyOnWriteArrayList<>();
  @TempDir private Path root;
  private Path directory;

  @BeforeEach
  void selectDirectory() {
    directory = root.resolve("queue");
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  /** Flips a bit of each byte of each file, and truncates, zeroes and deletes the file. */
  @Test
  void repairsOrReportsEachDamageOfEachFile() throws Exception {
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(UNKNOWN_LOG, "refused".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    enqueueOffline("a", "b");
    enqueueOffline("c");
    var intact = new Outcome(List.of("a", "b", "c"), List.of("refused"), false);
    Path original = saveDirectory();
    assertThat(drainQueue()).isEqualTo(intact);

    for (Path file : listFiles(original)) {
      String name = original.relativize(file).toString();
      for (Map.Entry<String, byte[]> variant : createDamagedVariants(file).entrySet()) {
        restoreDirectory(original);
        if (variant.getValue() == null) {
          Files.delete(directory.resolve(name));
        } else {
          Files.write(directory.resolve(name), variant.getValue());
        }
        String description = name + ": " + variant.getKey();
        Outcome outcome;
        try {
          outcome = drainQueue();
        } catch (IOException e) {
          assertThat(name).as("%s: %s", description, e).isEqualTo("identity");
          continue;
        }
        if (!outcome.isReported()) {
          assertThat(outcome).as(description).isEqualTo(intact);
        }
        assertThat(intact.stored()).as(description).containsAll(outcome.stored());
        assertThat(outcome.stored()).as(description).isSorted().doesNotHaveDuplicates();
        assertThat(intact.undeliverable()).as(description).containsAll(outcome.undeliverable());
        if (variant.getKey().startsWith("bit")) {
          assertThat(outcome.stored().size() + outcome.undeliverable().size())
              .as(description)
              .isGreaterThanOrEqualTo(3);
        }
      }
    }
  }

  /** A crash leaves any prefix of the record, or zeros after it, and the earlier manifest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNoTornRecordThatWasNotConfirmed(boolean isFirstOfSegment) throws Exception {
    enqueueOffline("a");
    if (isFirstOfSegment) {
      enqueueOffline();
    }
    Path original = saveDirectory();
    Path segment = listSegments().get(listSegments().size() - 1);
    long position = parseBase(segment) + Files.size(segment);
    byte[] record =
        QueuedEvent.encodeEvent(
            position, NewEntry.of(LOG, "torn".getBytes(UTF_8)).withRequestId(1));

    for (int byteCount = 0; byteCount < 2 * record.length; byteCount++) {
      byte[] prefix = Arrays.copyOf(record, byteCount / 2);
      byte[] written = byteCount % 2 == 0 ? prefix : Arrays.copyOf(prefix, record.length);
      restoreDirectory(original);
      Files.write(segment, written, StandardOpenOption.APPEND);
      enqueueOffline("b");

      List<String> expected =
          Arrays.equals(written, record) ? List.of("a", "torn", "b") : List.of("a", "b");
      assertThat(drainQueue()).isEqualTo(new Outcome(expected, List.of(), false));
    }
  }

  /** A disk may store the later sectors of one write, and not the earlier ones. */
  @Test
  void dropsTheRecordsAfterATornOneOfTheSameWrite() throws Exception {
    enqueueOffline("a");
    Path segment = listSegments().get(0);
    long position = parseBase(segment) + Files.size(segment);
    for (String payload : List.of("whole", "torn", "later")) {
      byte[] record =
          QueuedEvent.encodeEvent(
              position, NewEntry.of(LOG, payload.getBytes(UTF_8)).withRequestId(position));
      position += record.length;
      Files.write(
          segment,
          payload.equals("torn") ? new byte[record.length] : record,
          StandardOpenOption.APPEND);
    }
    enqueueOffline("b");

    assertThat(drainQueue()).isEqualTo(new Outcome(List.of("a", "whole", "b"), List.of(), false));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 12, 15, 25, 33})
  void skipsOnlyTheCorruptEventAndKeepsItsBytes(int byteIndex) throws Exception {
    enqueueOffline("a", "b", "c");
    Path segment = listSegments().get(0);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 3 + byteIndex] ^= 0x10;
    Files.write(segment, bytes);

    assertThat(drainQueue()).isEqualTo(new Outcome(List.of("a", "c"), List.of(), true));
    assertSavedDamage(Arrays.copyOfRange(bytes, bytes.length / 3, 2 * bytes.length / 3));
  }

  @Test
  void reportsDamageInEachProcessUntilItIsDismissed() throws Exception {
    // Its segment stays, so each process reads the damaged record again.
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(new LogName("missing", 0), new byte[1]);
    }
    enqueueOffline("a", "b", "c");
    Path segment = listSegments().get(1);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 2] ^= 1;
    Files.write(segment, bytes);

    for (int processIndex = 0; processIndex < 2; processIndex++) {
      results.clear();
      try (DiskQueue queue = openQueue()) {
        while (countDamageResults() == 0) {
          Thread.sleep(10);
        }
        assertThatThrownBy(() -> queue.waitUntilSent(Duration.ZERO))
            .isInstanceOf(QueueDamageException.class);
        if (processIndex == 1) {
          queue.dismissDamage(queue.listDamage().get(0));
          assertThat(queue.waitUntilSent(Duration.ZERO)).isFalse();
        }
      }
    }

    server.changeCluster(fake -> fake.createTopic("missing", 1));
    assertThat(drainQueue()).isEqualTo(new Outcome(List.of("a", "c"), List.of(), false));
    assertSavedDamage(Arrays.copyOfRange(bytes, bytes.length / 3, 2 * bytes.length / 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"intact", "deleted", "truncated"})
  void distinguishesCompactionFromLoss(String state) throws Exception {
    var waitingLog = new LogName("missing", 0);
    Path rewritten;
    long recordBytes;
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(waitingLog, new byte[1]);
      recordBytes = queue.getPendingBytes();
      rewritten = listSegments().get(0);
      queue.enqueueEvent(LOG, new byte[1_040_000]);
      queue.enqueueEvent(waitingLog, new byte[1]);
      for (int index = 0; index < 10; index++) {
        queue.enqueueEvent(LOG, new byte[500_000]);
        queue.enqueueEvent(index < 3 ? LOG : waitingLog, new byte[1]);
      }
      while (Files.size(rewritten) > 2 * recordBytes) {
        Thread.sleep(10);
      }
    }
    if (state.equals("deleted")) {
      Files.delete(rewritten);
    } else if (state.equals("truncated")) {
      Files.write(rewritten, Arrays.copyOf(Files.readAllBytes(rewritten), (int) recordBytes));
    }
    Files.delete(directory.resolve("progress"));
    server.changeCluster(fake -> fake.createTopic("missing", 1));

    assertThat(drainQueue().isReported()).isEqualTo(!state.equals("intact"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesLaterEventsAfterTheNewestSegmentIsLostWhileOpen(boolean isDeleted) throws Exception {
    setOffline(true);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, "a".getBytes(UTF_8));
      if (isDeleted) {
        Files.delete(listSegments().get(0));
      } else {
        Files.write(listSegments().get(0), new byte[0]);
      }
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
    }

    assertThat(drainQueue()).isEqualTo(new Outcome(List.of("b"), List.of(), true));
  }

  @Test
  void reportsTheLossOfAllSegmentsAndTheManifest() throws Exception {
    enqueueOffline("a");
    Files.delete(listSegments().get(0));
    Files.delete(directory.resolve("manifest"));

    assertThat(drainQueue().isReported()).isTrue();
  }

  @Test
  void reportsALostSegmentWhoseSlotIsZeroedOrCutOff() throws Exception {
    enqueueOffline("a");
    enqueueOffline("b");
    Path original = saveDirectory();
    Path manifest = directory.resolve("manifest");
    byte[] bytes = Files.readAllBytes(manifest);

    for (int keptBytes = 0; keptBytes < bytes.length; keptBytes += 32) {
      byte[] prefix = Arrays.copyOf(bytes, keptBytes);
      for (byte[] damaged : List.of(prefix, Arrays.copyOf(prefix, bytes.length))) {
        restoreDirectory(original);
        Files.write(manifest, damaged);
        Files.delete(listSegments().get(1));

        assertThat(drainQueue().isReported()).as("keptBytes=%d", keptBytes).isTrue();
      }
    }
  }

  /** Its manifest has no slot count, and a free slot has only zeros. */
  @Test
  void opensAQueueOfRelease120WithoutDamage() throws Exception {
    restoreDirectory(Path.of(getClass().getResource("/queue-1.2.0").toURI()));
    Files.write(directory.resolve("manifest"), new byte[32], StandardOpenOption.APPEND);
    enqueueOffline("c");

    assertThat(drainQueue()).isEqualTo(new Outcome(List.of("a", "b", "c"), List.of(), false));
  }

  @Test
  void ignoresDamageToFinishedEvents() throws Exception {
    enqueueOffline("a");
    try (DiskQueue queue = openQueue()) {
      setOffline(false);
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    Files.write(listSegments().get(0), new byte[3]);

    assertThat(drainQueue()).isEqualTo(new Outcome(List.of("a", "b"), List.of(), false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/queue-1.0.0", "/queue-c7801336"})
  void reportsACorruptLastRecordOfAnEarlierRelease(String resource) throws Exception {
    restoreDirectory(Path.of(getClass().getResource(resource).toURI()));
    Path segment = listSegments().get(listSegments().size() - 1);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);

    assertThat(drainQueue().isReported()).isTrue();
  }

  @Test
  void decodesNoMarkWithUpToThreeFlippedBits() {
    var encodedMarks = new ArrayList<>(List.of(0, ResultMark.ACKNOWLEDGED.encodeMark()));
    for (ErrorCode code : ErrorCode.values()) {
      for (ResultMark mark : List.of(new ResultMark(code, false), new ResultMark(code, true))) {
        assertThat(ResultMark.decodeMark(mark.encodeMark())).isEqualTo(mark);
        encodedMarks.add(mark.encodeMark());
      }
    }
    for (int bits : encodedMarks) {
      for (int indexes = 0; indexes < 1 << 15; indexes++) {
        int flipped =
            bits ^ (1 << (indexes & 31) | 1 << (indexes >> 5 & 31) | 1 << (indexes >> 10));
        if (flipped == 0 || ResultMark.decodeMark(flipped) != null) {
          throw new AssertionError(
              "bits=%08x decode after a flip to %08x".formatted(bits, flipped));
        }
      }
    }
  }

  /** A null value stands for the deletion. The contents of the reserves are never read. */
  private static Map<String, byte[]> createDamagedVariants(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    var variants = new LinkedHashMap<String, byte[]>();
    variants.put("deleted", null);
    variants.put("zeroed", new byte[bytes.length]);
    int indexCount = file.toString().endsWith("reserve") ? 1 : bytes.length;
    for (int index = 0; index < indexCount; index++) {
      byte[] flipped = bytes.clone();
      flipped[index] ^= (byte) (1 << index % Byte.SIZE);
      variants.put("bit of byte " + index, flipped);
      if (file.toString().endsWith(".events") || index % 8 == 0) {
        variants.put("truncated to " + index, Arrays.copyOf(bytes, index));
      }
    }
    return variants;
  }

  private void assertSavedDamage(byte[] expectedBytes) throws IOException {
    assertThat(listFiles(directory.resolve("undeliverable")))
        .singleElement()
        .satisfies(
            file -> assertThat(file).hasExtension("damaged").hasBinaryContent(expectedBytes));
  }

  private Outcome drainQueue() throws Exception {
    setOffline(false);
    results.clear();
    try (DiskQueue queue = openQueue()) {
      waitUntilSentOrDamaged(queue);
      List<String> undeliverable =
          queue.listUndeliverableEvents().stream()
              .map(event -> new String(event.entry().payload(), UTF_8))
              .toList();
      boolean isReported = !waitUntilSentOrDamaged(queue);
      while (countDamageResults() < queue.listDamage().size()) {
        Thread.sleep(1);
      }
      assertThat(countDamageResults() > 0).isEqualTo(isReported);
      return new Outcome(server.getPayloads(), undeliverable, isReported);
    }
  }

  /** Returns false if the queue reports damage. */
  private static boolean waitUntilSentOrDamaged(DiskQueue queue) throws Exception {
    try {
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      return true;
    } catch (QueueDamageException e) {
      return false;
    }
  }

  private long countDamageResults() {
    return results.stream()
        .filter(result -> result.errorCode() == ErrorCode.CHECKSUM_MISMATCH)
        .count();
  }

  private DiskQueue openQueue() throws IOException {
    return DiskQueue.open(directory, 20 << 20, server.createOptions().build(), "t", results::add);
  }

  private void setOffline(boolean isOffline) {
    server.changeCluster(
        fake ->
            fake.script =
                request -> isOffline ? refuseRequest(request, ErrorCode.UNAVAILABLE) : null);
  }

  private void enqueueOffline(String... payloads) throws IOException {
    setOffline(true);
    try (DiskQueue queue = openQueue()) {
      for (String payload : payloads) {
        queue.enqueueEvent(LOG, payload.getBytes(UTF_8));
      }
    }
  }

  private Path saveDirectory() throws IOException {
    Path copy = Files.createDirectory(root.resolve("original"));
    DiskQueueTest.copyFiles(directory, copy);
    return copy;
  }

  /** Also empties the log. */
  private void restoreDirectory(Path original) throws IOException {
    try (Stream<Path> files = Files.walk(Files.createDirectories(directory))) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
    DiskQueueTest.copyFiles(original, Files.createDirectory(directory));
    server.changeCluster(fake -> fake.getLog(LOG.topic(), 0).removeAllEntries());
  }

  private List<Path> listSegments() throws IOException {
    return listFiles(directory).stream()
        .filter(file -> file.toString().endsWith(".events"))
        .toList();
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.walk(parent)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static long parseBase(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replace(".events", ""));
  }
}
