package io.chainlog.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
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
    assertThat(new ClientProfile(name, version, 3).validatesCommittedOffsets()).isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "first connection of kafkajs, 2, 7, 0, 5, true",
    "later connection of kafkajs, -1, 7, 0, 5, true",
    "kafka-python with api_version 2.3, -1, 7, 0, 5, true",
    "Java 2.0, 2, 6, -1, 5, false",
    "Java 2.3, 2, 7, -1, 5, false",
    "kafka-python, -1, 8, 0, 5, false",
    "librdkafka 1.3, 0, 7, 0, 5, false",
    "librdkafka 2, 3, 7, 0, 5, false",
    "Sarama, -1, 7, 0, -1, false"
  })
  void recognizesEachClientThatMayBeKafkaJs(
      String client,
      int apiVersionsVersion,
      short produceVersion,
      int leaderEpoch,
      long maxTimestampMs,
      boolean expected) {
    var batch =
        (DefaultRecordBatch)
            MemoryRecords.withRecords(
                    0, Compression.NONE, leaderEpoch, new SimpleRecord(maxTimestampMs, new byte[1]))
                .firstBatch();
    ClientProfile profile =
        apiVersionsVersion < 0
            ? new ClientProfile()
            : new ClientProfile("", "", apiVersionsVersion);

    assertThat(profile.rebuildsRetries(produceVersion, batch)).as(client).isEqualTo(expected);
  }
}
