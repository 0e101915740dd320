package dev.tallow.common.objectstore;

import com.google.common.collect.Iterables;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.HedgedCalls;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.StoreProbe;
import dev.tallow.common.store.UnsupportedStoreException;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in an S3 bucket. Create-if-absent is a PUT with {@code If-None-Match: *}.
 *
 * <p>S3 has no rename, so a trash directory is one object with random content, the marker. A
 * deletion copies the marker over its object, and deletes the result with {@code If-Match}. An
 * older copy of the bucket has neither the marker nor its ETag, so both requests fail there.
 */
public final class S3ObjectStore extends StagedObjectStore {
  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = 501;

  /** The user metadata of a marker, which its copies inherit. They read as missing objects. */
  private static final String MARKER_KEY = "tallow-deleted";

  private static final String UNUSED_ETAG = "\"" + "0".repeat(32) + "\"";

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private final boolean usesConditionalDelete;
  private final HedgedCalls hedgedCalls = new HedgedCalls();
  private volatile boolean isConditionalDeleteVerified;

  @FunctionalInterface
  interface Request<T> {
    T send();
  }

  /** The SDK's parser throws an unchecked exception for a failed read, which it does not retry. */
  private static final class ListingBuffer implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
        Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
      return context
          .responseBody()
          .map(
              body ->
                  context.request() instanceof ListObjectsV2Request
                          || context.request() instanceof ListObjectVersionsRequest
                      ? new ByteArrayInputStream(readAllBytes(body))
                      : body);
    }
  }

  /** Opens {@code s3://BUCKET/PREFIX} with the configured credentials, region and endpoint only. */
  public S3ObjectStore(URI uri, Settings settings) {
    Path credentialsFile = Path.of(settings.get(RepositorySettings.S3_CREDENTIALS_FILE));
    if (!Files.isReadable(credentialsFile)) {
      throw new ConfigException(
          RepositorySettings.S3_CREDENTIALS_FILE.key()
              + " is "
              + credentialsFile
              + ", which is not readable");
    }

    S3ClientBuilder builder =
        S3Client.builder()
            // The JDK's client cannot abort a blocked TLS write. The callers' pools bound the
            // connections.
            .httpClient(
                new WriteTimeoutHttpClient(
                    ApacheHttpClient.builder()
                        .maxConnections(Integer.MAX_VALUE)
                        .expectContinueEnabled(false)
                        .build(),
                    WRITE_TIMEOUT))
            .credentialsProvider(new S3CredentialsFile(credentialsFile))
            // Expect: 100-continue would cost each upload a round trip.
            .serviceConfiguration(s3 -> s3.expectContinueEnabled(false))
            .overrideConfiguration(
                overrides ->
                    overrides
                        .retryStrategy(
                            retries ->
                                retries
                                    .retryOnException(S3ObjectStore::isConflict)
                                    .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class))
                        .addExecutionInterceptor(new ListingBuffer()))
            .region(Region.of(settings.get(RepositorySettings.S3_REGION)))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    settings
        .find(RepositorySettings.S3_ENDPOINT)
        .ifPresent(endpoint -> builder.endpointOverride(endpoint).forcePathStyle(true));
    client = builder.build();
    usesConditionalDelete = settings.get(RepositorySettings.S3_CONDITIONAL_DELETE);
    bucket = uri.getAuthority();
    prefix =
        Stream.of(uri.getPath().split("/"))
            .filter(component -> !component.isEmpty())
            .map(component -> component + "/")
            .collect(Collectors.joining());
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    AtomicInteger startCount = new AtomicInteger();
    return callHedgedIf(
        HedgedCalls.isHedged(name), content.length, () -> putIfAbsent(name, content, startCount));
  }

  @Override
  public void createUnique(String name, byte[] content) throws IOException {
    super.createUnique(name, content);
    if (name.startsWith(StoreProbe.DIRECTORY)) {
      S3ServerDefects.requireCompleteListings(this, name);
    }
  }

  /** The requests of a group commit are hedged, because all tenants of a server wait for them. */
  private <T> T callHedgedIf(boolean isHedged, int byteCount, CachedValue.Loader<T> call)
      throws IOException {
    return isHedged ? hedgedCalls.callWithRepetitions(byteCount, call::load) : call.load();
  }

  private boolean putIfAbsent(String name, byte[] content, AtomicInteger startCount)
      throws IOException {
    startCount.incrementAndGet();
    return send(
        name,
        () -> {
          try {
            client.putObject(
                newPutRequest(name, content).ifNoneMatch("*").build(),
                RequestBody.fromBytes(content));
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED) {
              // After a retry or a hedge, the object may be the one that another attempt wrote.
              return (Objects.requireNonNullElse(e.numAttempts(), 1) > 1 || startCount.get() > 1)
                  && Arrays.equals(getContent(name, null, null), content);
            }
            throw e;
          }
        });
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    send(
        name,
        () ->
            client.putObject(newPutRequest(name, content).build(), RequestBody.fromBytes(content)));
  }

  /** The server refuses a body with another digest. A bucket with Object Lock requires one. */
  private PutObjectRequest.Builder newPutRequest(String name, byte[] content) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(toKey(name))
        .contentMD5(Md5Utils.md5AsBase64(content));
  }

  /** S3 asks for a retry of a conditional PUT that overlaps another request for its key. */
  private static boolean isConflict(Throwable failure) {
    return failure instanceof S3Exception refusal && refusal.statusCode() == CONFLICT;
  }

  @Override
  public byte[] read(String name) throws IOException {
    return callHedgedIf(name.endsWith(".commit"), 0, () -> readVersion(name, null));
  }

  /** A null {@code versionId} stands for the current version. */
  byte[] readVersion(String name, @Nullable String versionId) throws IOException {
    return send(name, () -> getContent(name, versionId, null));
  }

  private byte[] getContent(String name, @Nullable String versionId, @Nullable String range) {
    Optional<byte[]> content =
        client.getObject(
            request -> request.bucket(bucket).key(toKey(name)).versionId(versionId).range(range),
            (response, body) ->
                response.metadata().containsKey(MARKER_KEY)
                    ? Optional.empty()
                    : Optional.of(readBody(response, body)));
    return content.orElseThrow(() -> NoSuchKeyException.builder().build());
  }

  /**
   * A closed connection also ends a body that has no length and is not chunked. Callers take a
   * short result for a truncated object, and record a gap.
   */
  private static byte[] readBody(GetObjectResponse response, InputStream body) {
    byte[] content = readAllBytes(body);
    if (!Objects.equals(response.contentLength(), (long) content.length)
        && response.sdkHttpResponse().firstMatchingHeader("Transfer-Encoding").isEmpty()) {
      throw RetryableException.create(
          "the connection closed after %d bytes of a response with Content-Length=%d"
              .formatted(content.length, response.contentLength()));
    }
    return content;
  }

  private static byte[] readAllBytes(InputStream body) {
    try {
      return body.readAllBytes();
    } catch (IOException e) {
      throw RetryableException.create("cannot read the response: " + e, e);
    }
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    return callHedgedIf(
        maxLength == 0 && HedgedCalls.isHedged(name),
        0,
        () -> readVersionUpTo(name, null, offset, maxLength));
  }

  byte[] readVersionUpTo(String name, @Nullable String versionId, long offset, int maxLength)
      throws IOException {
    String range = "bytes=" + offset + "-" + (offset + Math.max(maxLength, 1) - 1);
    return send(
        name,
        () -> {
          try {
            return ObjectStore.slice(getContent(name, versionId, range), 0, maxLength);
          } catch (S3Exception e) {
            if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
              return new byte[0];
            }
            throw e;
          }
        });
  }

  @Override
  protected List<Entry> listUnsorted(String directory) throws IOException {
    return callHedgedIf(directory.startsWith("groups/"), 0, () -> listChildren(directory));
  }

  private List<Entry> listChildren(String directory) throws IOException {
    String keyPrefix = toKeyPrefix(directory);
    return send(
        directory,
        () -> {
          List<Entry> entries = new ArrayList<>();
          for (ListObjectsV2Response page : listPages(keyPrefix, "/")) {
            page.commonPrefixes()
                .forEach(
                    child ->
                        entries.add(
                            new Entry(
                                child
                                    .prefix()
                                    .substring(keyPrefix.length(), child.prefix().length() - 1),
                                true,
                                0,
                                0)));
            page.contents().stream()
                .filter(object -> !object.key().equals(keyPrefix))
                .forEach(
                    object ->
                        entries.add(
                            new Entry(
                                object.key().substring(keyPrefix.length()),
                                false,
                                object.size(),
                                object.lastModified().toEpochMilli())));
          }
          return entries;
        });
  }

  private Iterable<ListObjectsV2Response> listPages(String keyPrefix, @Nullable String delimiter) {
    return Iterables.transform(
        client.listObjectsV2Paginator(
            request -> request.bucket(bucket).prefix(keyPrefix).delimiter(delimiter)),
        page -> {
          requireListing(page.isTruncated());
          return page;
        });
  }

  @Override
  public void delete(String name) throws IOException {
    send(
        name,
        () -> {
          for (ListObjectsV2Response page : listPages(toKey(name) + "/", null)) {
            for (S3Object object : page.contents()) {
              client.deleteObject(request -> request.bucket(bucket).key(object.key()));
            }
          }
          return client.deleteObject(request -> request.bucket(bucket).key(toKey(name)));
        });
  }

  @Override
  public void deleteObject(String name) throws IOException {
    send(name, () -> client.deleteObject(request -> request.bucket(bucket).key(toKey(name))));
  }

  @Override
  public Optional<String> createTrashDirectory() throws IOException {
    if (!usesConditionalDelete) {
      return Optional.empty();
    }
    String marker = newStagingName();
    byte[] content = marker.getBytes(StandardCharsets.UTF_8);
    send(
        marker,
        () ->
            client.putObject(
                newPutRequest(marker, content).metadata(Map.of(MARKER_KEY, "true")).build(),
                RequestBody.fromBytes(content)));
    if (!isConditionalDeleteVerified && !send(marker, () -> refusesOtherEtag(marker))) {
      deleteObject(marker);
      throw new UnsupportedStoreException(
          "it does not honour If-Match on DELETE, which %s=true requires"
              .formatted(RepositorySettings.S3_CONDITIONAL_DELETE.key()));
    }
    isConditionalDeleteVerified = true;
    return Optional.of(marker);
  }

  private boolean refusesOtherEtag(String name) {
    try {
      return !deleteIfMatch(toKey(name), UNUSED_ETAG);
    } catch (S3Exception e) {
      if (e.statusCode() == NOT_IMPLEMENTED) {
        return false;
      }
      throw e;
    }
  }

  /** Returns false if the object has another ETag. Some servers also report a missing one so. */
  private boolean deleteIfMatch(String key, String etag) {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(key).ifMatch(etag));
      return true;
    } catch (S3Exception e) {
      if (e.statusCode() != PRECONDITION_FAILED && e.statusCode() != NOT_FOUND) {
        throw e;
      }
      return e.statusCode() == NOT_FOUND;
    }
  }

  @Override
  public boolean delete(String name, String trashDirectory) throws IOException {
    String key = toKey(name);
    return send(
        name,
        () -> {
          for (ListObjectsV2Response page : listPages(key, null)) {
            for (S3Object object : page.contents()) {
              if ((object.key() + "/").startsWith(key + "/")
                  && !deleteKey(object.key(), trashDirectory)) {
                return false;
              }
            }
          }
          return true;
        });
  }

  @Override
  public boolean deleteObject(String name, String trashDirectory) throws IOException {
    return send(name, () -> deleteKey(toKey(name), trashDirectory));
  }

  private boolean deleteKey(String key, String marker) {
    String etag;
    try {
      etag =
          client
              .copyObject(
                  request ->
                      request
                          .sourceBucket(bucket)
                          .sourceKey(toKey(marker))
                          .destinationBucket(bucket)
                          .destinationKey(key))
              .copyObjectResult()
              .eTag();
    } catch (S3Exception e) {
      // Servers report a missing source with different codes.
      if (containsKey(toKey(marker))) {
        throw e;
      }
      return false;
    }
    // Without an ETag, the SDK would send an unconditional DELETE.
    if (etag == null) {
      throw SdkClientException.create("the response to a copy holds no ETag");
    }
    return deleteIfMatch(key, etag) || !containsKey(key);
  }

  private boolean containsKey(String key) {
    try {
      client.headObject(request -> request.bucket(bucket).key(key));
      return true;
    } catch (NoSuchKeyException e) {
      return false;
    }
  }

  /** The SDK parses a response without a body as a page without objects. */
  static void requireListing(@Nullable Boolean isTruncated) {
    if (isTruncated == null) {
      throw SdkClientException.create("the response holds no listing");
    }
  }

  S3Client getClient() {
    return client;
  }

  String getBucket() {
    return bucket;
  }

  String toKeyPrefix(String directory) {
    return directory.isEmpty() ? prefix : toKey(directory) + "/";
  }

  String toKey(String name) {
    return prefix + checkName(name).replaceAll("/$", "");
  }

  <T> T send(String name, Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (NoSuchKeyException e) {
      throw new FileNotFoundException(
          "object s3://" + bucket + "/" + prefix + name + " does not exist");
    } catch (SdkException | UncheckedIOException e) {
      throw new IOException(
          "a request for s3://" + bucket + "/" + prefix + name + " failed: " + e.getMessage(), e);
    }
  }
}
