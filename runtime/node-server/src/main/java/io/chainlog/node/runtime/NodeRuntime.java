package io.chainlog.node.runtime;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.metrics.EventCounts;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the network components of a node share.
 *
 * @param backgroundLoop accepts and authenticates peers, and relays admin requests
 * @param copyLoop carries the connections of copies
 * @param echoLoop returns the echoes of peers, and must do nothing else
 * @param handshakeGroup accepts and authenticates clients
 * @param clusterId 0 until the node has joined a cluster
 * @param topicGeneration that of the chain table, for threads other than the core loop
 */
public record NodeRuntime(
    NodeConfig config,
    NodeIdentity identity,
    AtomicLong clusterId,
    AtomicLong topicGeneration,
    Sockets sockets,
    NodeInstrumentation instrumentation,
    NodeLoop coreLoop,
    EventLoop backgroundLoop,
    EventLoop copyLoop,
    EventLoop echoLoop,
    EventLoopGroup handshakeGroup,
    EventCounts<ErrorCode> refusals) {}
