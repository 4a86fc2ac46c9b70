package io.chainlog.bench.chainlog;

import io.chainlog.bench.system.TargetProcess;
import io.chainlog.launcher.LocalProcess;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** A process of the launcher as a target of faults. */
record ChainlogProcess(
    LocalProcess process,
    boolean isController,
    boolean isGateway,
    String getSite,
    @Nullable String caFile)
    implements TargetProcess {
  private static final int READY_TIMEOUT_MS = 1000;

  @Override
  public String getId() {
    return process.getId();
  }

  @Override
  public Optional<Long> findPid() {
    return process.findPid().stream().boxed().findAny();
  }

  @Override
  public boolean isReady() {
    try {
      var connection =
          (HttpURLConnection)
              URI.create(
                      (caFile == null ? "http://" : "https://")
                          + process.getHttpAddress()
                          + "/ready")
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      if (caFile != null) {
        var context =
            (JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(new File(caFile))
                    .build();
        ((HttpsURLConnection) connection).setSSLSocketFactory(context.context().getSocketFactory());
      }
      connection.setConnectTimeout(READY_TIMEOUT_MS);
      connection.setReadTimeout(READY_TIMEOUT_MS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException notListening) {
      return false;
    }
  }

  @Override
  @SuppressWarnings("AddressSelection") // A local process has one literal address.
  public boolean isListening() {
    URI address = URI.create("http://" + process.getHttpAddress());
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), READY_TIMEOUT_MS);
      return true;
    } catch (IOException notListening) {
      return false;
    }
  }

  @Override
  public Path getDirectory() {
    return process.getDirectory();
  }

  @Override
  public Path getDataDirectory() {
    return process.getDataDirectory();
  }

  @Override
  public Path getLogFile() {
    return process.getLogFile();
  }

  @Override
  public void startProcess() {
    process.startProcess();
  }

  @Override
  public void killProcess() {
    process.killProcess();
  }

  @Override
  public void stopProcess() {
    process.stopProcess();
  }

  @Override
  public void pauseProcess() {
    process.pauseProcess();
  }

  @Override
  public void resumeProcess() {
    process.resumeProcess();
  }
}
