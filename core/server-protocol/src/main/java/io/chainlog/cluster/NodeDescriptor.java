package io.chainlog.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.wire.SinceVersion;

/**
 * A node's identity, advertised addresses ({@code host:port}) and placement labels. An absent label
 * or gateway address is empty.
 *
 * @param directoryFingerprint differs between a data directory and a file-by-file copy of it; 0 if
 *     unknown
 */
public record NodeDescriptor(
    NodeIdentity identity,
    String clientAddress,
    String peerAddress,
    String httpAddress,
    String host,
    String rack,
    @JsonProperty(defaultValue = "\"\"") String kafkaAddress,
    @JsonProperty(defaultValue = "0") long directoryFingerprint,
    @SinceVersion(ClusterVersion.RELEASE_1_2) String site) {
  @JsonCreator
  public NodeDescriptor {}

  public NodeDescriptor(
      NodeIdentity identity,
      String clientAddress,
      String peerAddress,
      String httpAddress,
      String host,
      String rack) {
    this(identity, clientAddress, peerAddress, httpAddress, host, rack, "", 0, "");
  }

  public NodeDescriptor withSite(String value) {
    return new NodeDescriptor(
        identity,
        clientAddress,
        peerAddress,
        httpAddress,
        host,
        rack,
        kafkaAddress,
        directoryFingerprint,
        value);
  }

  /** Rack labels may repeat in different sites. */
  public boolean sharesRack(NodeDescriptor other) {
    return !rack.isEmpty()
        && rack.equals(other.rack)
        && (site.isEmpty() || other.site.isEmpty() || site.equals(other.site));
  }

  public boolean sharesAddress(NodeDescriptor other) {
    return peerAddress.equals(other.peerAddress) || clientAddress.equals(other.clientAddress);
  }

  /** Returns whether nothing shows that {@code other} has another address or data directory. */
  public boolean sharesAddressAndDirectory(NodeDescriptor other) {
    return sharesAddress(other) && sharesDirectory(other);
  }

  /** Returns whether nothing shows that {@code other} runs on other files. */
  public boolean sharesDirectory(NodeDescriptor other) {
    return directoryFingerprint == other.directoryFingerprint
        || directoryFingerprint == 0
        || other.directoryFingerprint == 0;
  }
}
