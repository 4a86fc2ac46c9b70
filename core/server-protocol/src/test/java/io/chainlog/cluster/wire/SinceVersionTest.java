package io.chainlog.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

class SinceVersionTest {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .addModule(VersionedJson.createWritingModule())
          .addModule(VersionedJson.createReadingModule())
          .build();

  enum Mode {
    PLAIN,
    OTHER,
    @SinceVersion(4)
    ADDED
  }

  record Limit(long byteCount, Mode mode, List<String> names) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  sealed interface Step {}

  record Edit(
      Mode mode,
      @SinceVersion(4) Limit addedLimit,
      @SinceVersion(4) Map<String, Long> addedMap,
      @SinceVersion(4) @Nullable String addedName)
      implements Step {}

  @SinceVersion(4)
  record Added() implements Step {}

  private static final Limit DEFAULT_LIMIT = new Limit(0, Mode.PLAIN, List.of());

  @Test
  void omitsAndRestoresDefaultValues() {
    var edit = new Edit(Mode.PLAIN, DEFAULT_LIMIT, Map.of(), null);
    String json = MAPPER.writeValueAsString(edit);

    assertThat(json).isEqualTo("{\"type\":\"Edit\",\"mode\":\"PLAIN\"}");
    assertThat(MAPPER.readValue(json, Step.class)).isEqualTo(edit);
    assertThat(VersionCheck.findUnmetRequirement(edit, 3)).isNull();
  }

  @Test
  void preservesOtherValues() {
    var edit = new Edit(Mode.ADDED, new Limit(0, Mode.OTHER, List.of()), Map.of("a", 1L), "");

    assertThat(MAPPER.readValue(MAPPER.writeValueAsString(edit), Step.class)).isEqualTo(edit);
    assertThat(VersionCheck.findUnmetRequirement(edit, 4)).isNull();
  }

  @Test
  void namesRecordsConstantsAndComponentsOfLaterVersion() {
    Map.of(
            "Added", new Added(),
            "Mode.ADDED", new Edit(Mode.ADDED, DEFAULT_LIMIT, Map.of(), null),
            "Edit.addedLimit",
                new Edit(Mode.PLAIN, new Limit(0, Mode.OTHER, List.of()), Map.of(), null),
            "Edit.addedName", new Edit(Mode.PLAIN, DEFAULT_LIMIT, Map.of(), ""))
        .forEach(
            (name, step) ->
                assertThat(VersionCheck.findUnmetRequirement(Map.of(1, List.of(step)), 3))
                    .isEqualTo(new VersionCheck.Requirement(name, 4)));
  }
}
