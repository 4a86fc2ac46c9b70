package io.chainlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the code against the vectors and tables of the published specification. */
class WireSpecificationTest {
  private String specification;

  @BeforeEach
  void readSpecification() throws IOException {
    specification = Files.readString(Path.of("../../docs/wire-protocol.md"));
  }

  @Test
  void matchesTheKeyHashVectors() {
    List<MatchResult> rows =
        Pattern.compile("\\| `\"(.*)\"` \\| `0x(\\w{8})` \\| (\\d+) \\| (\\d+) \\| (\\d+) \\|")
            .matcher(specification)
            .results()
            .toList();

    assertThat(rows).hasSize(7);
    for (MatchResult row : rows) {
      String key = row.group(1);
      assertThat(KeyHash.computeHash(key.getBytes(UTF_8)))
          .isEqualTo(Long.parseLong(row.group(2), 16));
      assertThat(KeyHash.selectLogIndex(key, 7)).isEqualTo(Integer.parseInt(row.group(3)));
      assertThat(KeyHash.selectLogIndex(key, 64)).isEqualTo(Integer.parseInt(row.group(4)));
      assertThat(KeyHashType.DEFAULT.selectLogIndex(key.getBytes(UTF_8), 64))
          .isEqualTo(Integer.parseInt(row.group(5)));
    }
  }

  @Test
  void spreadsSequentialKeysEvenly() {
    var keyCounts = new int[64];
    for (int index = 0; index < 640_000; index++) {
      keyCounts[KeyHash.selectLogIndex("parcel-" + index, 64)]++;
    }

    assertThat(Arrays.stream(keyCounts)).allMatch(count -> count > 9500 && count < 10_500);
  }

  @Test
  void matchesTheExampleFrames() {
    byte[] entry = EntryFormat.encodeEntry("t7".getBytes(UTF_8), 42, "hi".getBytes(UTF_8));
    for (Object message :
        List.of(
            new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, ""),
            new Request.Append(2, 3, Request.NO_REQUEST_ID, entry),
            new Response.Acknowledged(2, 42, 1000))) {
      assertThat(specification.replace(" ", ""))
          .contains(HexFormat.of().formatHex(MessageSamples.encodeFrame(message)));
    }
  }

  @Test
  void listsEveryMessageTypeAndErrorCode() {
    var samples = new MessageSamples(1);
    for (List<?> messages : List.of(samples.createRequests(), samples.createResponses())) {
      for (Object message : messages) {
        byte type = MessageSamples.encodeFrame(message)[FrameFormat.TYPE_INDEX];
        assertThat(specification)
            .contains("| %d | `%s` |".formatted(type, message.getClass().getSimpleName()));
      }
    }
    for (ErrorCode code : ErrorCode.values()) {
      assertThat(specification)
          .contains(
              "| %d | `%s` | %s |"
                  .formatted(code.getWireValue(), code, code.isRetryable() ? "yes" : "no"));
    }
  }
}
