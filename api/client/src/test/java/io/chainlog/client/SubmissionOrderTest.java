package io.chainlog.client;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The order of appends that several threads submit (P7), and the buffer in which they wait. */
@Timeout(60)
class SubmissionOrderTest {
  private final LoopbackServer server = new LoopbackServer();
  private final ChainlogClient client =
      ChainlogClient.connect(server.createOptions().setBufferBytes(3000).build(), "truck");

  @AfterEach
  void stopServer() {
    client.closeImmediately();
    server.close();
  }

  private List<Long> getRequestIds() {
    return server.inspectCluster(fake -> fake.getLog(LOG.topic(), 0).getRequestIds());
  }

  private void refuseFirstRequestId(ErrorCode code) {
    server.changeCluster(
        fake ->
            fake.script =
                request ->
                    request instanceof Request.Append append
                            && EntryFormat.getRequestId(append.entry(), 0) == 1
                        ? FakeCluster.refuseRequest(request, code)
                        : null);
  }

  private CompletableFuture<AppendResult> appendOnAnotherThread(long requestId) {
    return CompletableFuture.supplyAsync(
            () -> List.of(client.append(LOG, requestId, new byte[1])),
            task -> new Thread(task).start())
        .join()
        .get(0);
  }

  @Test
  void ordersACallOnTheEventLoopAfterAQueuedOne() throws Exception {
    var results =
        client
            .getEventLoop()
            .submit(() -> List.of(appendOnAnotherThread(1), client.append(LOG, 2, new byte[1])))
            .get();

    assertThat(results).extracting(result -> result.join().offset()).containsExactly(0L, 1L);
  }

  @Test
  void refusesAnAppendOfAnotherThreadUntilTheFailedCallbackHasReturned() {
    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);
    var failure = new CompletableFuture<AppendResult>();
    var concurrent = failure.thenCompose(result -> appendOnAnotherThread(2));

    client.append(LOG, 1, new byte[1], failure::complete);

