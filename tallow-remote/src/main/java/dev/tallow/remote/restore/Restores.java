package dev.tallow.remote.restore;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.UnknownJobException;
import dev.tallow.common.store.UnknownOutcomeException;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.Lineage;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.UnsentLog;
import dev.tallow.remote.catalog.UnsentLogs;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.image.TenantImages;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operator's requests. Any server may answer any of them. */
public final class Restores {
  /** Long enough for a job to outlast an outage of every server. */
  public static final Duration PIN_LEASE = Duration.ofDays(2);

  private final RestoreContext context;
  private final Map<String, RestoreRequest> requestsByJob = new HashMap<>();

  public Restores(RestoreContext context) {
    this.context = context;
  }

  /** Records a job and returns without waiting for it; refuses a request that cannot succeed. */
  public RestoreStatus submit(RestoreRequest request) throws IOException {
    return submit(request, JobDirectory.createId(context.clock().millis()));
  }

  /** As {@link #submit(RestoreRequest)}, under an {@code id} that no job has had. */
  public RestoreStatus submit(RestoreRequest request, String id) throws IOException {
    RestoreSpec spec = prepareJob(request, id);
    // If this fails, the job may still appear, so it keeps its pin.
    context.store().activate(spec);
    return RestoreJob.MACHINE.getInitialState().toStatus(spec, spec.started());
  }

  /** Pins and plans a job, which exists only once the result is activated. */
  RestoreSpec prepareJob(RestoreRequest request, String id) throws IOException {
    TenantCatalog catalog = context.catalog().open(selectTenant(request));
    long started = context.clock().millis();
    try {
      CatalogState state = catalog.pinForCut(id, PIN_LEASE, folded -> hasCut(folded, request));
      return planJob(catalog, state, request, id, started);
    } catch (UnknownOutcomeException e) {
      // The repository refuses commits, as when it is full.
      String overflowId = context.store().getDirectory().findOverflowId(id).orElseThrow(() -> e);
      return planJob(catalog, catalog.refresh(), request, overflowId, started);
    }
  }

  /** Whether no later log can change what {@code request} restores. */
  private static boolean hasCut(CatalogState state, RestoreRequest request) {
    return request.backupId() != null
        ? state.findBackup(request.backupId()).isPresent()
        : request.time() != null && request.time() <= state.logEnd();
  }

  /** Stores the job's plan, or else removes its pin. */
  private RestoreSpec planJob(
      TenantCatalog catalog, CatalogState state, RestoreRequest request, String id, long started)
      throws IOException {
    RestoreSpec spec;
    try {
      RestorePlan plan =
          planRestore(
              catalog.getTenant(),
              request.allowSuspect() ? Suspects.includeSuspectCuts(state) : state,
              request);
      if (UnsentLogs.findByBackupId(plan.tenant(), state, request.backupId()).isEmpty()) {
        requireTenantHistory(request, state, plan);
      }
      try (TenantImage image = TenantImages.open(context.storage(), catalog, plan)) {
        context.getTarget(request).requireProtection(image.getSettings());
        spec = createSpec(id, started, request, state, plan, selectTables(image, request, plan));
      }
      context.store().createPlan(id, plan);
    } catch (IOException | RuntimeException e) {
      catalog.unpin(id);
      throw e;
    }
    return spec;
  }

  RestoreStore getStore() {
    return context.store();
  }

  public RestoreStatus getJob(String id) throws IOException {
    return getStatus(requireSpec(id));
  }

  /** Returns the request that restores the cut of job {@code id} again. */
  public RestoreRequest getRequest(String id) throws IOException {
    RestoreSpec spec = requireSpec(id);
    return spec.request().withCut(spec.tenant(), spec.cut());
  }

  public List<RestoreStatus> listJobs() throws IOException {
    return listJobs(spec -> true);
  }

  /**
   * Lists the running and the most recent finished jobs that {@code filter} accepts, oldest first.
   */
  public List<RestoreStatus> listJobs(Predicate<RestoreSpec> filter) throws IOException {
    List<RestoreStatus> jobs = new ArrayList<>();
    for (RestoreSpec spec : context.store().getDirectory().listRecentSpecs(filter)) {
      jobs.add(getStatus(spec));
    }
    return jobs;
  }

