package io.chainlog.node.client;

import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.transport.security.Credential;

/**
 * What a client's handshake has established.
 *
 * @param keyGeneration that of the credential keys before {@code token} was verified
 * @param topicGeneration the generation in which the client resolves its log ids
 * @param isInternal whether the connection is to the peer port
 */
public record ClientSession(
    String token,
    Credential credential,
    int keyGeneration,
    long topicGeneration,
    ProtocolOptions options,
    int maxPayloadBytes,
    boolean isInternal) {
  String formatGenerationChange() {
    return "topicGeneration=%d has ended; reconnect and resolve each topic again"
        .formatted(topicGeneration);
  }

  /** Omits the secret token. */
  @Override
  public String toString() {
    return "ClientSession[credentialId=" + credential.id() + "]";
  }
}
