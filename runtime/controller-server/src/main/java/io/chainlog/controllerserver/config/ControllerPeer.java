package io.chainlog.controllerserver.config;

import io.chainlog.transport.HostPort;
import io.chainlog.transport.ListenAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A controller and its advertised addresses ({@code host:port}).
 *
 * @param pollAddress where nodes reach it
 * @param raftAddress where other controllers reach it
 */
public record ControllerPeer(String id, String pollAddress, String raftAddress) {
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern SYNTAX = Pattern.compile("([^=]+)=(.+):([0-9]+):([0-9]+)");

  public ControllerPeer {
    if (!ID.matcher(id).matches()) {
      throw new IllegalArgumentException("controller id must match " + ID + ", got '" + id + "'");
    }
    pollAddress = normalizeAddress(pollAddress);
    raftAddress = normalizeAddress(raftAddress);
  }

  /** Parses {@code ID=HOST:POLL_PORT:RAFT_PORT}. */
  public static ControllerPeer parsePeer(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "controller must be ID=HOST:POLL_PORT:RAFT_PORT, got '" + text + "'");
    }
    String host = matcher.group(2);
    return new ControllerPeer(
        matcher.group(1), host + ":" + matcher.group(3), host + ":" + matcher.group(4));
  }

  private static String normalizeAddress(String address) {
    HostPort advertised = ListenAddress.parseAddresses(address, null).advertised();
    return advertised.toString();
  }
}
