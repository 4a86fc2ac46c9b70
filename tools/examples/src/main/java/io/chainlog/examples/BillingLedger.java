package io.chainlog.examples;

import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Charges and each log's position in one SQLite database. They change in the same transaction, so
 * after a crash the reader resumes exactly after the last charge that was kept.
 */
final class BillingLedger implements AutoCloseable {
  private static final Pattern EVENT = Pattern.compile("([^,]+),\\s*([0-9]{1,15})\\s*");

  /**
   * An entry whose payload is {@code PARCEL_ID,CENTS}.
   *
   * @param id equal only for a repetition of the same event in the same log
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Event(String id, byte[] payload) {}

  private final Connection database;

  BillingLedger(Path file) throws SQLException {
    database = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
    try (Statement statement = database.createStatement()) {
      statement.executeUpdate(
          """
          PRAGMA busy_timeout = 60000;
          PRAGMA journal_mode = WAL;
          PRAGMA synchronous = FULL;
          CREATE TABLE IF NOT EXISTS charges (parcel_id TEXT, cents INTEGER);
          CREATE TABLE IF NOT EXISTS billed_events (
            log TEXT, id TEXT, payload BLOB, PRIMARY KEY (log, id, payload)) WITHOUT ROWID;
          CREATE TABLE IF NOT EXISTS invalid_events (log TEXT, log_offset INTEGER, payload BLOB);
          CREATE TABLE IF NOT EXISTS positions (log TEXT PRIMARY KEY, next_offset INTEGER);
          CREATE TABLE IF NOT EXISTS fingerprints (log TEXT PRIMARY KEY, fingerprint INTEGER);
          """);
    }
    database.setAutoCommit(false);
  }

  /** The fingerprint stops the reader if a restore from a backup has replaced billed entries. */
  ReadPosition loadPosition(LogName log) throws SQLException {
    executeUpdate("INSERT OR IGNORE INTO positions VALUES (?, 0)", log.toString());
    ReadPosition position;
    try (PreparedStatement query =
        database.prepareStatement(
            "SELECT next_offset, fingerprint FROM positions LEFT JOIN fingerprints USING (log) WHERE log = ?")) {
      query.setString(1, log.toString());
      try (ResultSet row = query.executeQuery()) {
        row.next();
        position = new ReadPosition(row.getLong(1), row.getLong(2));
      }
    }
    database.commit();
    return position;
  }

  /**
   * Charges the events from {@code offset} to {@code next}. It charges none, and returns false, if
   * another process has moved the position from {@code offset}.
   *
   * @param events by offset. Offsets jump after an accepted data loss and in a re-created topic.
   */
  boolean chargeEvents(LogName log, long offset, SortedMap<Long, Event> events, ReadPosition next)
      throws SQLException {
    int updatedRowCount =
        executeUpdate(
            "UPDATE positions SET next_offset = ? WHERE log = ? AND next_offset = ?",
            next.offset(),
            log.toString(),
            offset);
    if (updatedRowCount != 1) {
      database.rollback();
      return false;
    }
    executeUpdate("REPLACE INTO fingerprints VALUES (?, ?)", log.toString(), next.fingerprint());
    for (Map.Entry<Long, Event> entry : events.entrySet()) {
      byte[] payload = entry.getValue().payload();
      // A restore can lose a billed event, which its sender's retry then appends at another offset.
      if (executeUpdate(
              "INSERT OR IGNORE INTO billed_events VALUES (?, ?, ?)",
              log.toString(),
              entry.getValue().id(),
              payload)
          == 0) {
        continue;
      }
      Matcher event = EVENT.matcher(new String(payload, StandardCharsets.UTF_8));
      if (event.matches()) {
        executeUpdate(
            "INSERT INTO charges VALUES (?, ?)", event.group(1), Long.parseLong(event.group(2)));
      } else {
        executeUpdate(
            "INSERT INTO invalid_events VALUES (?, ?, ?)", log.toString(), entry.getKey(), payload);
      }
    }
    database.commit();
    return true;
  }

  /** Rolls back an unfinished transaction. */
  @Override
  public void close() throws SQLException {
    database.close();
  }

  private int executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = database.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return statement.executeUpdate();
    }
  }
}
