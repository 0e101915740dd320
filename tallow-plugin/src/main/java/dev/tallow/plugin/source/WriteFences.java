package dev.tallow.plugin.source;

import dev.tallow.plugin.RunningWrite;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The namespaces whose writes one RegionServer refuses, and the writes that it has admitted.
 *
 * <p>A write registers before it checks the fences, and a drain reads the fences before it checks
 * the registrations. So each write is refused, or found by the drain. All regions of the server
 * share this state, also those that open later. Thread-safe.
 */
final class WriteFences {
  private static final Logger LOG = LoggerFactory.getLogger(WriteFences.class);

  private final ClusterFlags flags;
  private final BooleanSupplier killSwitch;
  private final Map<Object, Admission> admissions = new ConcurrentHashMap<>();

  private final BoundedCalls writersReads =
      new BoundedCalls("a read of the fences", Duration.ofSeconds(2));
  private final AtomicLong readCount = new AtomicLong();
  private long appliedReadNumber;
  private volatile boolean needsFirstRead = true;
  private volatile Set<String> fencedNamespaces = Set.of();

  private record Admission(String namespace, RunningWrite write) {}

  /** The key of the last write that {@code thread} made to {@code namespace} with a processor. */
  private record ProcessorKey(Thread thread, String namespace) {
    /** HBase runs no hook after such a write, and its thread need not serve a call. */
    boolean hasEnded() {
      return Stream.of(thread.getStackTrace())
          .noneMatch(frame -> frame.getMethodName().equals("processRowsWithLocks"));
    }
  }

  WriteFences(ClusterFlags flags, BooleanSupplier killSwitch) {
    this.flags = flags;
    this.killSwitch = killSwitch;
  }

  /** Admits a batch or bulk load until {@link #endWrite} gets the same {@code key}, or throws. */
  void beginWrite(Object key, String namespace)
      throws DoNotRetryIOException, RegionTooBusyException {
    if (needsFirstRead) {
      requireFirstRead();
    }
    admissions.put(key, new Admission(namespace, RunningWrite.createForCurrentCall()));
    if (fencedNamespaces.contains(namespace)) {
      if (killSwitch.getAsBoolean()) {
        return;
      }
      // Refused writes must not delay a drain while they wait for the NameNode.
      admissions.remove(key);
      // The first write after a failback must not wait for the next poll.
      tryReadFences();
      if (fencedNamespaces.contains(namespace)) {
        throw new DoNotRetryIOException(
            "namespace %s is fenced because its standby was promoted; write to the other site, or run 'tallow standby failback %1$s'"
                .formatted(namespace));
      }
      beginWrite(key, namespace);
    }
  }

  /** Admits a write of {@code processRowsWithLocks} until that method returns, or throws. */
  void beginProcessorWrite(String namespace) throws DoNotRetryIOException, RegionTooBusyException {
    beginWrite(new ProcessorKey(Thread.currentThread(), namespace), namespace);
  }

  /** Removes only the admission that was examined, because its thread may have begun another. */
  @SuppressWarnings("ReferenceEquality")
  private void removeEndedProcessorWrites() {
    admissions.forEach(
        (key, admission) -> {
          if (key instanceof ProcessorKey processor && processor.hasEnded()) {
            admissions.computeIfPresent(
                key, (same, current) -> current == admission ? null : current);
          }
        });
  }

  /** Must follow the write's WAL sync or its failure. */
  void endWrite(Object key) {
    admissions.remove(key);
  }

  /** Reads the fences again, and lists the fenced namespaces that have no running write. */
  Set<String> listDrainedNamespaces() throws IOException {
    readFences();
    removeEndedProcessorWrites();
    Set<String> drained = new TreeSet<>(killSwitch.getAsBoolean() ? Set.of() : fencedNamespaces);
    admissions.values().stream()
        .filter(admission -> !admission.write().isAnswered())
        .forEach(admission -> drained.remove(admission.namespace()));
    return drained;
  }

  /** Reads all flags, and applies their fences. */
  ClusterFlags.State pollFlags() throws IOException {
    long readNumber = readCount.incrementAndGet();
    ClusterFlags.State state = flags.readState();
    applyFences(readNumber, state.fences());
    removeEndedProcessorWrites();
    return state;
  }

  void tryReadFences() {
    try {
      readFencesWithinTimeout();
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("Tallow cannot read its fences and keeps the previous ones", e);
    }
  }

  /**
   * A server that starts after a drain was not asked by it, so it must not write before it knows
   * the fences. A failure that no retry cures must not stop the writes of all tenants.
   */
  private void requireFirstRead() throws RegionTooBusyException {
    try {
      readFencesWithinTimeout();
    } catch (AccessControlException | RuntimeException | Error e) {
      LOG.warn("Tallow cannot read its fences and admits writes until it can", e);
      needsFirstRead = false;
    } catch (IOException e) {
      throw new RegionTooBusyException("Tallow has not read its fences yet: " + e);
    }
  }

  /** The writes of one fenced tenant must not occupy all RPC handlers during a NameNode's pause. */
  private void readFencesWithinTimeout() throws IOException {
    writersReads.runCall(
        () -> {
          readFences();
          return true;
        });
  }

  private void readFences() throws IOException {
    long readNumber = readCount.incrementAndGet();
    applyFences(readNumber, flags.listFences());
  }

  /** A slow read that began before a fence was set must not remove it after a drain. */
  private synchronized void applyFences(long readNumber, Set<String> fences) {
    if (readNumber > appliedReadNumber) {
      appliedReadNumber = readNumber;
      fencedNamespaces =
          fences.stream().map(ClusterFlags::parseNamespace).collect(Collectors.toSet());
      needsFirstRead = false;
    }
  }
}
