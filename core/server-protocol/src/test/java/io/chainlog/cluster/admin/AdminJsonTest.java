package io.chainlog.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminJsonTest {
  private static final AdminResponse TOPICS =
      new AdminResponse.Topics(List.of(new TopicDescriptor("t", 1, List.of(0), 3, 2, 0, 0)));

  @Test
  void acceptsNullOnlyForANullableComponent() {
    String json = AdminJson.encodeJson(TOPICS);

    assertThat(json).contains("\"reservation\":null");
    assertThat(AdminJson.decodeResponse(json)).isEqualTo(TOPICS);
    assertThat(AdminJson.decodeResponse(json.replace("\"reservation\":null,", "")))
        .isEqualTo(TOPICS);
    assertThatThrownBy(() -> AdminJson.decodeResponse(json.replace("\"t\"", "null")))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void decodesAnAbsentCondition() {
    assertThat(AdminJson.decodeCondition("{\"type\":\"ListTopics\"}"))
        .isEqualTo(AdminCondition.NONE);
  }
}
