package io.chainlog.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. It runs, and is reported as skipped if an assertion fails with
 * {@link #message}. It fails for any other failure, and if it passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's id in the README's known issues. */
  String bug();

  /** A part of the message of the assertion that shows the bug. */
  String message();
}
