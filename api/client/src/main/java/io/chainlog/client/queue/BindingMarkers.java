package io.chainlog.client.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.queue.TopicBindings.Binding;
import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Topic bindings in the names of empty files, which need no data block: {@code
 * NAME_HASH.TOPIC_ID.START_POSITION.binding}, in hexadecimal. A topic name has at most one file.
 */
final class BindingMarkers {
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9a-f-]{36})\\.([0-9a-f]{16})\\.([0-9a-f]{16})\\.binding");

  private final Path directory;
  private final Map<String, Binding> bindingsByHash = new HashMap<>();

  /** Without a journal the files are deleted, because a new journal has unrelated positions. */
  BindingMarkers(Path directory, boolean hasJournal) throws IOException {
    this.directory = directory;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
          continue;
        }
        if (hasJournal) {
          long topicId = HexFormat.fromHexDigitsToLong(name.group(2));
          long startPosition = HexFormat.fromHexDigitsToLong(name.group(3));
          bindingsByHash.put(name.group(1), new Binding(topicId, startPosition));
        } else {
          Files.delete(file);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list queue directory=" + directory, e);
    }
  }

  @Nullable Binding findBinding(String topic) {
    return bindingsByHash.get(hashName(topic));
  }

  /** Returns once {@code binding} is durable. */
  void saveBinding(String topic, Binding binding) throws IOException {
    String hash = hashName(topic);
    Binding previous = bindingsByHash.get(hash);
    if (previous == null) {
      Files.createFile(getPath(hash, binding));
    } else {
      Files.move(getPath(hash, previous), getPath(hash, binding), StandardCopyOption.ATOMIC_MOVE);
    }
    bindingsByHash.put(hash, binding);
    DurableFiles.syncPath(directory);
  }

  private Path getPath(String hash, Binding binding) {
    return directory.resolve(
        "%s.%016x.%016x.binding".formatted(hash, binding.topicId(), binding.startPosition()));
  }

  /** A topic name can be as long as the limit of a file name. */
  private static String hashName(String topic) {
    return UUID.nameUUIDFromBytes(topic.getBytes(UTF_8)).toString();
  }
}