  /** Lists the remote site's namespaces into which any job has restored or will restore. */
  public synchronized Set<String> listRemoteTargets() throws IOException {
    JobDirectory<RestoreSpec> directory = context.store().getDirectory();
    for (String id : directory.listStored()) {
      if (!requestsByJob.containsKey(id)) {
        directory.findSpec(id).ifPresent(spec -> requestsByJob.put(id, spec.request()));
      }
    }
    return requestsByJob.values().stream()
        .filter(request -> request.site() == RestoreRequest.Site.REMOTE)
        .map(RestoreRequest::toNamespace)
        .collect(Collectors.toSet());
  }

  /**
   * Refuses a request whose target namespace belongs to a live tenant other than its own, unless it
   * allows that.
   */
  public void requireOwnNamespace(RestoreRequest request) throws IOException {
    if (request.allowOtherTenant()) {
      return;
    }
    TenantId owner = context.catalog().findTenant(request.toNamespace()).orElse(null);
    if (owner == null || context.catalog().open(owner).refreshLog().dropped()) {
      return;
    }
    TenantId tenant = selectTenant(request);
    // The name of a dropped namespace may have been given to another customer.
    if (!owner.name().equals(tenant.name())
        || context.catalog().open(tenant).getCommittedState().dropped()) {
      throw new RefusedException(
          "namespace %s belongs to tenant %s, whose users could read the tables of %s; choose another namespace, or pass --allow-other-tenant"
              .formatted(request.toNamespace(), owner, tenant));
    }
  }

  /**
   * Cancels a job, unless its tables are being published or it has ended otherwise. A resumable job
   * stays failed, and loses its staging tables.
   */
  public RestoreStatus cancel(String id) throws IOException {
    RestoreSpec spec = requireSpec(id);
    long now = context.clock().millis();
    if (context.store().readJob(id).isResumable()) {
      RestoreJob resolved = discardStaging(id);
      if (resolved.state() == RestoreStatus.State.FAILED) {
        return resolved.toStatus(spec, now);
      }
    }
    RestoreJob job =
        context
            .store()
            .commit(
                id,
                current ->
                    Optional.of(
                        new RestoreJob.Finish(
                            current.phase(),
                            RestoreStatus.State.CANCELLED,
                            now,
                            List.of(),
                            null,
                            null)));
    if (job.state() != RestoreStatus.State.CANCELLED) {
      String state = job.finish() == null ? "publishing its tables" : job.state().name();
      throw new RefusedException(
          "restore %s is %s and cannot be cancelled".formatted(id, state.toLowerCase(Locale.ROOT)));
    }
    return job.toStatus(spec, now);
  }

  /**
   * Returns a running or complete job as it is, and continues a resumable one. Any other has lost
   * its staging tables, so a new job restores the same cut.
   */
  public RestoreStatus resume(String id) throws IOException {
    RestoreSpec spec = requireSpec(id);
    RestoreStatus.State state = context.store().readJob(id).state();
    if (state != RestoreStatus.State.RUNNING && state != RestoreStatus.State.COMPLETE) {
      // The namespace may have been given to another tenant since the job was submitted.
      requireOwnNamespace(getRequest(id));
    }
    long now = context.clock().millis();
    RestoreStatus status =
        context
            .store()
            .commit(
                id,
                job ->
                    job.isResumableAt(now)
                        ? Optional.of(new RestoreJob.Resolve(true))
                        : Optional.empty())
            .toStatus(spec, now);
    if (status.state() == RestoreStatus.State.RUNNING
        || status.state() == RestoreStatus.State.COMPLETE) {
      return status;
    }
    return submit(getRequest(id));
  }

  /** Has the staging tables of a resumable job deleted; changes no other job. */
  RestoreJob discardStaging(String id) throws IOException {
    return context.store().commitChange(id, new RestoreJob.Resolve(false));
  }

