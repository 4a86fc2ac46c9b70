package io.chainlog.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. It runs, and is reported as skipped if the one assertion fails
 * that {@link #message} names. It fails for any other failure, such as a broken promise, and if it
 * passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's name in {@code docs/known-issues.md}. */
  String bug();

  /** The start of the description, given with {@code as}, of the assertion that shows the bug. */
  String message();
}
