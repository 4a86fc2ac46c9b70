package io.chainlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class WarmUpLogFilterTest {
  @Test
  void hidesWarmUpLinesFromAnOperatorsAppender() throws InterruptedException {
    var logger = ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("filter-test");
    var appender = new ListAppender<ILoggingEvent>();
    appender.start();
    logger.addAppender(appender);

    WarmUp.startTask(Executors.callable(() -> logger.error("synthetic"))).join();
    logger.error("real");

    assertThat(appender.list).extracting(ILoggingEvent::getMessage).containsExactly("real");
  }

  @Test
  void hidesRatisErrorsAboutTheWarmUpOnAnyThread() {
    var logger =
        ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("org.apache.ratis.Test");
    var appender = new ListAppender<ILoggingEvent>();
    appender.start();
    logger.addAppender(appender);

    logger.error("{}: failed", ElectionWarmUp.ID_PREFIX + 0);
    logger.error("{}: failed", "c1");

    assertThat(appender.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .containsExactly("c1: failed");
  }
}