    assertThat(concurrent.join().errorCode()).isEqualTo(ErrorCode.PREDECESSOR_MISSING);
    assertThat(client.append(LOG, 3, new byte[1]).join().offset()).isZero();
  }

  @Test
  void acceptsAllAppendsOfAThreadThatARunningCallbackHasNotified() {
    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);
    var failure = new CompletableFuture<AppendResult>();
    var second = new AtomicReference<CompletableFuture<AppendResult>>();
    var isSubmitting = new AtomicBoolean();
    Thread submitter = Thread.currentThread();
    client.append(
        LOG,
        1,
        new byte[1],
        result -> {
          failure.complete(result);
          while (second.get() == null
              && !(isSubmitting.get() && submitter.getState() == Thread.State.TIMED_WAITING)) {
            Thread.onSpinWait();
          }
        });

    failure.join();
    isSubmitting.set(true);
    second.set(client.append(LOG, 2, new byte[1]));

    assertThat(second.get().join().offset()).isZero();
  }

  /** A later result would let the notified thread submit an append that passes the refused one. */
  @Test
  void refusesSynchronouslyWhileACallbackThatHasNotifiedTheCallerIsBlocked() {
    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);
    var failure = new CompletableFuture<AppendResult>();
    var release = new CompletableFuture<Boolean>();
    client.append(
        LOG,
        1,
        new byte[1],
        result -> {
          failure.complete(result);
          release.join();
        });
    failure.join();

    var second = client.append(LOG, 2, new byte[1]);
    boolean wasDone = second.isDone();
    release.complete(true);

    assertThat(wasDone).isTrue();
    assertThat(second.join().errorCode()).isEqualTo(ErrorCode.PREDECESSOR_MISSING);
  }

  @Test
  void reportsRefusalsInOrderIfTheCallbackWaitsForALockOfTheCaller() {
    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);
    var started = new CompletableFuture<Boolean>();
    var results = new ArrayList<AppendResult>();
    CompletableFuture<Void> second;
    synchronized (results) {
      client.append(
          LOG,
          1,
          new byte[1],
          result -> {
            started.complete(true);
            synchronized (results) {
              results.add(result);
            }
          });
      started.join();
      second = client.append(LOG, 2, new byte[1]).thenAccept(results::add);
    }
    second.join();

    assertThat(results)
        .extracting(AppendResult::errorCode)
        .containsExactly(ErrorCode.REQUEST_ID_REUSED, ErrorCode.PREDECESSOR_MISSING);
  }

  @Test
  void acceptsAnAppendOfAnotherThreadOnceTheFailedFutureIsDone() {
    refuseFirstRequestId(ErrorCode.UNAVAILABLE);
    var later = client.append(LOG, 1, new byte[1]).thenCompose(result -> appendOnAnotherThread(2));

    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);

    assertThat(later.join().offset()).isZero();
  }

  @Test
  void refusesAnAppendThatWaitedForTheSpaceOfAFailedOne() {
    refuseFirstRequestId(ErrorCode.UNAVAILABLE);
    client.append(LOG, 1, new byte[2000], result -> {});
    var blocked = new CompletableFuture<AppendResult>();
    var thread = new Thread(() -> client.append(LOG, 2, new byte[2000], blocked::complete));
    thread.start();
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);

    assertThat(blocked.join().errorCode()).isEqualTo(ErrorCode.PREDECESSOR_MISSING);
    assertThat(getRequestIds()).isEmpty();
  }

  @Test
  void appendsToOtherLogsWhileOneLogHasFilledItsBuffer() {
    refuseFirstRequestId(ErrorCode.UNAVAILABLE);
    var waiting = client.append(LOG, 1, new byte[3000]);

    var results =
        LongStream.range(2, 50)
            .mapToObj(id -> client.append(new LogName(LOG.topic(), 1), id, new byte[500]))
            .toList();

    assertThat(results).allMatch(result -> result.join().isAcknowledged());
    assertThat(waiting).isNotDone();
  }

  @Test
  void appendsFromAnInterruptedThreadAndAfterACallbackThrewAnError() {
    Thread.currentThread().interrupt();
    client.append(
        LOG,
        1,
        new byte[1],
        result -> {
          Thread.currentThread().interrupt();
          throw new StackOverflowError();
        });

    assertThat(Thread.interrupted()).isTrue();
    assertThat(client.append(LOG, 2, new byte[1]).join().attemptCount()).isEqualTo(1);
    assertThat(getRequestIds()).containsExactly(1L, 2L);
  }

  @Test
  void rejectsAWaitForADependentFutureOnTheEventLoop() {
    var call =
        client
            .getEventLoop()
            .submit(() -> client.getLatestOffset(LOG).thenApply(offset -> offset + 1).join());

    assertThatThrownBy(call::get).hasCauseInstanceOf(IllegalStateException.class);
    assertThat(client.getLatestOffset(LOG).join()).isZero();
  }

  @Test
  void refusesTheSuccessorOfARepeatThatWasSubmittedUnderTheLockOfItsCallback() {
    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);
    var failure = new CompletableFuture<AppendResult>();
    var loopPaused = new CompletableFuture<Boolean>();
    var loopResumed = new CompletableFuture<Boolean>();
    var lock = new Object();
    CompletableFuture<AppendResult> second;
    synchronized (lock) {
      client.append(
          LOG,
          1,
          new byte[1],
          result -> {
            failure.complete(result);
            synchronized (lock) {
              lock.notifyAll();
            }
          });
      failure.join();
      // Separates the return of the callback from the refusal of the second append.
      client
          .getEventLoop()
          .execute(
              () -> {
                loopPaused.complete(true);
                loopResumed.join();
              });
      second = client.append(LOG, 2, new byte[1]);
    }
    loopPaused.join();
    var third = client.append(LOG, 3, new byte[1]);
    var otherLog = client.append(new LogName(LOG.topic(), 1), 3, new byte[1]);
    loopResumed.complete(true);

    assertThat(second.join().errorCode()).isEqualTo(ErrorCode.PREDECESSOR_MISSING);
    assertThat(third.join().errorCode()).isEqualTo(ErrorCode.PREDECESSOR_MISSING);
    assertThat(otherLog.join().isAcknowledged()).isTrue();
    assertThat(client.append(LOG, 2, new byte[1]).join().offset()).isZero();
  }

  @Test
  void keepsTheOrderOfCallbacksThatRepeatTheirAppendAfterWaitingForALock() {
    refuseFirstRequestId(ErrorCode.REQUEST_ID_REUSED);
    var started = new CompletableFuture<Boolean>();
    var lastRepeat = new CompletableFuture<AppendResult>();
    var lock = new Object();
    synchronized (lock) {
      client.append(
          LOG,
          1,
          new byte[1],
          result -> {
            started.complete(true);
            synchronized (lock) {
              client.append(LOG, 11, new byte[1], repeat -> {});
            }
          });
      started.join();
      client.append(LOG, 2, new byte[1], result -> client.append(LOG, 12, new byte[1], r -> {}));
      client.append(
          LOG, 3, new byte[1], result -> client.append(LOG, 13, new byte[1], lastRepeat::complete));
    }

    assertThat(lastRepeat.join().isAcknowledged()).isTrue();
    assertThat(getRequestIds()).containsExactly(11L, 12L, 13L);
  }
}
