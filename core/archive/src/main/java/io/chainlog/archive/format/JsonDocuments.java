package io.chainlog.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Small objects of three lines: their own key, a JSON object, and the digest of those two. */
final class JsonDocuments {
  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private static final int MAX_BYTES = 1 << 20;
  private static final Pattern ID = Pattern.compile("0|[1-9][0-9]{0,17}");

  private JsonDocuments() {}

  static void createDocument(ObjectStore store, String key, Object value) {
    byte[] content = (key + "\n" + MAPPER.writeValueAsString(value) + "\n").getBytes(UTF_8);
    String digest = Digests.computeDigest(content, 0, content.length);
    store.createObject(key, List.of(content, (digest + "\n").getBytes(UTF_8)));
  }

  static <T> @Nullable T findDocument(ObjectStore store, String key, Class<T> type) {
    byte[] bytes = store.readSuffix(key, MAX_BYTES);
    if (bytes == null) {
      return null;
    }
    String url = store.formatUrl(key);
    String[] lines = new String(bytes, UTF_8).split("\n", -1);
    int contentBytes = bytes.length - Digests.NONE.length() - 1;
    if (lines.length != 4
        || contentBytes < 0
        || !lines[2].equals(Digests.computeDigest(bytes, 0, contentBytes))) {
      throw ArchiveIntegrityException.createDamaged(url, "it does not end with its digest");
    }
    if (!lines[0].equals(key)) {
      throw ArchiveIntegrityException.createForeign(url, "it was written as " + lines[0]);
    }
    try {
      return MAPPER.readValue(lines[1], type);
    } catch (JacksonException e) {
      throw ArchiveIntegrityException.createDamaged(url, e.getOriginalMessage());
    }
  }

  /** Returns the numbers that name subdirectories of {@code directory}. */
  static List<Long> listIds(ObjectStore store, String directory) {
    return store.listDirectories(directory).stream()
        .filter(ID.asMatchPredicate())
        .map(Long::parseLong)
        .toList();
  }
}
