package io.chainlog.archiver;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SDK loads these classes by name, and skips a configured role if one is absent. */
class RoleCredentialsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sts.internal.StsWebIdentityCredentialsProviderFactory",
        "sts.internal.StsProfileCredentialsProviderFactory",
        "sso.auth.SsoProfileCredentialsProviderFactory",
        "ssooidc.SsoOidcProfileTokenProviderFactory"
      })
  void hasTheProviderOfEachKindOfRole(String name) {
    assertThatNoException()
        .isThrownBy(() -> Class.forName("software.amazon.awssdk.services." + name));
  }
}
