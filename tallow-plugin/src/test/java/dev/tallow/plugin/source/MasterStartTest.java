package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tallow.plugin.standby.StandbyMasterObserver;
import java.lang.reflect.Field;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.PleaseHoldException;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.quotas.QuotaUtil;
import org.junit.jupiter.api.Test;

/** A master that reports itself as initialized before it has started its quota manager. */
class MasterStartTest {
  @Test
  void creationOfANamespaceIsRefusedUntilTheQuotaManagerRuns() throws Exception {
    Configuration configuration = new Configuration(false);
    configuration.setBoolean(QuotaUtil.QUOTA_CONF_KEY, true);
    StandbyMasterObserver observer = new StandbyMasterObserver();
    Field master = StandbyMasterObserver.class.getDeclaredField("master");
    master.setAccessible(true);
    master.set(
        observer,
        Reflection.newProxy(
            MasterServices.class,
            (proxy, method, arguments) ->
                method.getName().equals("getConfiguration") ? configuration : null));

    assertThatThrownBy(
            () -> observer.preCreateNamespace(null, NamespaceDescriptor.create("acme").build()))
        .isInstanceOf(PleaseHoldException.class);
  }
}
