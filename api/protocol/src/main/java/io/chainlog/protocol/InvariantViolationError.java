package io.chainlog.protocol;

/** A defect in chainlog. The process stops, because its state can no longer be trusted. */
public final class InvariantViolationError extends Error {
  private static final long serialVersionUID = 1L;

  public InvariantViolationError(String message) {
    super(message);
  }
}
