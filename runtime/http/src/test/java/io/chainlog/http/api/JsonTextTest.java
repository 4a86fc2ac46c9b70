package io.chainlog.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.http.server.Json;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;

final class JsonTextTest {
  @Test
  void matchesJacksonForEveryByteValueAtEveryIndex() {
    for (int length = 1; length <= 17; length++) {
      for (int index = 0; index < length; index++) {
        for (int value = 0; value < 256; value++) {
          byte[] text = "#".repeat(length).getBytes(UTF_8);
          text[index] = (byte) value;
          assertMatchesJackson(text);
        }
      }
    }
  }

  @Test
  void matchesJacksonForAdjacentEscapesAndMultibyteCharacters() {
    List<String> characters = List.of("\"", "\\", "#", "]", " ", "!", "¢", "Ü", "📦");
    var random = new Random(1);
    for (int count = 0; count < 5000; count++) {
      var text = new StringBuilder();
      random
          .ints(random.nextInt(1 << random.nextInt(12)), 0, 1 + random.nextInt(characters.size()))
          .forEach(index -> text.append(characters.get(index)));
      assertMatchesJackson(text.toString().getBytes(UTF_8));
    }
  }

  private static void assertMatchesJackson(byte[] text) {
    boolean isUtf8 = Arrays.equals(text, new String(text, UTF_8).getBytes(UTF_8));
    String expected =
        isUtf8
            ? formatObject(json -> json.writeName("text").writeUTF8String(text, 0, text.length))
            : "{}\n";

    String actual =
        formatObject(
            json -> assertThat(JsonText.tryWriteProperty(json, "text", text)).isEqualTo(isUtf8));

    assertThat(actual).isEqualTo(expected);
  }

  private static String formatObject(Consumer<JsonGenerator> fieldWriter) {
    return Json.writeLine(Unpooled.buffer(), fieldWriter).toString(UTF_8);
  }
}
