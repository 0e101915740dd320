package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.plugin.RenamingClassLoader;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.coprocessor.HasMasterServices;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessor;
import org.apache.hadoop.hbase.coprocessor.MasterCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.ObserverContextImpl;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.junit.jupiter.api.Test;

/** The standby plugin in an HBase that lacks one of its symbols. */
class UnlinkedStandbyTest {
  private static final TableName TABLE = TableName.valueOf("a:t");

  private final NamespaceDescriptor namespace =
      NamespaceDescriptor.create("a")
          .addConfiguration(Fence.PROPERTY, new Fence(1, 1, "session", false).format())
          .build();

  @Test
  void standbyRegionRefusesWritesLoadsAppliersAndCompactions() throws Exception {
    RegionObserver observer = loadRegionObserver("getScanners");
    Get reload = new Get(new byte[1]).setAttribute(Fence.RELOAD_ATTRIBUTE, new byte[1]);
    List<StoreFile> candidates = new ArrayList<>(List.of(createStub(StoreFile.class)));

    assertThatThrownBy(() -> observer.preBatchMutate(createContext(), null))
        .hasMessageContaining("does not link");
    assertThatThrownBy(() -> observer.preBulkLoadHFile(createContext(), null))
        .hasMessageContaining("does not link");
    assertThatThrownBy(() -> observer.preGetOp(createContext(), reload, null))
        .hasMessageContaining("does not link");
    observer.preGetOp(createContext(), new Get(new byte[1]), null);
    observer.preCompactSelection(createContext(), null, candidates, null);
    assertThat(candidates).isEmpty();
  }

  @Test
  void promotedAndOrdinaryNamespacesStayWritable() throws Exception {
    namespace.setConfiguration(Fence.PROPERTY, new Fence(1, 1, "session", true).format());
    RegionObserver promoted = loadRegionObserver("getScanners");
    assertThatCode(() -> promoted.preBatchMutate(createContext(), null)).doesNotThrowAnyException();

    namespace.removeConfiguration(Fence.PROPERTY);
    RegionObserver ordinary = loadRegionObserver("getScanners");
    assertThatCode(() -> ordinary.preBatchMutate(createContext(), null)).doesNotThrowAnyException();
  }

  @Test
  void writeIsRefusedIfTheFenceCannotBeRead() throws Exception {
    RegionObserver observer = loadRegionObserver("getNamespaceDescriptor");

    assertThatThrownBy(() -> observer.preBatchMutate(createContext(), null))
        .isInstanceOf(IOException.class)
        .hasRootCauseInstanceOf(NoSuchMethodError.class);
  }

  @Test
  void masterRefusesDdl() throws Exception {
    var master =
        (MasterCoprocessor)
            loadCoprocessor(StandbyMasterObserver.class, "updateZKNamespaceManager");
    master.start(createStub(MasterEnvironment.class));

    assertThatThrownBy(() -> master.getMasterObserver().orElseThrow().preDeleteTable(null, TABLE))
        .hasMessageContaining("read-only Tallow standby");
  }

  private interface MasterEnvironment extends MasterCoprocessorEnvironment, HasMasterServices {}

  private static RegionObserver loadRegionObserver(String missingSymbol) throws Exception {
    var coprocessor =
        (RegionCoprocessor) loadCoprocessor(StandbyRegionObserver.class, missingSymbol);
    return coprocessor.getRegionObserver().orElseThrow();
  }

  private static Object loadCoprocessor(Class<?> type, String missingSymbol) throws Exception {
    return new RenamingClassLoader(missingSymbol)
        .loadClass(type.getName())
        .getConstructor()
        .newInstance();
  }

  private ObserverContext<RegionCoprocessorEnvironment> createContext() {
    var context =
        new ObserverContextImpl<RegionCoprocessorEnvironment>(null, /* bypassable= */ true);
    context.prepare(createStub(RegionCoprocessorEnvironment.class));
    return context;
  }

  /** Each method returns the namespace, the region, another stub or null, by its return type. */
  private <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              Class<?> result = method.getReturnType();
              return Stream.<Object>of(namespace, RegionInfoBuilder.newBuilder(TABLE).build())
                  .filter(result::isInstance)
                  .findFirst()
                  .orElseGet(() -> result.isInterface() ? createStub(result) : null);
            }));
  }
}
