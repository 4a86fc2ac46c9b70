package io.chainlog.client.queue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.platform.DurableFiles;
import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue's subdirectory {@code undeliverable}. An event is the files {@code REQUEST_ID.payload}
 * and {@code REQUEST_ID.properties}. In the latter, each character of a key or a header value
 * stands for one byte. Thread-safe.
 */
final class UndeliverableStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndeliverableStore.class);
  private static final String PAYLOAD_SUFFIX = ".payload";
  private static final String PROPERTIES_SUFFIX = ".properties";

  private final Path directory;
  private final QueueReserve reserve;

  UndeliverableStore(Path queueDirectory, QueueReserve reserve) {
    this.reserve = reserve;
    directory = queueDirectory.resolve("undeliverable");
  }

  /** Keeps {@code event} durably, and returns the file of its payload. */
  synchronized Path saveEvent(UndeliverableEvent event) throws IOException {
    long requestId = event.entry().requestId();
    var text = new ByteArrayOutputStream();
    encodeProperties(event).store(text, null);
    Path payloadFile = directory.resolve(requestId + PAYLOAD_SUFFIX);
    Path propertiesFile = directory.resolve(requestId + PROPERTIES_SUFFIX);
    reserve.runSave(
        (long) event.entry().payload().length + text.size(),
        () -> {
          writeFile(payloadFile, event.entry().payload());
          writeFile(propertiesFile, text.toByteArray());
        });
    return payloadFile;
  }

  /** A torn write cannot be told from corruption of the last record, so both are kept. */
  synchronized void saveDamagedBytes(long position, byte[] bytes) throws IOException {
    String checksum = HexFormat.of().toHexDigits(BigEndian.computeCrc32c(bytes, 0, bytes.length));
    Path file = directory.resolve(position + "-" + checksum + ".damaged");
    if (!DurableFiles.isPresent(file)) {
      reserve.runWrite(() -> writeFile(file, bytes));
      LOGGER.warn(
          "skipped byteCount={} of a torn or corrupt event; kept in {}", bytes.length, file);
    }
  }

  /** Returns the intact events. */
  synchronized List<UndeliverableEvent> listEvents() throws IOException {
    if (!DurableFiles.isPresent(directory)) {
      return List.of();
    }
    var events = new ArrayList<UndeliverableEvent>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + PROPERTIES_SUFFIX)) {
      for (Path file : files) {
        try {
          events.add(readEvent(file));
        } catch (IllegalArgumentException | ChainlogException | NoSuchFileException e) {
          LOGGER.error("the event of {} is damaged and cannot be resent: {}", file, e.toString());
        }
      }
    }
    return events;
  }

  synchronized void deleteEvent(long requestId) throws IOException {
    Files.deleteIfExists(directory.resolve(requestId + PROPERTIES_SUFFIX));
    Files.deleteIfExists(directory.resolve(requestId + PAYLOAD_SUFFIX));
  }

  private void writeFile(Path file, byte[] bytes) throws IOException {
    DurableFiles.createPrivateDirectory(directory);
    DurableFiles.writeFile(file, bytes);
  }

  private static Properties encodeProperties(UndeliverableEvent event) {
    NewEntry entry = event.entry();
    var properties = new Properties();
    properties.setProperty("checksum", computeChecksum(entry));
    properties.setProperty("error", event.errorCode().name());
    properties.setProperty("message", event.message());
    properties.setProperty("topic", entry.destination().topic());
    if (entry.destination() instanceof Destination.Key key) {
      properties.setProperty("key_hash", Long.toString(key.keyHash()));
    } else {
      properties.setProperty("log", Integer.toString(((LogName) entry.destination()).index()));
    }
    properties.setProperty("request_id", Long.toString(entry.requestId()));
    properties.setProperty("producer_id", Long.toString(entry.extension().producerId()));
    properties.setProperty("null_value", Boolean.toString(entry.extension().hasNullValue()));
    setBytes(properties, "key", entry.extension().key());
    setBytes(properties, "routing_key", QueuedEvent.findRoutingKey(entry));
    List<Header> headers = entry.extension().headers();
    for (int index = 0; index < headers.size(); index++) {
      properties.setProperty("header." + index + ".name", headers.get(index).name());
      setBytes(properties, "header." + index + ".value", headers.get(index).value());
    }
    return properties;
  }

  private UndeliverableEvent readEvent(Path file) throws IOException {
    var properties = new Properties();
    properties.load(new ByteArrayInputStream(Files.readAllBytes(file)));
    var headers = new ArrayList<Header>();
    while (properties.containsKey("header." + headers.size() + ".name")) {
      String prefix = "header." + headers.size();
      headers.add(
          new Header(
              getText(properties, prefix + ".name"), getBytes(properties, prefix + ".value")));
    }
    var extension =
        new EntryExtension(
            getBytes(properties, "key"),
            headers,
            Boolean.parseBoolean(getText(properties, "null_value")),
            Long.parseLong(getText(properties, "producer_id")));
    String topic = getText(properties, "topic");
    Destination destination =
        properties.containsKey("log")
            ? new LogName(topic, Integer.parseInt(getText(properties, "log")))
            : new Destination.Key(
                topic,
                Long.parseLong(getText(properties, "key_hash")),
                getBytes(
                    properties, properties.containsKey("routing_key") ? "routing_key" : "key"));
    long requestId = Long.parseLong(getText(properties, "request_id"));
    byte[] payload = Files.readAllBytes(directory.resolve(requestId + PAYLOAD_SUFFIX));
    var entry = new NewEntry(destination, payload, requestId, extension);
    // Earlier releases wrote no checksum.
    String expected = properties.getProperty("checksum");
    if (expected != null && !expected.equals(computeChecksum(entry))) {
      throw new IllegalArgumentException(
          "checksum=%s, expected checksum=%s".formatted(computeChecksum(entry), expected));
    }
    return new UndeliverableEvent(
        entry, ErrorCode.valueOf(getText(properties, "error")), getText(properties, "message"));
  }

  /** Returns the checksum of the event's record at position 0, which covers all of its fields. */
  private static String computeChecksum(NewEntry entry) {
    return HexFormat.of().formatHex(QueuedEvent.encodeEvent(0, entry), 0, Integer.BYTES);
  }

  private static String getText(Properties properties, String name) {
    String text = properties.getProperty(name);
    if (text == null) {
      throw new IllegalArgumentException("property " + name + " is missing");
    }
    return text;
  }

  private static byte @Nullable [] getBytes(Properties properties, String name) {
    return properties.containsKey(name) ? getText(properties, name).getBytes(ISO_8859_1) : null;
  }

  private static void setBytes(Properties properties, String name, byte @Nullable [] bytes) {
    if (bytes != null) {
      properties.setProperty(name, new String(bytes, ISO_8859_1));
    }
  }
}
