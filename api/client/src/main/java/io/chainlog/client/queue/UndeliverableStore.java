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
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue's subdirectory {@code undeliverable}. An event is the files {@code REQUEST_ID.payload}
 * and {@code REQUEST_ID.properties}. In the latter, each character of a key or a header value
 * stands for one byte. While the two are written or deleted, {@code REQUEST_ID.incomplete} exists,
 * so one without the other is damage at any other time. Thread-safe.
 */
final class UndeliverableStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndeliverableStore.class);
  private static final String PAYLOAD_SUFFIX = ".payload";
  private static final String PROPERTIES_SUFFIX = ".properties";
  private static final String INCOMPLETE_SUFFIX = ".incomplete";
  private static final String DAMAGED_SUFFIX = ".damaged";
  private static final Pattern EVENT_FILE_NAME = Pattern.compile("([0-9]+)\\.(payload|properties)");

  private final Path directory;
  private final QueueReserve reserve;
  private final DamageReports damageReports;

  UndeliverableStore(Path queueDirectory, QueueReserve reserve, DamageReports damageReports) {
    this.damageReports = damageReports;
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
          Path incompleteFile = directory.resolve(requestId + INCOMPLETE_SUFFIX);
          DurableFiles.createPrivateDirectory(directory);
          new FileOutputStream(incompleteFile.toFile()).close();
          DurableFiles.writeFile(payloadFile, event.entry().payload());
          DurableFiles.writeFile(propertiesFile, text.toByteArray());
          Files.delete(incompleteFile);
        });
    return payloadFile;
  }

  /** Reports and keeps {@code range}, unless its file shows that this has been done before. */
  synchronized void saveDamagedRange(SegmentContent.DamagedRange range) throws IOException {
    byte[] bytes = range.bytes();
    String name =
        "%s-%s-%08x"
            .formatted(
                range.startPosition(),
                range.byteCount(),
                BigEndian.computeCrc32c(bytes, 0, bytes.length));
    Path file = directory.resolve(name + DAMAGED_SUFFIX);
    if (!DurableFiles.isPresent(file)) {
      reserve.runWrite(
          () -> {
            damageReports.addReport(DamageReports.Kind.RECORDS, name);
            DurableFiles.createPrivateDirectory(directory);
            DurableFiles.writeFile(file, bytes);
          });
    }
  }

  /** Returns the intact events, and reports the others as damage. */
  synchronized List<UndeliverableEvent> listEvents() throws IOException {
    var events = new ArrayList<UndeliverableEvent>();
    for (String requestId : listRequestIds()) {
      try {
        events.add(readEvent(directory.resolve(requestId + PROPERTIES_SUFFIX)));
      } catch (IllegalArgumentException | ChainlogException | NoSuchFileException e) {
        if (!DurableFiles.isPresent(directory.resolve(requestId + INCOMPLETE_SUFFIX))) {
          LOGGER.error("the event of requestId={} is damaged: {}", requestId, e.toString());
          damageReports.addReport(DamageReports.Kind.UNDELIVERABLE, requestId);
          renameIfPresent(requestId + PAYLOAD_SUFFIX, requestId + PAYLOAD_SUFFIX + DAMAGED_SUFFIX);
          renameIfPresent(
              requestId + PROPERTIES_SUFFIX, requestId + PROPERTIES_SUFFIX + DAMAGED_SUFFIX);
        }
      }
    }
    return events;
  }

  synchronized void deleteEvent(long requestId) throws IOException {
    renameIfPresent(requestId + PROPERTIES_SUFFIX, requestId + INCOMPLETE_SUFFIX);
    Files.deleteIfExists(directory.resolve(requestId + PAYLOAD_SUFFIX));
    Files.deleteIfExists(directory.resolve(requestId + INCOMPLETE_SUFFIX));
  }

  /** Returns the request ids that have at least one of their two files. */
  private Set<String> listRequestIds() throws IOException {
    var requestIds = new TreeSet<String>();
    if (DurableFiles.isPresent(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Matcher name = EVENT_FILE_NAME.matcher(file.getFileName().toString());
          if (name.matches()) {
            requestIds.add(name.group(1));
          }
        }
      }
    }
    return requestIds;
  }

  private void renameIfPresent(String name, String newName) throws IOException {
    if (DurableFiles.isPresent(directory.resolve(name))) {
      Files.move(
          directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    }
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
    if (entry.extension().hasProducerTimestamp()) {
      properties.setProperty(
          "producer_timestamp_ms", Long.toString(entry.extension().producerTimestampMs()));
    }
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
            Long.parseLong(getText(properties, "producer_id")),
            properties.containsKey("producer_timestamp_ms")
                ? Long.parseLong(getText(properties, "producer_timestamp_ms"))
                : EntryExtension.NO_TIMESTAMP);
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
