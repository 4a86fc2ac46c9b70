package io.chainlog.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.LogName;
import io.chainlog.kafka.data.RetainedReads.Position;
import io.chainlog.kafka.data.RetainedReads.Read;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AwaitedReadsTest {
  @Test
  void keepsOnlyUnfinishedReadsAfterAFailedRepetition() {
    AwaitedReads reads = AwaitedReads.getInstance(new EmbeddedChannel());
    var position = new Position(1, 1, 0, 0);
    var missedLog = new LogName("parcels", 0);
    var pendingLog = new LogName("parcels", 1);
    reads.addRead(missedLog, position, CompletableFuture.completedFuture(new Read(0, List.of())));
    reads.addRead(pendingLog, position, new CompletableFuture<>());

    reads.removeAnsweredReads();

    assertThat(reads.findRead(missedLog, position)).isNull();
    assertThat(reads.findRead(pendingLog, position)).isNotNull();
  }
}
