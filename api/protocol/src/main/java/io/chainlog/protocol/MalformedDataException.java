package io.chainlog.protocol;

/** Bytes from a socket or a file that do not follow their format or fail their checksum. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String message) {
    super(message);
  }
}
