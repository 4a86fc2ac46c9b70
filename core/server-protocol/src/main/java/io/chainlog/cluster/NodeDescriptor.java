package io.chainlog.cluster;

/**
 * A node's identity, advertised addresses ({@code host:port}) and placement labels. An absent label
 * or HTTP address is empty.
 */
public record NodeDescriptor(
    NodeIdentity identity,
    String clientAddress,
    String peerAddress,
    String httpAddress,
    String host,
    String rack) {}
