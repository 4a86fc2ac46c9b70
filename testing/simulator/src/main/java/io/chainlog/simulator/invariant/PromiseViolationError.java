package io.chainlog.simulator.invariant;

/**
 * A simulated run broke a promise. The message starts with the name of the promise. It is no {@link
 * AssertionError}, so that nothing that expects a failed assertion can accept it.
 */
public final class PromiseViolationError extends Error {
  private static final long serialVersionUID = 1L;

  public PromiseViolationError(String promise, String detail) {
    super(promise + ": " + detail);
  }
}
