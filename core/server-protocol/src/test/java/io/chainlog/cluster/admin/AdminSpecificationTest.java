package io.chainlog.cluster.admin;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the admin messages against the published specification. */
class AdminSpecificationTest {
  private String specification;

  @BeforeEach
  void readSpecification() throws IOException {
    specification = Files.readString(Path.of("../../docs/wire-protocol.md"));
  }

  @Test
  void listsEveryMessageWithItsFields() {
    for (Class<?> kind : List.of(AdminRequest.class, AdminResponse.class)) {
      for (Class<?> type : kind.getPermittedSubclasses()) {
        String fields =
            Arrays.stream(type.getRecordComponents())
                .map(field -> field.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT))
                .map(name -> " `" + name + "`")
                .collect(joining(","));
        assertThat(specification).contains("| `%s` |%s |".formatted(type.getSimpleName(), fields));
      }
    }
  }

  @Test
  void decodesTheExample() {
    String json =
        specification.lines().filter(line -> line.startsWith("{")).findFirst().orElseThrow();

    assertThat(AdminJson.decodeRequest(json))
        .isEqualTo(new AdminRequest.TrimLog("parcels", 0, 1000, true));
  }
}