  public List<DestructiveOperation> listDestructiveOperations(String tenant) throws IOException {
    return DestructiveOperation.listOperations(
        context.storage(), context.catalog().open(requireTenant(tenant)));
  }

  private RestoreStatus getStatus(RestoreSpec spec) throws IOException {
    RestoreStore store = context.store();
    long now = context.clock().millis();
    RestoreJob job = store.readJob(spec.id());
    if (job.finish() == null && !store.getDirectory().listActive().contains(spec.id())) {
      // No server runs it. If it has finished since it was read, this change is stale.
      job =
          store.commitChange(
              spec.id(),
              new RestoreJob.Finish(
                  job.phase(),
                  RestoreStatus.State.FAILED,
                  now,
                  List.of(),
                  "an older copy of the repository lacks the job's outcome; check its target tables",
                  null));
    }
    return job.toStatus(spec, now);
  }

  private RestoreSpec requireSpec(String id) throws IOException {
    return context
        .store()
        .getDirectory()
        .findSpec(id)
        .orElseThrow(() -> new UnknownJobException("restore", id));
  }

  private TenantId requireTenant(String tenant) throws IOException {
    return context
        .catalog()
        .findTenant(tenant)
        .orElseThrow(
            () ->
                new RefusedException(
                    "the repository has no tenant " + tenant + "; run 'tallow status' for a list"));
  }

  /** A promoted tenant's history before its promotion is in its origin. */
  private TenantId selectTenant(RestoreRequest request) throws IOException {
    TenantId tenant = requireTenant(request.tenant());
    if (request.tenant().contains("@")) {
      return tenant;
    }
    if (request.backupId() != null) {
      TenantId owner = context.catalog().findTenantOfBackup(request.backupId()).orElse(tenant);
      if (!owner.equals(tenant) && new Lineage(context.catalog()).listIds(tenant).contains(owner)) {
        return owner;
      }
    }
    CatalogState state = context.catalog().open(tenant).refreshLog();
    Failover failover = state.controls().failover();
    if (failover == null) {
      return tenant;
    }
    boolean precedesPromotion =
        request.backupId() != null
            ? state.findBackup(request.backupId()).isEmpty()
            : request.time() != null && request.time() <= failover.syncPoint();
    return precedesPromotion ? failover.origin() : tenant;
  }

  /** Release 0.1.0 took a promoted copy's snapshots without a cut. Only its names have a UUID. */
  private static boolean isInexactFull(Backup.Stored full) {
    return full.manifest().matches("manifest-[-0-9a-f]{36}");
  }

  /** Writes that never reached the promoted copy are restored only under the full tenant id. */
  private static void requireTenantHistory(
      RestoreRequest request, CatalogState state, RestorePlan plan) {
    if (!request.tenant().contains("@")) {
      Branches.requireNoOfflineWrites(plan.tenant(), state, plan.cut());
    }
    for (Controls.Divergence divergence : state.controls().divergences()) {
      if (!request.tenant().contains("@") && divergence.contains(plan.cut())) {
        throw new RefusedException(
            "tenant %s has two histories at %s; restore %s for its promoted copy, or %s for the source's writes that never reached that copy"
                .formatted(
                    request.tenant(),
                    Instant.ofEpochMilli(plan.cut()),
                    divergence.branch(),
                    plan.tenant()));
      }
    }
  }

  private static RestorePlan planRestore(
      TenantId tenant, CatalogState state, RestoreRequest request) {
    String table = findTable(request, tenant);
    UnsentLog unsent = UnsentLogs.findByBackupId(tenant, state, request.backupId()).orElse(null);
    if (unsent != null) {
      return UnsentLogs.planRestore(
          tenant, state, unsent, name -> table == null || table.equals(name));
    }
    if (request.backupId() != null) {
      return Chains.planBackup(tenant, state, request.backupId());
    }
    if (request.time() != null) {
      return Chains.planRestore(
          tenant, state, request.time(), name -> table == null || table.equals(name));
    }
    return table == null
        ? Chains.planLatest(tenant, state)
        : Chains.planLatestTable(tenant, state, table);
  }

