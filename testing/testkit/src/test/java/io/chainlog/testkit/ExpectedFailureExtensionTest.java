package io.chainlog.testkit;

import static io.chainlog.testkit.ExpectedFailureExtension.isNamedAssertion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.junit.jupiter.api.Test;

class ExpectedFailureExtensionTest {
  private static final String DESCRIPTION = "logId=";

  private final AssertionError namedFailure =
      catchThrowableOfType(AssertionError.class, () -> assertThat(1).as("logId=%d", 3).isZero());

  @Test
  void acceptsTheNamedAssertion() {
    assertThat(isNamedAssertion(namedFailure, DESCRIPTION)).isTrue();
  }

  @Test
  void rejectsABrokenPromiseThatContainsTheDescription() {
    var violation = new AssertionError("P6: node0 and node1 both act as head of logId=0");

    assertThat(isNamedAssertion(violation, DESCRIPTION)).isFalse();
  }

  @Test
  void rejectsAnotherAssertionWhoseValueContainsTheDescription() {
    AssertionError failure =
        catchThrowableOfType(
            AssertionError.class, () -> assertThat("[logId=0]").as("violations").isEmpty());

    assertThat(isNamedAssertion(failure, DESCRIPTION)).isFalse();
  }

  @Test
  void rejectsTheNamedAssertionWithAFailureOfAClosedResource() {
    namedFailure.addSuppressed(new AssertionError("an acknowledged entry is missing"));

    assertThat(isNamedAssertion(namedFailure, DESCRIPTION)).isFalse();
  }
}
