package dev.tallow.hbase;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.KerberosSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;

/** The process's Kerberos identity. Hadoop keeps one per JVM, so the first secure site sets it. */
final class KerberosLogin {
  private static final Duration RELOGIN_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static boolean configured;

  private KerberosLogin() {}

  /**
   * Logs in from the keytab, and again before each ticket expires. Without a keytab, a secure site
   * uses the ticket cache that {@code kinit} wrote.
   */
  static synchronized void logIn(Settings settings, Configuration configuration) {
    boolean hasKeytab =
        settings.find(KerberosSettings.KEYTAB).isPresent()
            || settings.find(KerberosSettings.PRINCIPAL).isPresent();
    if (configured
        || SecurityUtil.getAuthenticationMethod(configuration)
            != UserGroupInformation.AuthenticationMethod.KERBEROS) {
      return;
    }
    try {
      UserGroupInformation.setConfiguration(configuration);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "core-site.xml selects Kerberos, but krb5.conf is unusable: " + e.getMessage());
    }
    if (hasKeytab) {
      logInFromKeytab(
          settings.get(KerberosSettings.PRINCIPAL), settings.get(KerberosSettings.KEYTAB));
      // Hadoop's own renewal thread ends when the KDC is unreachable until the ticket expires.
      new TaskRunner()
          .repeat(
              "kerberos-relogin",
              () -> RELOGIN_CHECK_INTERVAL,
              () -> UserGroupInformation.getLoginUser().checkTGTAndReloginFromKeytab());
    }
    configured = true;
  }

  private static void logInFromKeytab(String principal, String keytab) {
    if (!Files.isReadable(Path.of(keytab))) {
      throw new ConfigException("kerberos.keytab is " + keytab + ", which is not readable");
    }
    try {
      UserGroupInformation.loginUserFromKeytab(
          SecurityUtil.getServerPrincipal(principal, ""), keytab);
    } catch (IOException e) {
      throw new ConfigException(
          "kerberos.principal %s cannot log in with kerberos.keytab %s; check both and the KDC: %s"
              .formatted(principal, keytab, e.getMessage()));
    }
  }
}
