package dev.tallow.common.objectstore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * The default profile of an AWS credentials file, read for each request, so that temporary
 * credentials rotate without a restart. While the file is being rewritten, the last complete
 * profile is used.
 */
final class S3CredentialsFile implements AwsCredentialsProvider {
  private static final Logger LOG = LoggerFactory.getLogger(S3CredentialsFile.class);

  private final Path file;
  private String loadedText = "";
  private @Nullable AwsCredentialsProvider profile;

  S3CredentialsFile(Path file) {
    this.file = file;
  }

  @Override
  public synchronized AwsCredentials resolveCredentials() {
    try {
      String text = Files.readString(file);
      if (profile == null || !text.equals(loadedText)) {
        loadedText = text;
        AwsCredentialsProvider candidate =
            ProfileCredentialsProvider.builder()
                .profileFile(
                    ProfileFile.builder().content(text).type(ProfileFile.Type.CREDENTIALS).build())
                .profileName("default")
                .build();
        candidate.resolveCredentials();
        profile = candidate;
      }
    } catch (IOException | RuntimeException e) {
      if (profile == null) {
        throw SdkClientException.create(
            "credentials file " + file + " has no usable default profile: " + e.getMessage(), e);
      }
      LOG.warn("cannot load {}; keeping its previous credentials: {}", file, e.toString());
    }
    return Objects.requireNonNull(profile).resolveCredentials();
  }
}
