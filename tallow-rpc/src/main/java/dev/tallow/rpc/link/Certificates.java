package dev.tallow.rpc.link;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Generates the link's certificates: an authority for one installation, a certificate that only
 * agents can use, and one that only servers can use. The authority's key is discarded, so nothing
 * that is stolen later can issue more.
 */
public final class Certificates {
  /** The name that agents expect in a server's certificate, whatever its address. */
  static final String SERVER_NAME = "tallow-server";

  static final String AUTHORITY = "ca";
  static final String AGENT = "agent";
  static final String SERVER = "server";

  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_BITS = 127;

  private final SecureRandom random = new SecureRandom();
  private final X500Name issuer = new X500Name("CN=Tallow " + UUID.randomUUID());
  private final KeyPair authorityKeys;
  private final Path directory;

  private Certificates(Path directory) throws GeneralSecurityException {
    this.directory = directory;
    this.authorityKeys = generateKeys();
  }

  /**
   * Writes {@code ca.pem}, {@code agent.pem}, {@code agent.key}, {@code server.pem} and {@code
   * server.key}. Only the owner can read the keys.
   *
   * @throws java.nio.file.FileAlreadyExistsException instead of overwriting a file
   */
  public static void generate(Path directory) throws IOException {
    Files.createDirectories(directory);
    try {
      Certificates certificates = new Certificates(directory);
      certificates.writeAuthority();
      certificates.writeIdentity(AGENT, KeyPurposeId.id_kp_clientAuth);
      certificates.writeIdentity(SERVER, KeyPurposeId.id_kp_serverAuth);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot generate certificates in " + directory + ": " + e, e);
    }
  }

  /**
   * Writes {@code NAME.pem} and {@code NAME.key}: a self-signed certificate with which one site
   * serves the HTTP API under the DNS names and IP addresses in {@code hosts}.
   */
  public static void generateApiCertificate(Path directory, String name, List<String> hosts)
      throws IOException {
    Files.createDirectories(directory);
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        InetAddresses.isInetAddress(host)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    try {
      Certificates certificates = new Certificates(directory);
      KeyPair keys = certificates.authorityKeys;
      certificates.writePem(
          name + ".key", "rw-------", "PRIVATE KEY", keys.getPrivate().getEncoded());
      certificates.writeCertificate(
          name,
          certificates
              .newBuilder(certificates.issuer, keys)
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException(
          "cannot generate certificate " + name + " in " + directory + ": " + e, e);
    }
  }

  private void writeAuthority() throws IOException, OperatorCreationException {
    writeCertificate(
        AUTHORITY,
        newBuilder(issuer, authorityKeys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  private void writeIdentity(String role, KeyPurposeId purpose)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeys();
    String name = "tallow-" + role;
    writePem(role + ".key", "rw-------", "PRIVATE KEY", keys.getPrivate().getEncoded());
    writeCertificate(
        role,
        newBuilder(new X500Name("CN=" + name), keys)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(GeneralName.dNSName, name))));
  }

  private KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), random);
    return generator.generateKeyPair();
  }

  private X509v3CertificateBuilder newBuilder(X500Name subject, KeyPair keys) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(SERIAL_BITS, random),
        Date.from(now.minus(MAX_CLOCK_SKEW)),
        Date.from(now.plus(VALIDITY)),
        subject,
        keys.getPublic());
  }

  private void writeCertificate(String role, X509v3CertificateBuilder builder)
      throws IOException, OperatorCreationException {
    JcaContentSignerBuilder signer = new JcaContentSignerBuilder("SHA256withECDSA");
    byte[] encoded = builder.build(signer.build(authorityKeys.getPrivate())).getEncoded();
    writePem(role + ".pem", "rw-r--r--", "CERTIFICATE", encoded);
  }

  private void writePem(String fileName, String permissions, String type, byte[] content)
      throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    Path file =
        Files.createFile(
            directory.resolve(fileName),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(file, text.toString());
  }
}
