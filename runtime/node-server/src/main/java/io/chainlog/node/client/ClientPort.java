package io.chainlog.node.client;

import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.metrics.EventCounts;
import io.chainlog.transport.security.CertificateRole;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the client connections of a node or a gateway share.
 *
 * @param roundInterval see {@link RoundPacer}
 * @param clusterId 0 until the process has joined a cluster
 * @param topicGeneration that of the chain table
 * @param handshakeGroup accepts and authenticates clients
 */
public record ClientPort(
    String serverId,
    String site,
    CertificateRole role,
    ListenAddress address,
    int connectionLimit,
    int maxPayloadBytes,
    Duration roundInterval,
    AtomicLong clusterId,
    AtomicLong topicGeneration,
    Sockets sockets,
    NodeInstrumentation instrumentation,
    EventLoopGroup handshakeGroup,
    EventCounts<ErrorCode> refusals) {
  public static ClientPort createPort(NodeRuntime runtime) {
    NodeConfig config = runtime.config();
    return new ClientPort(
        config.nodeId(),
        config.site(),
        CertificateRole.MEMBER,
        config.clientAddress(),
        config.computeConnectionLimits().clientLimit(),
        config.maxPayloadBytes(),
        config.roundInterval(),
        runtime.clusterId(),
        runtime.topicGeneration(),
        runtime.sockets(),
        runtime.instrumentation(),
        runtime.handshakeGroup(),
        runtime.refusals());
  }
}
