package io.chainlog.client.queue;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.platform.DiskOperation;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.testkit.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk queue whose writes fail, as they do on a full file system. */
@Timeout(60)
class FullDiskTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final LogName UNKNOWN_LOG = new LogName(LOG.topic(), 999);

  private final LoopbackServer server = new LoopbackServer();
  private final List<AppendResult> results = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsUncopiedEventOnce(boolean isReopenedOffline) throws Exception {
    Files.createDirectory(directory.resolve("undeliverable"));
    setOffline(true);
    DiskQueue queue = openQueue();
    try {
      long requestId = queue.enqueueEvent(UNKNOWN_LOG, "a".getBytes(UTF_8));
      blockWrites("undeliverable/" + requestId + ".payload");
      setOffline(false);
      waitUntil(() -> results.size() == 1);
      if (isReopenedOffline) {
        queue.close();
        setOffline(true);
        queue = openQueue();
      }

      queue.resendEvent(waitForListedEvent(queue), LOG);

      assertThat(queue.listUndeliverableEvents()).isEmpty();
      setOffline(false);
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(queue.getPendingBytes()).isZero();
    } finally {
      queue.close();
    }
    assertThat(results).map(AppendResult::isAcknowledged).containsExactly(false, true);

    Files.delete(directory.resolve("progress"));
    try (DiskQueue reopened = openQueue()) {
      assertThat(reopened.waitUntilSent(TIMEOUT)).isTrue();
      assertThat(reopened.listUndeliverableEvents()).isEmpty();
    }
    assertThat(server.getPayloads()).containsExactly("a");
  }

  @Test
  void deletesAcknowledgedEventsBeforeLargeUncopiedEvent() throws Exception {
    Files.createFile(directory.resolve("undeliverable"));
    setOffline(true);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, new byte[900_000]);
      queue.enqueueEvent(UNKNOWN_LOG, new byte[1_200_000]);
      Path segment = findFirstSegment();
      blockWrites(segment.getFileName().toString());
      setOffline(false);

      waitUntil(() -> !Files.exists(segment));

      assertThat(server.getPayloads()).hasSize(1);
    }
  }

  @Test
  @ExpectedFailure(bug = "queue-old-segments", message = "segment bytes")
  void freesAcknowledgedEventsInOversizedSegmentOfEarlierRelease() throws Exception {
    byte[] accepted =
        QueuedEvent.encodeEvent(0, NewEntry.of(LOG, new byte[900_000]).withRequestId(1));
    byte[] refused =
        QueuedEvent.encodeEvent(
            accepted.length, NewEntry.of(UNKNOWN_LOG, new byte[1_200_000]).withRequestId(2));
    Path segment = Files.write(directory.resolve("0".repeat(19) + ".events"), accepted);
    Files.write(segment, refused, StandardOpenOption.APPEND);
    blockWrites(segment.getFileName().toString());
    blockWrites("undeliverable/2.payload");

    try (DiskQueue queue = openQueue()) {
      waitUntil(() -> results.size() == 2);
      assertThat(queue.listUndeliverableEvents()).hasSize(1);
    }

    assertThat(Files.size(segment)).as("segment bytes").isEqualTo(refused.length);
  }

  @Test
  void keepsSpaceForOverwritesAfterCopiesHaveUsedTheReserve() throws Exception {
    var reserve = new QueueReserve(directory, 1);
    reserve.runAppend(() -> {});
    long capacityBytes = sumFileBytes();
    DiskOperation requireFreeBlock =
        () -> {
          if (sumFileBytes() + 4096 > capacityBytes) {
            throw new IOException("No space left on device");
          }
        };
    DiskOperation copyBlock =
        () -> {
          requireFreeBlock.runOperation();
          Files.write(Files.createTempFile(directory, "copy", null), new byte[4096]);
        };

    // The second round starts with the released reserve.
    for (int round = 0; round < 2; round++) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int index = 0; index < 100; index++) {
                  reserve.runCopy(copyBlock);
                }
              });

      assertThatNoException().isThrownBy(() -> reserve.runWrite(requireFreeBlock));
    }
  }

  @Test
  void keepsReserveAndOneSegmentFreeOfUndeliverableCopies() throws Exception {
    File disk = createDisk(4 << 20);
    var reserve = new QueueReserve(disk, 20 << 20);

    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int index = 0; index < 100; index++) {
                reserve.runSave(65_536, () -> writeBytes(disk, 65_536));
              }
            });

    assertThat(directory).isDirectoryContaining("glob:**/copy*");
    assertThat(directory.resolve("reserve")).hasSize(1088 << 10);
    assertThat(disk.getUsableSpace()).isGreaterThanOrEqualTo(1 << 20);
  }

  @Test
  void resendsIntoTheReserve() throws Exception {
    File disk = createDisk(4 << 20);
    var reserve = new QueueReserve(disk, 20 << 20);
    reserve.runAppend(() -> writeBytes(disk, (int) disk.getUsableSpace()));

    assertThatNoException().isThrownBy(() -> reserve.runResend(1000, () -> writeBytes(disk, 1000)));
  }

  @Test
  void keepsSpaceForSegmentRewriteAfterResends() throws Exception {
    int eventBytes = 16 << 10;
    File disk = createDisk(4 << 20);
    var reserve = new QueueReserve(disk, 20 << 20);
    DiskOperation writeEvent = () -> writeBytes(disk, eventBytes);
    reserve.runAppend(() -> writeBytes(disk, (int) disk.getUsableSpace()));

    // A resend may fail on a full disk. An event that is refused again keeps its new space.
    for (int index = 0; index < 100; index++) {
      var unused = catchThrowable(() -> reserve.runResend(eventBytes, writeEvent));
    }

    assertThat(catchThrowable(() -> reserve.runCopy(writeEvent))).as("segment rewrite").isNull();
  }

  @Test
  void delaysAppendWhileCopyMayFillTheDisk() throws Exception {
    var reserve = new QueueReserve(directory, 1);
    var append =
        new FutureTask<>(
            () -> {
              reserve.runAppend(() -> {});
              return true;
            });
    var thread = new Thread(append);

    reserve.runCopy(
        () -> {
          thread.start();
          while (thread.isAlive() && thread.getState() != Thread.State.BLOCKED) {
            Thread.onSpinWait();
          }
          assertThat(append.isDone()).isFalse();
        });

    assertThat(append.get()).isTrue();
  }

  @Test
  @ExpectedFailure(bug = "queue-copy-on-write", message = "sent payloads")
  void sendsLaterEventWhileNoMarkCanBeWritten() throws Exception {
    setOffline(true);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, new byte[FakeCluster.MAX_PAYLOAD_BYTES + 1]);
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
    }
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append
                        ? refuseRequest(request, ErrorCode.UNAVAILABLE)
                        : null);
    try (DiskQueue queue = openQueue()) {
      waitUntil(
          () ->
              server.inspectCluster(
                  fake ->
                      fake.received.stream()
                          .anyMatch(received -> received.request() instanceof Request.Append)));
      Path segment = findFirstSegment();
      Files.delete(segment);
      Files.createDirectory(segment);
      setOffline(false);
      waitUntil(() -> catchThrowable(() -> queue.waitUntilSent(Duration.ZERO)) != null);
    }

    assertThat(server.getPayloads()).as("sent payloads").containsExactly("b");
  }

  @Test
  void bindsTopicWithoutWritingData() throws Exception {
    blockWrites("topics");
    for (int generation = 0; generation < 3; generation++) {
      try (DiskQueue queue = openQueue()) {
        queue.enqueueEvent(LOG, "new".getBytes(UTF_8));
        assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();

        assertThat(server.getPayloads()).containsExactly("new");
        assertThat(queue.listUndeliverableEvents()).hasSize(generation);
        setOffline(true);
        queue.enqueueEvent(LOG, "old".getBytes(UTF_8));
      }
      server.changeCluster(
          fake -> {
            fake.deleteTopic(LOG.topic());
            fake.createTopic(LOG.topic(), 1);
          });
      setOffline(false);
    }
  }

  @Test
  void sendsEventsOfSegmentWhoseCorruptRecordCannotBeSaved() throws Exception {
    setOffline(true);
    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, "a".getBytes(UTF_8));
      queue.enqueueEvent(LOG, "corrupt".getBytes(UTF_8));
    }
    Path segment = findFirstSegment();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);
    Path undeliverable = Files.createFile(directory.resolve("undeliverable"));
    setOffline(false);

    try (DiskQueue queue = openQueue()) {
      queue.enqueueEvent(LOG, "b".getBytes(UTF_8));
      waitUntil(() -> results.size() == 3);
    }
    assertThat(segment).exists();
    Files.delete(undeliverable);
    try (DiskQueue queue = openQueue()) {
      assertThat(catchThrowable(() -> queue.waitUntilSent(TIMEOUT)))
          .isInstanceOf(QueueDamageException.class);
    }

    assertThat(undeliverable).isDirectoryContaining("glob:**.damaged");
    assertThat(server.getPayloads()).containsExactly("a", "b");
    assertThat(results).filteredOn(AppendResult::isAcknowledged).hasSize(2);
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

  /** Occupies the name of the temporary file through which {@code fileName} is written. */
  private void blockWrites(String fileName) throws IOException {
    Files.createDirectories(directory.resolve(fileName + ".tmp/child"));
  }

  private Path findFirstSegment() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".events"))
          .min(Path::compareTo)
          .orElseThrow();
    }
  }

  private long sumFileBytes() {
    return Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  @SuppressWarnings("serial")
  private File createDisk(long capacityBytes) {
    return new File(directory.toString()) {
      @Override
      public long getUsableSpace() {
        return capacityBytes - sumFileBytes();
      }
    };
  }

  private void writeBytes(File disk, int byteCount) throws IOException {
    if (disk.getUsableSpace() < byteCount) {
      throw new IOException("No space left on device");
    }
    Files.write(Files.createTempFile(directory, "copy", null), new byte[byteCount]);
  }

  private static UndeliverableEvent waitForListedEvent(DiskQueue queue) throws Exception {
    waitUntil(() -> !queue.listUndeliverableEvents().isEmpty());
    return queue.listUndeliverableEvents().get(0);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }
}
