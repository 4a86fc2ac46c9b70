package io.chainlog.testkit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A MinIO process on loopback, with one empty bucket. */
public final class MinioServer implements AutoCloseable {
  /** Names the executable. The tests that need it are skipped without this variable. */
  public static final String VARIABLE = "MINIO_SERVER";

  public static final String BUCKET = "archive";
  public static final String REGION = "us-east-1";
  public static final String ACCESS_KEY = "test-user";
  public static final String SECRET_KEY = "test-secret";

  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

  private final Path directory;
  private final int port;
  private Process process;

  /** Returns once the server answers requests. */
  public MinioServer(Path directory, int port) throws IOException, InterruptedException {
    this.directory = directory;
    this.port = port;
    Files.createDirectories(directory.resolve("data").resolve(BUCKET));
    process = startProcess();
  }

  public String getEndpoint() {
    return "http://127.0.0.1:" + port;
  }

  /** Returns the variables with which the AWS SDK uses this server and consults nothing else. */
  public Map<String, String> getClientEnvironment() {
    String emptyFile = directory.resolve("absent").toString();
    return Map.of(
        "AWS_ENDPOINT_URL", getEndpoint(),
        "AWS_ENDPOINT_URL_S3", getEndpoint(),
        "AWS_REGION", REGION,
        "AWS_ACCESS_KEY_ID", ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
        "AWS_CONFIG_FILE", emptyFile,
        "AWS_SHARED_CREDENTIALS_FILE", emptyFile,
        "AWS_EC2_METADATA_DISABLED", "true");
  }

  /** Like {@link #getClientEnvironment}, for a JVM that inherits the test's environment. */
  public List<String> listClientJvmOptions() {
    String emptyFile = directory.resolve("absent").toString();
    return List.of(
        "-Daws.endpointUrlS3=" + getEndpoint(),
        "-Daws.region=" + REGION,
        "-Daws.accessKeyId=" + ACCESS_KEY,
        "-Daws.secretAccessKey=" + SECRET_KEY,
        "-Daws.configFile=" + emptyFile,
        "-Daws.sharedCredentialsFile=" + emptyFile,
        "-Daws.disableEc2Metadata=true");
  }

  /** Starts the server again after {@link #close}, with its data. */
  public void restartServer() throws IOException, InterruptedException {
    process = startProcess();
  }

  /** Kills the server. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Process startProcess() throws IOException, InterruptedException {
    Path logFile = directory.resolve("minio.log");
    var builder =
        new ProcessBuilder(
                requireNonNull(System.getenv(VARIABLE), VARIABLE),
                "server",
                "--address=127.0.0.1:" + port,
                "--certs-dir=" + directory.resolve("certs"),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    Process started = builder.start();
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!isReady()) {
      if (!started.isAlive() || System.nanoTime() - deadlineNanos > 0) {
        started.destroyForcibly();
        throw new IOException("MinIO did not start: " + Files.readString(logFile));
      }
      Thread.sleep(50);
    }
    return started;
  }

  private boolean isReady() {
    try {
      var connection =
          (HttpURLConnection)
              URI.create(getEndpoint() + "/minio/health/cluster").toURL().openConnection();
      connection.setReadTimeout(5000);
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException e) {
      return false;
    }
  }
}
