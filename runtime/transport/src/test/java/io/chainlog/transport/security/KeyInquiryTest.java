package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class KeyInquiryTest {
  private static final CredentialVerdict ACCEPTANCE = new CredentialVerdict(1, 0, null);
  private static final CredentialVerdict REFUSAL =
      new CredentialVerdict(
          1, 0, new AuthenticationException(AuthenticationException.Reason.UNKNOWN_KEY, "unknown"));

  private final KeyInquiry inquiry = new KeyInquiry(List.of(REFUSAL));

  @Test
  void replacesAVerifierThatAnotherNodeContradicts() {
    inquiry.recordVerdict(7, ACCEPTANCE);

    assertThat(inquiry.findBetterNode()).isEqualTo(7);
  }

  @Test
  void refusesARetiredKeyThatOnlyOneOutdatedNodeAccepts() {
    inquiry.recordVerdict(7, ACCEPTANCE);
    inquiry.recordVerdict(8, REFUSAL);

    assertThat(inquiry.findBetterNode()).isEqualTo(-1);
    assertThat(getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void makesAnUnconfirmedRefusalRetryable() {
    assertThat(inquiry.areAllConfirmed()).isFalse();
    assertThat(getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private ErrorCode getErrorCode() {
    return Objects.requireNonNull(inquiry.listVerdicts().getFirst().refusal()).getErrorCode();
  }
}
