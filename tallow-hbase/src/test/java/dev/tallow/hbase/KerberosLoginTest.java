package dev.tallow.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.AccessController;
import java.security.PrivilegedAction;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import javax.security.auth.Subject;
import javax.security.auth.kerberos.KerberosTicket;
import org.apache.hadoop.minikdc.MiniKdc;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the identity of its JVM, so Surefire gives each test class of this module its own. */
class KerberosLoginTest {
  @TempDir Path directory;

  @Test
  void logsInFromTheKeytabAndAgainBeforeTheTicketExpires() throws Exception {
    Properties properties = MiniKdc.createConf();
    properties.setProperty(MiniKdc.KDC_BIND_ADDRESS, "127.0.0.1");
    properties.setProperty(MiniKdc.MIN_TICKET_LIFETIME, "1");
    properties.setProperty(MiniKdc.MAX_TICKET_LIFETIME, "5");
    MiniKdc kdc = new MiniKdc(properties, directory.toFile());
    kdc.start();
    try {
      kdc.createPrincipal(directory.resolve("tallow.keytab").toFile(), "tallow");
      Files.writeString(directory.resolve("hbase-site.xml"), "<configuration/>");
      Files.writeString(
          directory.resolve("core-site.xml"),
          """
          <configuration>
          <property><name>hadoop.security.authentication</name><value>kerberos</value></property>
          <property><name>hadoop.kerberos.min.seconds.before.relogin</name><value>1</value></property>
          </configuration>
          """);

      assertThatThrownBy(() -> loadSite("tallow", "missing.keytab"))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("missing.keytab, which is not readable");
      assertThatThrownBy(() -> loadSite("other", "tallow.keytab"))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("kerberos.principal other@EXAMPLE.COM cannot log in");

      loadSite("tallow", "tallow.keytab");
      UserGroupInformation user = UserGroupInformation.getCurrentUser();
      assertThat(user.getUserName()).isEqualTo("tallow@EXAMPLE.COM");
      assertThat(user.isFromKeytab()).isTrue();
      long firstExpiry = getTicketExpiry(user);
      assertThat(firstExpiry).isPositive();
      await().atMost(Duration.ofMinutes(1)).until(() -> getTicketExpiry(user) > firstExpiry);
    } finally {
      kdc.stop();
    }
  }

  private void loadSite(String user, String keytab) {
    HBaseSite.load(
        new Settings(
            Map.of(
                "source.hbase-config", directory.toString(),
                "kerberos.principal", user + "@EXAMPLE.COM",
                "kerberos.keytab", directory.resolve(keytab).toString())),
        SiteSettings.SOURCE_HBASE_CONFIG);
  }

  @SuppressWarnings("removal") // Java 17 has no other way to get the current subject.
  private static long getTicketExpiry(UserGroupInformation user) {
    Subject subject =
        user.doAs(
            (PrivilegedAction<Subject>) () -> Subject.getSubject(AccessController.getContext()));
    return subject.getPrivateCredentials(KerberosTicket.class).stream()
        .map(KerberosTicket::getEndTime)
        .filter(Objects::nonNull)
        .mapToLong(end -> end.toInstant().toEpochMilli())
        .max()
        .orElse(0);
  }
}
