package io.chainlog.replication.append;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UncommittedEntriesTest {
  private final List<Long> acknowledgedOffsets = new ArrayList<>();
  private final ClientConnection connection =
      new ClientConnection() {
        @Override
        public DeclaredEpochs getDeclaredEpochs() {
          return new DeclaredEpochs();
        }

        @Override
        public AppendLoad getAppendLoad() {
          return new AppendLoad();
        }

        @Override
        public void sendResponse(Response response) {
          throw new AssertionError("unexpected " + response);
        }

        @Override
        public void sendAcknowledgement(int correlationId, long requestId, long offset) {
          acknowledgedOffsets.add(offset);
        }

        @Override
        public DroppedAppends getDroppedAppends() {
          return new DroppedAppends();
        }

        @Override
        public boolean isWritable() {
          return true;
        }
      };

  @Test
  void freesTheSlotsOfCommittedEntries() {
    var entries = new UncommittedEntries(0);
    var append = new AppendView();
    for (int requestId = 0; requestId <= 100_000; requestId++) {
      byte[] entry = EntryFormat.encodeEntry(new byte[] {'a'}, requestId, new byte[0]);
      entries.addEntry(connection, append.wrapEntry(0, 0, -1, entry, 0), entry, 0);
    }
    entries.acknowledgeEntries(100_000);
    assertThat(entries.getCapacity()).isLessThan(20_000);
    entries.shrinkCapacity();
    assertThat(entries.getCapacity()).isLessThan(100);
    assertThat(entries.findOffset(append, 100_000)).isEqualTo(100_000);
    assertThat(entries.findOffset(append, 99_999)).isEqualTo(UncommittedEntries.NOT_FOUND);
  }

  @Test
  void agreesWithAMapWhileTheRingGrowsAndWraps() {
    var random = new Random(1);
    long firstOffset = Integer.MAX_VALUE - 5000L;
    var entries = new UncommittedEntries(firstOffset);
    var expectedOffsets = new HashMap<String, Long>();
    for (int step = 0; step < 20_000; step++) {
      String clientId = "client-" + random.nextInt(30);
      long requestId = random.nextInt(100);
      byte[] entry = EntryFormat.encodeEntry(clientId.getBytes(UTF_8), requestId, new byte[1]);
      AppendView append = new AppendView().wrapEntry(step, 0, -1, entry, 0);
      String key = clientId + "/" + requestId;

      assertThat(entries.findOffset(append, requestId))
          .isEqualTo(expectedOffsets.getOrDefault(key, UncommittedEntries.NOT_FOUND));

      if (expectedOffsets.putIfAbsent(key, entries.getEndOffset()) == null) {
        entries.addEntry(connection, append, entry, 0);
      }
      if (random.nextInt(200) == 0) {
        long commitOffset = random.nextLong(entries.getFirstOffset(), entries.getEndOffset() + 1);
        entries.acknowledgeEntries(commitOffset);
        expectedOffsets.values().removeIf(offset -> offset < commitOffset);
      }
    }
    assertThat(acknowledgedOffsets)
        .isNotEmpty()
        .isEqualTo(LongStream.range(firstOffset, entries.getFirstOffset()).boxed().toList());
  }
}
