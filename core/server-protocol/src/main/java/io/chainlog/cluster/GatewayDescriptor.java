package io.chainlog.cluster;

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
    int latestVersion) {}
