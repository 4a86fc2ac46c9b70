package io.chainlog.testkit;

import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Inverts the result of a test that has the annotation {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure expected =
        Objects.requireNonNull(method.getExecutable().getAnnotation(ExpectedFailure.class));
    try {
      invocation.proceed();
    } catch (AssertionError e) {
      if (isNamedAssertion(e, expected.message())) {
        throw new TestAbortedException("bug=" + expected.bug() + " is open", e);
      }
      throw e;
    }
    throw new AssertionError(
        "the test of bug=" + expected.bug() + " passes; remove its @ExpectedFailure");
  }

  /** AssertJ puts the description first. A cause or a suppressed error is a second failure. */
  static boolean isNamedAssertion(AssertionError failure, String description) {
    return String.valueOf(failure.getMessage()).startsWith("[" + description)
        && failure.getCause() == null
        && failure.getSuppressed().length == 0;
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }
}
