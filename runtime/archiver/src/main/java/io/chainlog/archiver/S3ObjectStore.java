package io.chainlog.archiver;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects in a bucket of S3, or of a compatible store that supports conditional writes. */
final class S3ObjectStore implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int MAX_PAGE_SIZE = 1000;

  /** A socket has no write timeout. An object of the default size needs 0.3 MB/s. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private final String url;
  private final String bucket;
  private final String prefix;
  private final Supplier<S3Client> clientFactory;

  /** Null until the first request, so that a bad environment fails like an outage. */
  private @Nullable S3Client client;

  S3ObjectStore(String url, S3ClientBuilder builder) {
    this.url = url;
    String path = url.substring("s3://".length()) + "/";
    bucket = path.substring(0, path.indexOf('/'));
    prefix = path.substring(bucket.length() + 1);
    clientFactory =
        builder
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .overrideConfiguration(options -> options.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
            ::build;
  }

  /** The SDK finds the region, the credentials and the endpoint in its usual sources. */
  static S3ObjectStore openFromEnvironment(String url) {
    // Other stores than AWS rarely have a DNS name for each bucket.
    boolean hasEndpoint =
        System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
    return new S3ObjectStore(url, S3Client.builder().forcePathStyle(hasEndpoint));
  }

  @Override
  public String getUrl() {
    return url;
  }

  @Override
  public boolean createObject(String key, List<byte[]> parts) {
    RequestBody body =
        RequestBody.fromContentProvider(
            () ->
                new SequenceInputStream(
                    Collections.enumeration(
                        parts.stream().map(ByteArrayInputStream::new).toList())),
            parts.stream().mapToLong(part -> part.length).sum(),
            "application/octet-stream");
    // MinIO closes the connection of a refused write, which would then fail another write.
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(prefix + key)
            .ifNoneMatch("*")
            .overrideConfiguration(options -> options.putHeader("Connection", "close"))
            .build();
    try {
      getClient().putObject(request, body);
      return true;
    } catch (SdkException | UncheckedIOException e) {
      // A store that refuses the condition early may close the connection instead of answering.
      if (hasStatus(e, PRECONDITION_FAILED) || isPresent(key)) {
        return false;
      }
      throw createFailure("write", key, hasErrorCode(e) ? e : findRefusal(key, e));
    }
  }

  /** A store that refuses the credentials can close before its response arrives. A read gets it. */
  private RuntimeException findRefusal(String key, RuntimeException writeFailure) {
    try {
      var _ = readSuffix(key, 1);
    } catch (ObjectStoreException readFailure) {
      if (readFailure.getCause() instanceof S3Exception refusal) {
        return refusal;
      }
    }
    return writeFailure;
  }

  @Override
  public void deleteObjects(List<String> keys) {
    keys.parallelStream().forEach(this::deleteObject);
  }

  private void deleteObject(String key) {
    try {
      getClient().deleteObject(delete -> delete.bucket(bucket).key(prefix + key));
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure("delete", key, e);
    }
  }

  @Override
  public byte @Nullable [] readRange(String key, long position, int byteCount) {
    return readObject(key, "bytes=%d-%d".formatted(position, position + byteCount - 1));
  }

  @Override
  public byte @Nullable [] readSuffix(String key, int byteCount) {
    return readObject(key, "bytes=-" + byteCount);
  }

  @Override
  public List<String> listKeys(String directory, String startAfter, int maxCount) {
    ListObjectsV2Request.Builder request =
        createListing(directory)
            .startAfter(startAfter.isEmpty() ? null : prefix + startAfter)
            .maxKeys(Math.min(maxCount, MAX_PAGE_SIZE));
    try {
      return getClient().listObjectsV2Paginator(request.build()).contents().stream()
          .map(object -> object.key().substring(prefix.length()))
          // Consoles and copy tools create such objects for directories.
          .filter(key -> !key.endsWith("/"))
          .limit(maxCount)
          .toList();
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure("list", directory, e);
    }
  }

  @Override
  public List<String> listDirectories(String directory) {
    int nameIndex = prefix.length() + directory.length();
    try {
      return getClient()
          .listObjectsV2Paginator(createListing(directory).delimiter("/").build())
          .commonPrefixes()
          .stream()
          .map(common -> common.prefix().substring(nameIndex, common.prefix().length() - 1))
          .sorted()
          .toList();
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure("list", directory, e);
    }
  }

  private ListObjectsV2Request.Builder createListing(String directory) {
    return ListObjectsV2Request.builder().bucket(bucket).prefix(prefix + directory);
  }

  private byte @Nullable [] readObject(String key, String range) {
    try {
      return getClient()
          .getObject(
              get -> get.bucket(bucket).key(prefix + key).range(range), S3ObjectStore::readBody);
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException | UncheckedIOException e) {
      if (hasStatus(e, RANGE_NOT_SATISFIABLE)) {
        return new byte[0];
      }
      throw createFailure("read", key, e);
    }
  }

  /** The SDK's own transformer copies a body three times, in a growing buffer. */
  private static byte[] readBody(GetObjectResponse response, InputStream body) {
    try {
      if (response.contentLength() == null) {
        return body.readAllBytes();
      }
      var bytes = new byte[Math.toIntExact(response.contentLength())];
      new DataInputStream(body).readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw RetryableException.create("cannot read the response: " + e, e);
    }
  }

  private boolean isPresent(String key) {
    try {
      return readSuffix(key, 1) != null;
    } catch (ObjectStoreException _) {
      return false;
    }
  }

  private synchronized S3Client getClient() {
    if (client == null) {
      client = clientFactory.get();
    }
    return client;
  }

  private static boolean hasErrorCode(RuntimeException failure) {
    return failure instanceof S3Exception refusal
        && refusal.awsErrorDetails() != null
        && refusal.awsErrorDetails().errorCode() != null;
  }

  private static boolean hasStatus(RuntimeException failure, int statusCode) {
    return failure instanceof S3Exception refusal && refusal.statusCode() == statusCode;
  }

  /** Omits the SDK's request ids, so that a lasting failure has one message. */
  private ObjectStoreException createFailure(String operation, String key, RuntimeException cause) {
    String reason =
        cause instanceof S3Exception refusal && refusal.awsErrorDetails() != null
            ? "%s (status %d, %s)"
                .formatted(
                    refusal.awsErrorDetails().errorMessage(),
                    refusal.statusCode(),
                    refusal.awsErrorDetails().errorCode())
            : cause.getMessage();
    return new ObjectStoreException(
        "cannot %s %s: %s".formatted(operation, formatUrl(key), reason),
        cause,
        cause instanceof InvalidObjectStateException);
  }
}
