package io.chainlog.server;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reports the native libraries that did not load, because Netty falls back without a message. */
final class NativeLibraries {
  private NativeLibraries() {}

  static void warnIfUnavailable() {
    logFailure(
        "epoll",
        "crashes are detected later, and recovery from a partition can take 25 s",
        Epoll.unavailabilityCause());
    logFailure("BoringSSL", "TLS uses the JDK's slower provider", OpenSsl.unavailabilityCause());
  }

  private static void logFailure(String library, String effect, @Nullable Throwable cause) {
    if (cause != null) {
      LoggerFactory.getLogger(NativeLibraries.class)
          .warn(
              "the native library {} did not load, so {}; if the temporary directory is mounted noexec,"
                  + " which also disables snappy and zstd for Kafka clients, set"
                  + " CHAINLOG_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY ({})",
              library,
              effect,
              cause.toString());
    }
  }
}
