package io.chainlog.protocol;

/**
 * The additions to the responses that a connection requests in {@link Request.Hello}. A node
 * ignores the bits that it does not know.
 */
public record ProtocolOptions(int bits) {
  private static final int ENTRY_EXTENSIONS = 1;
  private static final int EXTENDED_RESPONSES = 2;
  private static final int UNDECIDABLE_REQUESTS = 4;
  private static final int GRANTED_OPTIONS = 8;
  private static final int STREAM_DECLARATIONS = 0x10;
  private static final int QUOTAS = 0x20;
  private static final int SITE_LABEL = 0x40;
  private static final int TRIMMED_GAPS = 0x80;

  /** A node refuses a connection without these, which only the client of release 1.0.0 lacks. */
  public static final ProtocolOptions REQUIRED =
      new ProtocolOptions(ENTRY_EXTENSIONS | EXTENDED_RESPONSES);

  /** A node of release 1.1.0 refuses any further bit, and the client then connects with these. */
  public static final ProtocolOptions RELEASE_1_1 =
      new ProtocolOptions(REQUIRED.bits | UNDECIDABLE_REQUESTS);

  public static final ProtocolOptions ALL =
      new ProtocolOptions(
          RELEASE_1_1.bits
              | GRANTED_OPTIONS
              | STREAM_DECLARATIONS
              | QUOTAS
              | SITE_LABEL
              | TRIMMED_GAPS);

  /** Returns whether {@link ErrorCode#REQUEST_UNDECIDABLE} may be sent. */
  public boolean hasUndecidableRequests() {
    return (bits & UNDECIDABLE_REQUESTS) != 0;
  }

  /**
   * Returns whether {@link Response.Welcome} lists the options that the node has granted, and
   * {@link Response.OffsetRange} the gaps.
   */
  public boolean hasGrantedOptions() {
    return (bits & GRANTED_OPTIONS) != 0;
  }

  /** Returns whether the node takes {@link Request.DeclareStream}, and names the connection. */
  public boolean hasStreamDeclarations() {
    return hasGrantedOptions() && (bits & STREAM_DECLARATIONS) != 0;
  }

  /**
   * Returns whether {@link Response.Throttled}, {@link ErrorCode#QUOTA_EXCEEDED} and {@link
   * Request.DeclareSender} may be sent.
   */
  public boolean hasQuotas() {
    return (bits & QUOTAS) != 0;
  }

  /** Returns whether {@link Response.Welcome} names the server's site. */
  public boolean hasSiteLabel() {
    return hasGrantedOptions() && (bits & SITE_LABEL) != 0;
  }

  /** Returns whether {@link Response.OffsetRange} lists the gaps that a trim has passed. */
  public boolean hasTrimmedGaps() {
    return hasGrantedOptions() && (bits & TRIMMED_GAPS) != 0;
  }

  /** Returns the options that a node of this release grants to a request for these. */
  public ProtocolOptions selectKnownOptions() {
    return new ProtocolOptions(bits & ALL.bits);
  }

  /** Returns the options that a gateway grants. It follows the heads itself. */
  public ProtocolOptions selectGatewayOptions() {
    return new ProtocolOptions(bits & ALL.bits & ~STREAM_DECLARATIONS);
  }

  public boolean isSupported() {
    return (bits & REQUIRED.bits) == REQUIRED.bits;
  }
}
