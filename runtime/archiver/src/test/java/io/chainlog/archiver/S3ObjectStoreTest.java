package io.chainlog.archiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.testkit.MinioServer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

@EnabledIfEnvironmentVariable(named = MinioServer.VARIABLE, matches = ".+")
class S3ObjectStoreTest extends ObjectStoreContract {
  private static MinioServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    server = new MinioServer(directory, port);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  ObjectStore createStore() {
    return openStore(MinioServer.BUCKET + "/" + UUID.randomUUID(), MinioServer.SECRET_KEY);
  }

  @Test
  void reportsAWrongBucketOrKeyAsAFailureAndNotAsAnAbsentObject() {
    assertThatThrownBy(() -> openStore("absent", MinioServer.SECRET_KEY).readSuffix("a", 1))
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageContainingAll("s3://absent/a", "NoSuchBucket");
    assertThatThrownBy(
            () -> openStore(MinioServer.BUCKET, "wrong").createObject("a", List.of(new byte[1])))
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageContaining("SignatureDoesNotMatch");
    // The store closes the connection while this body is still being sent.
    assertThatThrownBy(
            () ->
                openStore(MinioServer.BUCKET, "wrong")
                    .createObject("a", List.of(new byte[16 << 20])))
        .hasMessageContainingAll("cannot write", "SignatureDoesNotMatch");
  }

  @Test
  void createsObjectsWhileOtherWritesAreRefused() {
    ObjectStore store = createStore();
    List<byte[]> content = List.of(new byte[22]);
    store.createObject("existing", content);
    var writes = new ArrayList<CompletableFuture<Boolean>>();
    try (var executor = Executors.newFixedThreadPool(12)) {
      for (int index = 0; index < 360; index++) {
        String key = index % 3 == 0 ? "new-" + index : "existing";
        writes.add(CompletableFuture.supplyAsync(() -> store.createObject(key, content), executor));
      }
    }

    assertThat(writes).allMatch(write -> !write.isCompletedExceptionally());
    assertThat(store.listKeys("", "", 1000)).hasSize(121);
  }

  @Test
  void listsMoreKeysThanOnePageHolds() {
    ObjectStore store = createStore();
    List<String> keys = IntStream.range(1000, 2010).mapToObj(index -> "d/" + index).toList();
    keys.parallelStream().forEach(key -> store.createObject(key, List.of(new byte[1])));

    assertThat(store.listKeys("d/", "", 1005)).isEqualTo(keys.subList(0, 1005));
  }

  private static ObjectStore openStore(String path, String secretKey) {
    return new S3ObjectStore(
        "s3://" + path,
        S3Client.builder()
            .endpointOverride(URI.create(server.getEndpoint()))
            .forcePathStyle(true)
            .region(Region.of(MinioServer.REGION))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(MinioServer.ACCESS_KEY, secretKey))));
  }
}
