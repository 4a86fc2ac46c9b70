package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;

/**
 * Who appends, whatever protocol, relay or gateway carries the append.
 *
 * @param credentialId empty without security
 */
@SinceVersion(ClusterVersion.RELEASE_1_2)
public record Sender(String credentialId, String clientId) {
  /** Returns the name by which queues are shared. More client ids give a credential no more. */
  public String getPrincipal() {
    return credentialId.isEmpty() ? clientId : credentialId;
  }
}
