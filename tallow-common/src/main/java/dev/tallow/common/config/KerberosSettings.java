package dev.tallow.common.config;

/** The Kerberos identity of a process. */
public final class KerberosSettings {
  public static final Setting<String> PRINCIPAL =
      Setting.ofText(
          "kerberos.principal",
          null,
          "principal that logs in to HBase and HDFS; _HOST stands for this host's name");
  public static final Setting<String> KEYTAB =
      Setting.ofText("kerberos.keytab", null, "keytab file of kerberos.principal");

  private KerberosSettings() {}
}
