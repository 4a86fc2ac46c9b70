package io.chainlog.protocol;

/**
 * The additions to the protocol that a connection requests in {@link Request.Hello}. A connection
 * with {@link #NONE} receives only the frames, batches and error codes of release 1.0.0, whose
 * client rejects anything else. A node accepts every request on every connection.
 */
public record ProtocolOptions(int bits) {
  private static final int ENTRY_EXTENSIONS = 1;
  private static final int EXTENDED_RESPONSES = 2;
  private static final int UNDECIDABLE_REQUESTS = 4;

  public static final ProtocolOptions NONE = new ProtocolOptions(0);
  public static final ProtocolOptions ALL =
      new ProtocolOptions(ENTRY_EXTENSIONS | EXTENDED_RESPONSES | UNDECIDABLE_REQUESTS);

  /** Returns whether entries are sent with their {@link EntryExtension}. */
  public boolean hasEntryExtensions() {
    return (bits & ENTRY_EXTENSIONS) != 0;
  }

  /** Returns whether the response types, trailing fields and error codes of 1.1 may be sent. */
  public boolean hasExtendedResponses() {
    return (bits & EXTENDED_RESPONSES) != 0;
  }

  /** Returns whether {@link ErrorCode#REQUEST_UNDECIDABLE} may be sent. */
  public boolean hasUndecidableRequests() {
    return (bits & UNDECIDABLE_REQUESTS) != 0;
  }

  public boolean isSupported() {
    return (bits & ~ALL.bits) == 0;
  }
}
