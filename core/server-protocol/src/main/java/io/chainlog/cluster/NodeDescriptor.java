package io.chainlog.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A node's identity, advertised addresses ({@code host:port}) and placement labels. An absent label
 * or gateway address is empty.
 */
public record NodeDescriptor(
    NodeIdentity identity,
    String clientAddress,
    String peerAddress,
    String httpAddress,
    String host,
    String rack,
    @JsonProperty(defaultValue = "\"\"") String kafkaAddress) {
  @JsonCreator
  public NodeDescriptor {}

  public NodeDescriptor(
      NodeIdentity identity,
      String clientAddress,
      String peerAddress,
      String httpAddress,
      String host,
      String rack) {
    this(identity, clientAddress, peerAddress, httpAddress, host, rack, "");
  }

  public boolean sharesAddress(NodeDescriptor other) {
    return peerAddress.equals(other.peerAddress) || clientAddress.equals(other.clientAddress);
  }
}
