package io.chainlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ErrorCodeTest {
  /** The options that the client of format version 2 requests. */
  private static final ProtocolOptions EXTENDED = new ProtocolOptions(3);

  @Test
  void sendsAnUndecidableRequestOnlyToClientsThatKnowIt() {
    ErrorCode code = ErrorCode.REQUEST_UNDECIDABLE;

    assertThat(code.convertCode(ProtocolOptions.ALL)).isEqualTo(code);
    assertThat(code.convertCode(EXTENDED)).isEqualTo(ErrorCode.PAYLOAD_TOO_LARGE);
    assertThat(ErrorCode.OFFSET_LOST.convertCode(EXTENDED)).isEqualTo(ErrorCode.OFFSET_LOST);
  }

  @Test
  void sendsACorruptArchiveToEarlierClientsAsAFinalError() {
    ErrorCode code = ErrorCode.ARCHIVE_CORRUPT;

    assertThat(code.convertCode(ProtocolOptions.ALL)).isEqualTo(code);
    assertThat(code.convertCode(ProtocolOptions.RELEASE_1_1))
        .isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
  }

  @Test
  void sendsAnExceededQuotaToEarlierClientsAsBackpressure() {
    ErrorCode code = ErrorCode.QUOTA_EXCEEDED;

    assertThat(code.convertCode(ProtocolOptions.ALL)).isEqualTo(code);
    assertThat(code.convertCode(ProtocolOptions.RELEASE_1_1)).isEqualTo(ErrorCode.OVERLOADED);
  }
}
