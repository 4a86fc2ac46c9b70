package io.chainlog.examples;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Follows every log of a topic and bills each event exactly once, however often it is killed. */
public final class BillingReader {
  private static final int MAX_TRANSACTION_ENTRIES = 500;

  /** Work that the client's event loop hands to the thread that may block on the database. */
  private interface DatabaseTask {
    void runTask() throws SQLException;
  }

  private final BlockingQueue<DatabaseTask> tasks = new LinkedBlockingQueue<>();
  private final ChainlogClient client;
  private final BillingLedger ledger;

  private BillingReader(ChainlogClient client, BillingLedger ledger) {
    this.client = client;
    this.ledger = ledger;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 3) {
      System.err.println("usage: java -jar billing.jar HOST:PORT[,...] TOPIC DATABASE_FILE");
      System.exit(2);
    }
    try (var client = ChainlogClient.connect(createOptions(arguments[0]), "billing");
        var ledger = new BillingLedger(Path.of(arguments[2]))) {
      new BillingReader(client, ledger).billTopic(arguments[1]);
    } catch (ChainlogException | IllegalArgumentException | SQLException e) {
      System.err.println("billing failed: " + e.getMessage());
      System.exit(1);
    }
  }

  private static ClientOptions createOptions(String bootstrap) {
    String credentialFile = System.getenv("CHAINLOG_CREDENTIAL_FILE");
    String caFile = System.getenv("CHAINLOG_CA_FILE");
    ClientOptions.Builder options =
        ClientOptions.builder(bootstrap)
            .setTrustedCertificates(caFile == null ? null : Path.of(caFile));
    if (credentialFile != null) {
      options.setCredentialFile(Path.of(credentialFile));
    }
    return options.build();
  }

  private void billTopic(String topic) throws InterruptedException, SQLException {
    int logCount = ChainlogException.awaitResult(client.getRoutes(topic)).size();
    for (int logIndex = 0; logIndex < logCount; logIndex++) {
      new LogFollower(new LogName(topic, logIndex)).startSubscription();
    }
    while (true) {
      tasks.take().runTask();
    }
  }

  /**
   * Collects a log's entries while the previous transaction runs, and pauses when it has enough.
   */
  private final class LogFollower implements SubscriptionListener {
    private final LogName log;
    private final List<LogEntry> unbilledEntries = new ArrayList<>();

    @SuppressWarnings("NullAway.Init") // Set under the lock that handleEntry needs.
    private Subscription subscription;

    private long billedOffset;

    LogFollower(LogName log) {
      this.log = log;
    }

    void startSubscription() throws SQLException {
      ReadPosition position = ledger.loadPosition(log);
      billedOffset = position.offset();
      StartPosition start = StartPosition.atPosition(position);
      synchronized (this) {
        subscription = client.subscribe(log, start, this);
      }
    }

    @Override
    public synchronized void handleEntry(LogEntry entry) {
      unbilledEntries.add(entry);
      if (unbilledEntries.size() == 1) {
        tasks.add(this::billEntries);
      }
      if (unbilledEntries.size() >= MAX_TRANSACTION_ENTRIES) {
        subscription.pauseDelivery();
      }
    }

    @Override
    public boolean handleLostEnd(long offset, long nextOffset) {
      System.err.println("log=" + log + " has lost its events from offset=" + offset + " on");
      return true;
    }

    @Override
    public void handleError(ChainlogException error) {
      tasks.add(
          () -> {
            throw error;
          });
    }

    private void billEntries() throws SQLException {
      List<LogEntry> entries;
      synchronized (this) {
        entries = List.copyOf(unbilledEntries);
        unbilledEntries.clear();
        subscription.resumeDelivery();
      }
      ReadPosition next = entries.get(entries.size() - 1).getNextPosition();
      var events = new TreeMap<Long, BillingLedger.Event>();
      for (LogEntry entry : entries) {
        String id = entry.getClientId() + "/" + entry.getRequestId();
        events.put(entry.getOffset(), new BillingLedger.Event(id, entry.getPayload()));
      }
      if (!ledger.chargeEvents(log, billedOffset, events, next)) {
        throw new SQLException("another process bills log=" + log);
      }
      billedOffset = next.offset();
      System.out.println("log=" + log + " next_offset=" + next.offset());
    }
  }
}
