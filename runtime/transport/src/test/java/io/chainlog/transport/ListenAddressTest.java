package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.chainlog.transport.security.SecurityConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListenAddressTest {
  @ParameterizedTest
  @ValueSource(strings = {"localhost:1", "10.0.0.1:65535", "[::1]:7000", "node-1.example:80"})
  void formatsAddressAsParsed(String address) {
    assertThat(HostPort.parseAddress(address)).hasToString(address);
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", "host:", ":80", "host:0", "host:65536", "::1:80", "a b:80"})
  void namesMalformedAddress(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HostPort.parseAddress(address))
        .withMessageContaining(address);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0:7000", "[::]:7000", "0:7000"})
  void rejectsWildcardAdvertisedAddress(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ListenAddress.parseAddresses(address, null))
        .withMessageContaining("wildcard");
  }

  @Test
  void allowsAddressOutsideLoopbackOnlyWithSecurityOrInsecure() {
    var address = ListenAddress.parseAddresses("0.0.0.0:7000", "127.0.0.1:7000");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> address.checkExposure(SecurityConfig.LOOPBACK_ONLY))
        .withMessageContainingAll("0.0.0.0:7000", "--insecure");
    address.checkExposure(new SecurityConfig(null, true));
    address.checkExposure(new SecurityConfig(Path.of("member"), false));
    ListenAddress.createLoopback(7000).checkExposure(SecurityConfig.LOOPBACK_ONLY);
  }
}
