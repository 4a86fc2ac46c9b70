package io.chainlog.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.chainlog.server.warmup.WarmUpLogFilter;
import org.slf4j.LoggerFactory;

/**
 * Logs to standard error at the level in {@code CHAINLOG_LOG_LEVEL}. It is code because parsing an
 * XML configuration slows every start. {@code -Dlogback.configurationFile} replaces it.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  /** The system property that holds the level to use when the environment sets none. */
  public static final String DEFAULT_LEVEL_PROPERTY = "chainlog.log.level";

  private static final int MAX_QUEUED_LINES = 8192;

  // Control characters are replaced so that a client id or topic name cannot forge a line.
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %replace(%msg){'\\p{Cntrl}', '?'}%n";

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    context.addTurboFilter(new WarmUpLogFilter());
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(PATTERN);
    encoder.start();
    var console = new ConsoleAppender<ILoggingEvent>();
    console.setContext(context);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();
    // A blocked standard error drops lines, and never blocks the thread of a state machine.
    var appender = new AsyncAppender();
    appender.setContext(context);
    appender.setNeverBlock(true);
    appender.setQueueSize(MAX_QUEUED_LINES);
    appender.addAppender(console);
    appender.start();

    Level defaultLevel = Level.toLevel(System.getProperty(DEFAULT_LEVEL_PROPERTY), Level.INFO);
    Level level = Level.toLevel(System.getenv("CHAINLOG_LOG_LEVEL"), defaultLevel);
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    // A command that is no server logs only errors, and exits without a flush.
    root.addAppender(defaultLevel.equals(Level.ERROR) ? console : appender);
    root.setLevel(level.isGreaterOrEqual(Level.WARN) ? level : Level.WARN);
    // Ratis warns about every retry to a stopped peer. The controller logs what matters itself.
    context
        .getLogger("org.apache.ratis")
        .setLevel(level.isGreaterOrEqual(Level.INFO) ? Level.ERROR : Level.INFO);
    context.getLogger("io.chainlog").setLevel(level);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Waits for at most a second until the queued lines are written. */
  public static void flushLog() {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
      context.stop();
    }
  }
}
