package dev.tallow.source.spool;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CachedValue;
import dev.tallow.common.store.FactStore;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** The spool in an object store: one queue per namespace, and one ledger of their quotas. */
public final class CappedSpool implements Spool {

  static final String TENANTS = "tenants";

  private final Storage storage;
  private final InstantSource clock;
  private final CapEnforcer cap;
  private final FactStore<String, Watermark> watermarks;
  private final CachedValue<List<String>> tenants;
  private final Map<String, TenantQueue> queues = new ConcurrentHashMap<>();
  private volatile IoFutures.Mapper<String, Boolean> standbyCheck = tenant -> false;

  public CappedSpool(Storage storage, Supplier<Settings> settings, InstantSource clock) {
    this.storage = storage;
    this.clock = clock;
    this.watermarks = new FactStore<>(storage, "watermarks", new Watermark.Schema(), clock);
    this.cap = new CapEnforcer(new QuotaLedger(storage), settings, this::open);
    this.tenants =
        new CachedValue<>(
            clock,
            storage.notifications(),
            TENANTS,
            () ->
                storage.objects().list(TENANTS).stream()
                    .filter(ObjectStore.Entry::directory)
                    .map(ObjectStore.Entry::name)
                    .filter(TenantId::isNamespace)
                    .toList());
  }

  @Override
  public List<String> listTenants() throws IOException {
    return tenants.get();
  }

  @Override
  public TenantQueue open(String tenant) {
    return queues.computeIfAbsent(
        tenant,
        name -> new TenantQueue(name, storage, watermarks, cap, clock, () -> isStandby(name)));
  }

  @Override
  public boolean isStandby(String tenant) {
    try {
      return standbyCheck.apply(tenant);
    } catch (IOException e) {
      LoggerFactory.getLogger(CappedSpool.class)
          .warn(
              "cannot read the role of tenant {}, and reports its loss: {}", tenant, e.toString());
      return false;
    }
  }

  /** Sets the source of {@link #isStandby}. */
  public void setStandbyCheck(IoFutures.Mapper<String, Boolean> check) {
    standbyCheck = check;
  }

  /** Must precede the first sealing, which otherwise cannot recall a loan and evicts instead. */
  public void setBorrower(Borrower borrower) {
    cap.setBorrower(borrower);
  }

  /** Offers unused space to the borrower. */
  public void updateOffer() throws IOException {
    cap.updateOffer();
  }

  Storage getStorage() {
    return storage;
  }

  CapEnforcer getCapEnforcer() {
    return cap;
  }

  FactStore<String, Watermark> getWatermarks() {
    return watermarks;
  }
}
