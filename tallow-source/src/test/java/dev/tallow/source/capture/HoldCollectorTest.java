package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HoldCollectorTest implements FileHolds, CaptureClock {
  private final Set<String> heldFiles = new HashSet<>(Set.of("lost", "backlogged"));
  private final List<Slice> slices = new ArrayList<>();
  private long now;
  private long capturedTime;
  private final HoldCollector collector =
      new HoldCollector(this, () -> slices, this, () -> Instant.ofEpochMilli(now));

  @Test
  void holdEndsOnlyOnceCaptureHasPassedItWithoutAMarker() throws IOException {
    runPasses(100);
    assertThat(heldFiles).hasSize(2);

    Slice.Marker marker = new Slice.Marker("t", null, 1, 0, null, "backlogged");
    slices.add(new Slice("0.0", "acme", List.of(), List.of(marker), null, null));
    capturedTime = now;
    heldFiles.add("later");
    runPasses(100);

    assertThat(heldFiles).containsOnly("backlogged", "later");
  }

  private void runPasses(int passCount) throws IOException {
    for (int pass = 0; pass < passCount; pass++) {
      now += 5_000;
      collector.runOnce();
    }
  }

  @Override
  public Set<String> listHeldFiles() {
    return heldFiles;
  }

  @Override
  public Optional<String> findTenant(String fileName) {
    return Optional.of("acme");
  }

  @Override
  public List<String> listReferencedFiles(String reference) {
    return List.of(reference);
  }

  @Override
  public void releaseFile(String fileName) {
    heldFiles.remove(fileName);
  }

  @Override
  public OptionalLong getResolvedTime(String tenant) {
    return OptionalLong.of(capturedTime);
  }

  @Override
  public Barrier startBarrier(String tenant) {
    long startTime = now;
    return () -> capturedTime > startTime ? OptionalLong.of(capturedTime) : OptionalLong.empty();
  }
}
