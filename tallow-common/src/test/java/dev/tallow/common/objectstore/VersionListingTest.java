package dev.tallow.common.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

class VersionListingTest {
  private static final Instant TIME = Instant.ofEpochSecond(10);

  private final VersionListing listing = new VersionListing(TIME);

  private static ObjectVersion createVersion(String key, int second) {
    return ObjectVersion.builder()
        .key(key)
        .versionId("v" + second)
        .lastModified(Instant.ofEpochSecond(second))
        .build();
  }

  private static DeleteMarkerEntry createMarker(String key, int second) {
    return DeleteMarkerEntry.builder().key(key).lastModified(Instant.ofEpochSecond(second)).build();
  }

  private void addPage(
      String nextKey, List<ObjectVersion> versions, List<DeleteMarkerEntry> markers) {
    listing.addPage(
        ListObjectVersionsResponse.builder()
            .isTruncated(nextKey != null)
            .nextKeyMarker(nextKey)
            .versions(versions)
            .deleteMarkers(markers)
            .build());
  }

  @Test
  void keyThatSpansPagesHasItsStateAtTheTime() {
    addPage("a", List.of(), List.of(createMarker("a", 5)));
    addPage(
        "b", List.of(createVersion("a", 4), createVersion("b", 7)), List.of(createMarker("b", 11)));
    addPage(
        null,
        List.of(createVersion("b", 3), createVersion("c", 12)),
        List.of(createMarker("b", 6)));

    assertThat(listing.getVersionsByKey()).isEqualTo(Map.of("b", createVersion("b", 7)));
  }

  @Test
  void deletedKeysTakeNoMemory() {
    for (int index = 1_000; index < 2_000; index++) {
      String key = "commit" + index;
      addPage(key, List.of(createVersion(key, 1)), List.of(createMarker(key, 2)));

      assertThat(listing.countEntries()).isLessThanOrEqualTo(2);
    }
  }
}
