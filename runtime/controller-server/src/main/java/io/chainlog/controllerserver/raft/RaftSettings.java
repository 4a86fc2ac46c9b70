package io.chainlog.controllerserver.raft;

import io.chainlog.transport.HostPort;
import io.chainlog.transport.security.SecurityContext;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis setting that differs from its default. See journal/controller-raft.md. */
final class RaftSettings {
  static final long REQUEST_TIMEOUT_MS = 2000;

  /** The range of election timeouts until a process first meets a candidate or a leader. */
  static final TimeDuration FIRST_TIMEOUT_MIN = toDuration(300);

  static final TimeDuration FIRST_TIMEOUT_MAX = toDuration(600);

  /**
   * Bounds the bytes in flight of a snapshot or a large entry. A status query waits behind those
   * bytes, and {@link PeerChannels} replaces the channel if it misses its deadline.
   */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 128 << 10;

  private RaftSettings() {}

  static RaftProperties createProperties(Path storage, HostPort bind, int snapshotIntervalEntries) {
    var properties = new RaftProperties();
    properties.set(RaftConfigKeys.Rpc.TYPE_KEY, FilteredRpcType.class.getName());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
    GrpcConfigKeys.Server.setHost(properties, bind.host());
    GrpcConfigKeys.Server.setPort(properties, bind.port());
    // With a second stream for heartbeats, every error on one stream leaks the other.
    GrpcConfigKeys.Server.setHeartbeatChannel(properties, false);
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf(FLOW_CONTROL_WINDOW_BYTES));
    configureElections(properties);
    configureLog(properties, snapshotIntervalEntries);
    return properties;
  }

  static Parameters createParameters(RpcFilter filter, SecurityContext security) {
    var parameters = new Parameters();
    parameters.put(RpcFilter.class.getName(), filter, RpcFilter.class);
    var closeListener =
        new ServerTransportFilter() {
          @Override
          public void transportTerminated(Attributes attributes) {
            filter.getLeaderWatch().recordClosedConnection();
          }
        };
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) ->
            (security.getConfig().isEnabled() ? RaftPortLimiter.limitHandshakes(builder) : builder)
                .addTransportFilter(closeListener));
    if (security.getConfig().isEnabled()) {
      // The JDK's provider asks the managers at every handshake, so reloaded files take effect.
      GrpcConfigKeys.TLS.setConf(
          parameters,
          GrpcTlsConfig.newBuilder()
              .setKeyManager(security.createKeyManager())
              .setTrustManager(security.createTrustManager())
              .setMutualTls(true)
              .setSslProvider(SslProvider.JDK)
              .setProtocols("TLSv1.3")
              .build());
    }
    return parameters;
  }

  /**
   * Ratis uses the short first timeout for every election until one ends, and reads it each time.
   * The maximum changes first, so that it is never below the minimum.
   */
  static void extendFirstElectionTimeout(RaftProperties properties) {
    Rpc.setFirstElectionTimeoutMax(properties, Rpc.timeoutMax(properties));
    Rpc.setFirstElectionTimeoutMin(properties, Rpc.timeoutMin(properties));
  }

  private static void configureElections(RaftProperties properties) {
    // The two syncs of a vote must fit in this timeout. LeaderWatch notices a lost leader sooner.
    Rpc.setTimeoutMin(properties, toDuration(1000));
    Rpc.setTimeoutMax(properties, toDuration(REQUEST_TIMEOUT_MS));
    Rpc.setFirstElectionTimeoutMin(properties, FIRST_TIMEOUT_MIN);
    Rpc.setFirstElectionTimeoutMax(properties, FIRST_TIMEOUT_MAX);
    Rpc.setRequestTimeout(properties, toDuration(REQUEST_TIMEOUT_MS));
    // By default a leader that lost its majority does not campaign for 10 s.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(1000));
    // By default a pause of 60 s closes the server.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, toDuration(10_000));
    // By default the leader contacts a follower that was down only every 1 to 5 s.
    Log.Appender.setRetryPolicy(properties, "1ms,3, 100ms," + Integer.MAX_VALUE);
  }

  private static void configureLog(RaftProperties properties, int snapshotIntervalEntries) {
    // A metadata entry after each commit doubles the syncs, and delays the next command by one.
    Log.setLogMetadataEnabled(properties, false);
    // With this on, a follower acknowledges and drops a batch that starts where a pending one does.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    // Otherwise Ratis truncates a segment at a read error. RaftFiles has removed a torn write.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(1024L * snapshotIntervalEntries));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(256 << 10));
    // By default a follower that is down keeps every log from being purged.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
