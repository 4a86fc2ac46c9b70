package io.chainlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Quota.Subject;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QuotaTableTest {
  @Test
  void prefersTheExactNameAndThenTheLongestPrefix() {
    var table =
        new QuotaTable(
            List.of(
                new Quota(Subject.CREDENTIAL, "*", 1),
                new Quota(Subject.CREDENTIAL, "truck-*", 2),
                new Quota(Subject.CREDENTIAL, "truck-7", 3)));

    assertThat(List.of("sorter", "truck-70", "truck-7", ""))
        .map(name -> table.findRate(Subject.CREDENTIAL, name))
        .containsExactly(1L, 2L, 3L, QuotaTable.NO_LIMIT);
    assertThat(table.findRate(Subject.TOPIC, "truck-7")).isEqualTo(QuotaTable.NO_LIMIT);
  }

  @Test
  void appliesAClientIdQuotaToEachKafkaProducerOfThatUser() {
    var table = new QuotaTable(List.of(new Quota(Subject.CLIENT_ID, "truck-7", 1)));

    assertThat(table.hasQuota(new Sender("", "truck-7#42"), "parcels")).isTrue();
    assertThat(table.hasQuota(new Sender("truck-7", "truck-70"), "parcels")).isFalse();
  }
}
