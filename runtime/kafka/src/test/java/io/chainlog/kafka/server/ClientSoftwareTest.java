package io.chainlog.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientSoftwareTest {
  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, false",
    "librdkafka, 2.3.0, false",
    "librdkafka, 2.13.2, true",
    "confluent-kafka-python, 2.13.2-rdkafka-2.13.2, true",
    "confluent-kafka-python, 2.13.2-rdkafka-2.1.1, false",
    "kafka-python, 3.0.0, false",
    "apache-kafka-java, 2.7.2, false",
    "apache-kafka-java, 4.4.0, true"
  })
  void recognizesClientsThatValidateCommittedOffsets(
      String name, String version, boolean expected) {
    assertThat(new ClientSoftware(name, version, 3).validatesCommittedOffsets())
        .isEqualTo(expected);
  }
}
