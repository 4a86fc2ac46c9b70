package io.chainlog.gateway;

import java.util.ArrayDeque;

/**
 * The bytes that one log has in flight to its head in one class of traffic, and the streams that
 * wait for their turn (G6). Each class has the whole credit, so neither can starve the other.
 */
final class CreditWindow {
  enum Kind {
    /** The first few kilobytes that a stream has in flight. */
    SPARSE,
    BULK
  }

  final ArrayDeque<RelayStream> waitingStreams = new ArrayDeque<>();
  long inFlightBytes;
}
