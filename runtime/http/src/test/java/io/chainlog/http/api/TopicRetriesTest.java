package io.chainlog.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AppendResult.Status;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TopicRetriesTest {
  @Test
  void repeatsAPartlyStoredBatchAndKeepsWhatMayBeStored() {
    var acknowledged = new AppendResult(Status.ACKNOWLEDGED, 0, 1, 0, 1, null, "");
    var unknown = new AppendResult(Status.UNKNOWN, 0, 1, -1, 1, ErrorCode.UNAVAILABLE, "");
    var deleted = new AppendResult(Status.REFUSED, 0, 1, -1, 1, ErrorCode.UNKNOWN_TOPIC, "");
    var overloaded = new AppendResult(Status.REFUSED, 0, 1, -1, 1, ErrorCode.OVERLOADED, "");
    var attempts =
        List.of(
                List.of(deleted, acknowledged, unknown),
                List.of(acknowledged, overloaded, overloaded))
            .iterator();

    assertThat(
            TopicRetries.runAppends(() -> CompletableFuture.completedFuture(attempts.next()))
                .join())
        .containsExactly(acknowledged, acknowledged, unknown);
  }
}