  /** Returns the requested table without its namespace; null for all tables. */
  private static @Nullable String findTable(RestoreRequest request, TenantId tenant) {
    String name = request.table();
    String prefix = tenant.name() + ":";
    return name != null && name.startsWith(prefix) ? name.substring(prefix.length()) : name;
  }

  private static List<TenantImage.TableImage> selectTables(
      TenantImage image, RestoreRequest request, RestorePlan plan) {
    String name = findTable(request, plan.tenant());
    if (name == null) {
      return image.getTables();
    }

    return List.of(
        image
            .findTable(name)
            .orElseThrow(
                () ->
                    new RefusedException(
                        "tenant %s had no table %s at %s; its tables were %s"
                            .formatted(
                                plan.tenant().name(),
                                name,
                                Instant.ofEpochMilli(plan.cut()),
                                image.getTables().stream()
                                    .map(table -> table.getSchema().name())
                                    .toList()))));
  }

  private RestoreSpec createSpec(
      String id,
      long started,
      RestoreRequest request,
      CatalogState state,
      RestorePlan plan,
      List<TenantImage.TableImage> images)
      throws IOException {
    List<RestoreSpec.Table> tables = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (TenantImage.TableImage image : images) {
      String source = image.getSchema().name();
      String target = Objects.requireNonNullElse(request.toTable(), source);
      tables.add(new RestoreSpec.Table(source, target));
      addWarnings(image, target, new RestoredTtls(request, plan.cut(), started), warnings);
    }
    Controls controls = context.catalog().findControls(plan.tenant());
    if (controls.divergences().stream().anyMatch(divergence -> divergence.contains(plan.cut()))) {
      warnings.add(
          "the standby was promoted before this cut; the tables hold the source's writes, not those of the promoted copy");
    }
    UnsentLog unsent =
        UnsentLogs.findByBackupId(plan.tenant(), state, request.backupId()).orElse(null);
    if (unsent != null) {
      warnings.add(
          "the tables hold the deposed site's writes up to %s, not those of the primary%s"
              .formatted(
                  Instant.ofEpochMilli(plan.cut()),
                  plan.cut() < unsent.computeEnd()
                      ? "; that site's later log is not restorable"
                      : ""));
    } else if (controls.getFencing().findOfflinePeriod(plan.cut()).isPresent()) {
      warnings.add(
          "the source was promoted offline before this cut; the tables hold the remote site's writes, not the source's");
    }
    if (controls.failover() != null
        && plan.anchor().findStored().filter(Restores::isInexactFull).isPresent()) {
      warnings.add(
          "release 0.1.0 took this full of a promoted copy, so it may also hold writes that ran during its snapshots");
    }
    if (tables.isEmpty()) {
      warnings.add("the tenant had no tables at the cut; after a drop, restore an earlier time");
    }
    boolean namespaceExists =
        context
            .getTarget(request)
            .checkTarget(
                request.toNamespace(),
                tables.stream().map(RestoreSpec.Table::target).toList(),
                tables.size());
    return new RestoreSpec(
        id,
        request,
        plan.tenant(),
        plan.cut(),
        state.findCutUncertaintyMillis(plan.cut()),
        started,
        !namespaceExists,
        tables,
        warnings);
  }

  private static void addWarnings(
      TenantImage.TableImage image, String target, RestoredTtls ttls, List<String> warnings) {
    if (!image.isEnabled() && !ttls.request().site().isExport()) {
      warnings.add(
          "table %s was disabled at the cut, as it is before any drop or truncation, and is restored disabled; run enable '%s:%1$s' in the HBase shell"
              .formatted(target, ttls.request().toNamespace()));
    }
    for (TableSchema.Family family : image.getSchema().families()) {
      String subject =
          "family %s of table %s"
              .formatted(new String(family.name(), StandardCharsets.UTF_8), target);
      if (family.ttlSeconds() != Integer.MAX_VALUE) {
        warnings.add(
            "%s had a TTL of %d s, which %s"
                .formatted(subject, family.ttlSeconds(), ttls.describeEffect()));
      }
    }
  }
}
