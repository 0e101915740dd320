package dev.tallow.rpc.link;

import dev.tallow.common.model.RefusedException;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** One host's link certificates. */
public record CertificateDirectory(Path path) implements CertificateRotation {
  private static final String AUTHORITY_FILE = Certificates.AUTHORITY + ".pem";

  /** Lists the roles, {@code agent} and {@code server}, whose private key this host has. */
  public List<String> listRoles() {
    return Stream.of(Certificates.AGENT, Certificates.SERVER)
        .filter(role -> Files.exists(path.resolve(role + ".key")))
        .toList();
  }

  /**
   * Returns when the role's certificate, or the authority that signed it, expires.
   *
   * @throws IOException if a file is unusable, or no trusted authority signed the certificate
   */
  public Instant readExpiry(String role) throws IOException {
    requirePrivateKey(path.resolve(role + ".key"));
    X509Certificate authority =
        findAuthority(this, role)
            .orElseThrow(
                () ->
                    new IOException(
                        "no authority in %s signed %s.pem"
                            .formatted(path.resolve(AUTHORITY_FILE), role)));
    return Collections.min(
            List.of(authority.getNotAfter(), readCertificates(role + ".pem").get(0).getNotAfter()))
        .toInstant();
  }

  static void requirePrivateKey(Path keyFile) throws IOException {
    try (InputStream input = Files.newInputStream(keyFile)) {
      CertificateUtils.getPrivateKey(input);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new IOException("cannot read a PKCS #8 private key from " + keyFile + ": " + e, e);
    }
  }

  @Override
  public void trustAuthorities(Path next) throws IOException {
    writeUnion(
        AUTHORITY_FILE, readCertificates(AUTHORITY_FILE), readFile(next.resolve(AUTHORITY_FILE)));
  }

  @Override
  public void replaceIdentities(Path nextPath) throws IOException {
    CertificateDirectory next = new CertificateDirectory(nextPath);
    for (String role : listRoles()) {
      next.readExpiry(role);
      if (findAuthority(next, role).isEmpty()) {
        throw new RefusedException(
            "%s does not trust the authority of %s; run 'tallow certificates trust %2$s' on every host first"
                .formatted(path, next.path));
      }
    }
    for (String role : listRoles()) {
      for (String name : List.of(role + ".key", role + ".pem")) {
        replaceFile(nextPath, name);
      }
    }
  }

  @Override
  public void retainAuthorities(Path nextPath) throws IOException {
    CertificateDirectory next = new CertificateDirectory(nextPath);
    for (String role : listRoles()) {
      if (next.findAuthority(this, role).isEmpty()) {
        throw new RefusedException(
            "%s still has the old %s certificate; run 'tallow certificates activate %s' on every host first"
                .formatted(path, role, next.path));
      }
    }
    replaceFile(nextPath, AUTHORITY_FILE);
  }

  /** Finds the authority of this directory that signed the role's chain in {@code holder}. */
  private Optional<X509Certificate> findAuthority(CertificateDirectory holder, String role)
      throws IOException {
    List<X509Certificate> chain = holder.readCertificates(role + ".pem");
    return readCertificates(AUTHORITY_FILE).stream()
        .filter(authority -> isSignedBy(chain.get(chain.size() - 1), authority))
        .findFirst();
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private List<X509Certificate> readCertificates(String name) throws IOException {
    return readFile(path.resolve(name));
  }

  /** Reads the one or more certificates of a PEM file. */
  public static List<X509Certificate> readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates = List.of(CertificateUtils.getX509Certificates(input));
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (CertificateException | IOException e) {
      throw new IOException("cannot read certificates from " + file + ": " + e, e);
    }
  }

  /** Replaces file {@code name} by the distinct certificates of both lists, in order. */
  void writeUnion(String name, List<X509Certificate> first, List<X509Certificate> second)
      throws IOException {
    Path staged = stageCopy(path, name);
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(staged))) {
      for (X509Certificate certificate :
          Stream.concat(first.stream(), second.stream()).distinct().toList()) {
        writer.writeObject(certificate);
      }
    }
    commitCopy(staged, name);
  }

  void replaceFile(Path source, String name) throws IOException {
    commitCopy(stageCopy(source, name), name);
  }

  private Path stageCopy(Path source, String name) throws IOException {
    return Files.copy(
        source.resolve(name), path.resolve("." + name), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Keeps the replaced file's owner, who must be able to read it after root has run the step. */
  private void commitCopy(Path staged, String name) throws IOException {
    Files.setOwner(staged, Files.getOwner(path.resolve(name)));
    Files.move(staged, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
