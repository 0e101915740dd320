package dev.tallow.common.objectstore;

import dev.tallow.common.store.UnsupportedStoreException;
import java.io.IOException;
import java.util.Objects;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** Recognizes a server whose defect a probe could show only with over 1,000 deleted versions. */
final class S3ServerDefects {
  private S3ServerDefects() {}

  /** {@code name} is an object that was just created. */
  static void requireCompleteListings(S3ObjectStore store, String name) throws IOException {
    HeadObjectResponse response =
        store.send(
            name,
            () ->
                store
                    .getClient()
                    .headObject(
                        request -> request.bucket(store.getBucket()).key(store.toKey(name))));
    String server = response.sdkHttpResponse().firstMatchingHeader("Server").orElse("");
    if (server.startsWith("SeaweedFS")
        && !Objects.requireNonNullElse(response.versionId(), "null").equals("null")) {
      throw new UnsupportedStoreException(
          "bucket %s has versioning enabled on %s, whose listings then end after about 1,000 names, deleted ones included"
              .formatted(store.getBucket(), server));
    }
  }
}
