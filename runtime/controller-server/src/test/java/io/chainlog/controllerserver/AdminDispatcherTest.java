package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.transport.EventLoopScheduler;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class AdminDispatcherTest {
  /** The event loop of an {@link EmbeddedChannel} runs no task unless it is told to. */
  @Test
  void refusesStatusRequestsBeyondLimitWhileCoreIsBusy() {
    var scheduler = new EventLoopScheduler(new EmbeddedChannel().eventLoop(), _ -> {});
    var dispatcher = new AdminDispatcher(new CoreDriver(scheduler, false, _ -> {}));
    for (int sequence = 0; sequence <= StatusQueue.MAX_DISTINCT_REQUESTS; sequence++) {
      assertThat(dispatcher.dispatchCall(new AdminCall(new AdminRequest.GetStatus(sequence))))
          .isNotDone();
    }

    assertThat(dispatcher.dispatchCall(new AdminCall(new AdminRequest.GetStatus(1000))))
        .isCompletedWithValueMatching(
            reply -> reply.createMessage(1).toString().contains("UNAVAILABLE"));
  }
}
