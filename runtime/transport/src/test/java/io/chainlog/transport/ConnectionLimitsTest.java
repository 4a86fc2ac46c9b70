package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
  @Test
  void givesKafkaClientsAThirdOfTheClientDescriptors() {
    assertThat(ConnectionLimits.computeLimits(1024, true).withKafka())
        .isEqualTo(new ConnectionLimits(256, 128, 128));
  }
}
