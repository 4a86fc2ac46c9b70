package io.chainlog.simulator.archive;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code inside a simulation. Its thread and the event loop's thread alternate, so the
 * order of all steps stays a function of the seed.
 */
public final class Coroutine {
  /** Unwinds the stack of a killed coroutine. */
  private static final class KilledError extends Error {
    private static final long serialVersionUID = 1L;
  }

  private final Semaphore coroutineTurn = new Semaphore(0);
  private final Semaphore loopTurn = new Semaphore(0);
  private boolean isKilled;
  private boolean isFinished;
  private @Nullable Throwable failure;

  /** Runs {@code body} until it first suspends. */
  public void startBody(Runnable body) {
    Thread.ofPlatform().daemon().start(() -> runBody(body));
    awaitSuspension();
  }

  /** Called by the body. Returns after {@link #resumeBody}. */
  public void suspendBody() {
    if (!isKilled) {
      loopTurn.release();
      coroutineTurn.acquireUninterruptibly();
    }
    if (isKilled) {
      throw new KilledError();
    }
  }

  /** Runs the body until it suspends again, and rethrows its failure. */
  public void resumeBody() {
    if (!isFinished) {
      coroutineTurn.release();
      awaitSuspension();
    }
  }

  public void killBody() {
    isKilled = true;
    resumeBody();
  }

  public boolean isFinished() {
    return isFinished;
  }

  private void runBody(Runnable body) {
    try {
      body.run();
    } catch (RuntimeException | Error thrown) {
      failure = thrown instanceof KilledError ? null : thrown;
    }
    isFinished = true;
    loopTurn.release();
  }

  private void awaitSuspension() {
    loopTurn.acquireUninterruptibly();
    if (failure != null) {
      throw new AssertionError("a coroutine has failed: " + failure, failure);
    }
  }
}
