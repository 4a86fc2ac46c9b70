package io.chainlog.cluster;

import io.chainlog.protocol.Addresses;
import io.chainlog.protocol.SiteNames;
import java.util.stream.Stream;

/**
 * One run of a gateway process, with its advertised addresses ({@code host:port}). An absent
 * address or label is empty.
 *
 * @param incarnation random at every start
 * @param peerAddress where other gateways probe it
 * @param latestVersion the highest {@link ClusterVersion} that its release supports
 */
public record GatewayDescriptor(
    String gatewayId,
    long incarnation,
    String clientAddress,
    String httpAddress,
    String kafkaAddress,
    String peerAddress,
    String site,
    int latestVersion) {
  /** Throws {@link IllegalArgumentException} unless every node can use the values. */
  public void checkValues() {
    NodeIdentity.checkId("gateway", gatewayId);
    if (!site.isEmpty()) {
      SiteNames.checkLabel(site);
    }
    checkAddress(clientAddress);
    checkAddress(peerAddress);
    Stream.of(httpAddress, kafkaAddress)
        .filter(address -> !address.isEmpty())
        .forEach(GatewayDescriptor::checkAddress);
  }

  private static void checkAddress(String address) {
    if (address.length() > 300 || Addresses.parseAddress(address).getPort() == 0) {
      throw new IllegalArgumentException(
          "a gateway address needs at most 300 characters and a port");
    }
  }
}
