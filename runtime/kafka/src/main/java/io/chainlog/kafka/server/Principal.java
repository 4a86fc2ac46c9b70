package io.chainlog.kafka.server;

import io.chainlog.transport.security.Credential;
import io.chainlog.transport.security.Permissions;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** The SASL user name and the credential of a connection. Checks throw {@link ApiException}. */
public record Principal(String userName, Credential credential, String token) {
  static final Principal UNRESTRICTED = new Principal("kafka", Credential.UNRESTRICTED, "");

  /** Omits the secret token. */
  @Override
  public String toString() {
    return "Principal[userName=" + userName + ", credentialId=" + credential.id() + "]";
  }

  public Permissions getPermissions() {
    return credential.permissions();
  }

  public void checkAction(Permissions.Action action, String topic) {
    if (!getPermissions().allowsAction(action, topic)) {
      throw Errors.TOPIC_AUTHORIZATION_FAILED.exception(
          "the credential does not allow " + action + " on this topic");
    }
  }
}
