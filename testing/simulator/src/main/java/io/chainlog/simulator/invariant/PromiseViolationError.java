package io.chainlog.simulator.invariant;

/** A simulated run broke a promise. The message starts with the name of the promise. */
public final class PromiseViolationError extends AssertionError {
  private static final long serialVersionUID = 1L;

  public PromiseViolationError(String promise, String detail) {
    super(promise + ": " + detail);
  }
}
