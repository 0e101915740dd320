package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;

/**
 * Limits the table descriptors and namespace properties in the master's journal to 1% of {@code
 * log.cap}. A tenant may use three quarters of what the others leave. Capture turns an omitted
 * definition into a gap. Not thread-safe.
 */
final class JournalLimit {
  /** The published budget is 15% of {@code log.cap}. */
  private static final int BUDGET_DIVISOR = 15;

  private static final long MIN_LIMIT_BYTES = 1 << 20;

  /** The definitions' bytes by file number and tenant. Files are immutable. */
  private final Map<Long, Map<String, Long>> bytesByFile = new HashMap<>();

  /** The tenants whose last definition was omitted, and that have a {@link LossRecord} for it. */
  private final Set<String> breachedTenants = new HashSet<>();

  private final Configuration configuration;

  JournalLimit(Configuration configuration) {
    this.configuration = configuration;
  }

  /** Returns {@code records} without the definitions that exceed the limit. */
  List<JournalRecord> omitExcess(JournalFiles files, List<JournalRecord> records)
      throws IOException {
    long addedBytes = records.stream().mapToLong(JournalRecord::sumDefinitionBytes).sum();
    if (addedBytes == 0) {
      return records;
    }
    ControlDirectory control = ControlDirectory.open(configuration);
    long budgetBytes = control.readBudget();
    if (budgetBytes == 0) {
      return records;
    }
    long limitBytes = Math.max(MIN_LIMIT_BYTES, budgetBytes / BUDGET_DIVISOR);
    if (files.measureBytes() + addedBytes <= limitBytes / 4 * 3) {
      breachedTenants.clear();
      return records;
    }
    Map<String, Long> bytesByTenant = measureTenants(files);
    long totalBytes = bytesByTenant.values().stream().mapToLong(Long::longValue).sum();
    List<JournalRecord> result = new ArrayList<>();
    for (JournalRecord record : records) {
      long byteCount = record.sumDefinitionBytes();
      long usedBytes = bytesByTenant.getOrDefault(record.tenant(), 0L);
      long allowedBytes = (limitBytes - (totalBytes - usedBytes)) / 4 * 3;
      if (byteCount > 0 && usedBytes + byteCount > allowedBytes) {
        reportBreach(control, record, allowedBytes);
        result.add(record.omitDefinition());
      } else {
        breachedTenants.remove(record.tenant());
        bytesByTenant.merge(record.tenant(), byteCount, Long::sum);
        totalBytes += byteCount;
        result.add(record);
      }
    }
    return result;
  }

  /** Skips the newest file, which stays after it is captured. */
  private Map<String, Long> measureTenants(JournalFiles files) throws IOException {
    List<Long> numbers = files.listNumbers();
    bytesByFile.keySet().retainAll(Set.copyOf(numbers));
    Map<String, Long> bytesByTenant = new HashMap<>();
    for (long number : numbers.subList(0, Math.max(0, numbers.size() - 1))) {
      Map<String, Long> fileBytes = bytesByFile.get(number);
      if (fileBytes == null) {
        fileBytes = measureFile(files, number);
        bytesByFile.put(number, fileBytes);
      }
      fileBytes.forEach((tenant, byteCount) -> bytesByTenant.merge(tenant, byteCount, Long::sum));
    }
    return bytesByTenant;
  }

  private static Map<String, Long> measureFile(JournalFiles files, long number) throws IOException {
    Map<String, Long> bytesByTenant = new HashMap<>();
    try {
      for (JournalRecord record : files.findFile(number).orElse(List.of())) {
        bytesByTenant.merge(record.tenant(), record.sumDefinitionBytes(), Long::sum);
      }
    } catch (DamagedRecordException ignored) {
      // Capture reports the damage. Failing here would block the journal forever.
    }
    return bytesByTenant;
  }

  /** Makes the breach visible while no agent runs. */
  private void reportBreach(ControlDirectory control, JournalRecord record, long allowedBytes)
      throws IOException {
    if (!breachedTenants.contains(record.tenant())) {
      String message =
          "uncaptured schema changes exceed the %d bytes that the master's journal can hold for them"
              .formatted(allowedBytes);
      String id = "journal-" + UUID.randomUUID();
      long time = record.time();
      control.addLoss(new LossRecord(id, "", Set.of(record.tenant()), true, time, time, message));
      breachedTenants.add(record.tenant());
    }
  }
}
