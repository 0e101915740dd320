package dev.tallow.tests.restore;

import static dev.tallow.tests.restore.ChainBuilder.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.remote.restore.RestoreSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.ipc.HBaseRpcController;
import org.apache.hadoop.hbase.ipc.RpcControllerFactory;
import org.apache.hadoop.hbase.quotas.QuotaFilter;
import org.apache.hadoop.hbase.quotas.QuotaSettings;
import org.apache.hadoop.hbase.quotas.QuotaSettingsFactory;
import org.apache.hadoop.hbase.quotas.ThrottleType;

/** Cases of {@link PublishingIT} in which a client acts on the target table of a restore. */
public final class PublishingCase {
  private final HBaseSite site;
  private final Admin admin;
  private final RestoreSpec spec;
  private final TableName name;
  private final TableDescriptor descriptor;
  private final List<StagingCases.Definition> tables;
  private final HBaseRestoreTarget target;

  /** Runs {@link #HOOK} once, between the client's existence check and its request for a clone. */
  public static final class CloneInterceptor extends RpcControllerFactory {
    private static final AtomicReference<Runnable> HOOK = new AtomicReference<>();

    public CloneInterceptor(Configuration configuration) {
      super(configuration);
    }

    @Override
    public HBaseRpcController newController() {
      if (StackWalker.getInstance()
          .walk(
              frames ->
                  frames.anyMatch(
                      frame -> frame.getMethodName().equals("internalRestoreSnapshotAsync")))) {
        HOOK.getAndSet(() -> {}).run();
      }
      return super.newController();
    }
  }

  /** Creates the namespace {@code id} and an empty staging table for its table {@code t}. */
  PublishingCase(HBaseSite site, Admin admin, String id) throws IOException {
    this.site = site;
    this.admin = admin;
    this.spec = StagingCases.createSpec(id);
    this.name = TableName.valueOf(id, "t");
    this.descriptor =
        TableDescriptorBuilder.copy(name, SampleTable.createDescriptor(family -> family));
    this.tables = List.of(new StagingCases.Definition(SchemaConverter.fromHBase(descriptor), true));
    this.target = new HBaseRestoreTarget(site, MoreExecutors.newDirectExecutorService());
    admin.createNamespace(NamespaceDescriptor.create(id).build());
    target.prepare(spec, tables, List.of(List.of()));
  }

  /** A server has cloned the table and died, and the clone's only region has split. */
  void checkSplitClone() throws IOException {
    loadAndSeal();
    admin.cloneSnapshot(SelectionSettings.STAGING_PREFIX + spec.id() + "_0", name);
    await()
        .atMost(RestoreClient.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              if (admin.getRegions(name).size() == 2) {
                return true;
              }
              admin.majorCompact(name);
              admin.split(name, toBytes("b"));
              return false;
            });

    target.publish(spec, tables, NamespaceSettings.DEFAULT);
    target.publish(spec, tables, NamespaceSettings.DEFAULT);

    target.deleteStaging(spec);
    assertThat(scanCells()).containsExactly("a/f:q/1=v", "c/f:q/1=v");
    assertThat(admin.getDescriptor(name).getValues().keySet())
        .noneMatch(key -> key.toString().startsWith("tallow."));
  }

  /** A client's empty table has the staging table's region id, as if created in the same ms. */
  void checkEqualRegionIds() throws IOException {
    admin.snapshot(spec.id(), TableName.valueOf(SelectionSettings.STAGING_PREFIX + spec.id(), "t"));
    admin.cloneSnapshot(spec.id(), name);
    admin.deleteSnapshot(spec.id());
    loadAndSeal();

    checkRefusal(target);
  }

  void checkTableCreatedBeforeTheClone() throws IOException {
    loadAndSeal();
    CloneInterceptor.HOOK.set(
        () -> {
          try {
            admin.createTable(descriptor);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    try (HBaseSite intercepted =
        site.deriveSite(
            Map.of(
                RpcControllerFactory.CUSTOM_CONTROLLER_CONF_KEY, CloneInterceptor.class.getName()),
            Map.of())) {
      checkRefusal(new HBaseRestoreTarget(intercepted, MoreExecutors.newDirectExecutorService()));
    }
  }

  /** The namespace was absent when the job was submitted. */
  void checkNamespaceOfAClient() throws IOException {
    loadAndSeal();
    byte[] quotas = createNamespaceThrottle();

    List<String> warnings =
        target.publish(spec, tables, new NamespaceSettings(Map.of(), quotas, Cell.EMPTY));
    target.deleteStaging(spec);

    assertThat(admin.getQuota(new QuotaFilter().setNamespaceFilter(spec.id()))).isEmpty();
    assertThat(warnings).singleElement().asString().contains("keeps its own");
    assertThat(scanCells()).hasSize(2);
  }

  private byte[] createNamespaceThrottle() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    QuotaSettings.buildSetQuotaRequestProto(
            QuotaSettingsFactory.throttleNamespace(
                spec.id(), ThrottleType.REQUEST_NUMBER, 1000, TimeUnit.SECONDS))
        .writeDelimitedTo(output);
    return output.toByteArray();
  }

  private void checkRefusal(HBaseRestoreTarget publisher) throws IOException {
    assertThatThrownBy(() -> publisher.publish(spec, tables, NamespaceSettings.DEFAULT))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(name + " already exists");
    target.deleteStaging(spec);
    assertThat(scanCells()).isEmpty();
  }

  private void loadAndSeal() throws IOException {
    target.load(
        spec,
        0,
        CellCursor.of(
            List.of(
                ChainBuilder.createPut("a", "f", "q", 1, toBytes("v")),
                ChainBuilder.createPut("c", "f", "q", 1, toBytes("v")))));
    target.seal(spec, tables);
  }

  private List<String> scanCells() throws IOException {
    return RestoreClient.scanCells(site.getConnection(), name, new Scan());
  }
}
