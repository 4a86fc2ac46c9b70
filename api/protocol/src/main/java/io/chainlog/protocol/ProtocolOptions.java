package io.chainlog.protocol;

/**
 * The additions to the responses that a connection requests in {@link Request.Hello}. A node
 * ignores the bits that it does not know.
 */
public record ProtocolOptions(int bits) {
  private static final int ENTRY_EXTENSIONS = 1;
  private static final int EXTENDED_RESPONSES = 2;
  private static final int UNDECIDABLE_REQUESTS = 4;

  /** A node refuses a connection without these, which only the client of release 1.0.0 lacks. */
  public static final ProtocolOptions REQUIRED =
      new ProtocolOptions(ENTRY_EXTENSIONS | EXTENDED_RESPONSES);

  /** A node of release 1.1.0 refuses any further bit. */
  public static final ProtocolOptions ALL =
      new ProtocolOptions(REQUIRED.bits | UNDECIDABLE_REQUESTS);

  /** Returns whether {@link ErrorCode#REQUEST_UNDECIDABLE} may be sent. */
  public boolean hasUndecidableRequests() {
    return (bits & UNDECIDABLE_REQUESTS) != 0;
  }

  public boolean isSupported() {
    return (bits & REQUIRED.bits) == REQUIRED.bits;
  }
}
