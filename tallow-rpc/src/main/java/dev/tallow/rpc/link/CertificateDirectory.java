package dev.tallow.rpc.link;

import dev.tallow.core.model.RefusedException;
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

/**
 * One host's link certificates, and the three steps that replace them by a new set while the link
 * stays up. Each step must be done on every host before the next starts on any.
 */
public record CertificateDirectory(Path path) {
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
    Path keyFile = path.resolve(role + ".key");
    try (InputStream input = Files.newInputStream(keyFile)) {
      CertificateUtils.getPrivateKey(input);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new IOException("cannot read a PKCS #8 private key from " + keyFile + ": " + e, e);
    }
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

  /** Step 1: trusts the authorities of {@code next} besides the current ones. */
  public void trustAuthorities(CertificateDirectory next) throws IOException {
    if (!readCertificates(AUTHORITY_FILE).containsAll(next.readCertificates(AUTHORITY_FILE))) {
      Path staged = stageCopy(this, AUTHORITY_FILE);
      Files.writeString(
          staged,
          Files.readString(staged) + "\n" + Files.readString(next.path.resolve(AUTHORITY_FILE)));
      commitCopy(staged, AUTHORITY_FILE);
    }
  }

  /**
   * Step 2: replaces the certificate and key of each of this host's roles by those of {@code next}.
   */
  public void replaceIdentities(CertificateDirectory next) throws IOException {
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
        commitCopy(stageCopy(next, name), name);
      }
    }
  }

  /** Step 3: trusts only the authorities of {@code next}. */
  public void retainAuthorities(CertificateDirectory next) throws IOException {
    for (String role : listRoles()) {
      if (next.findAuthority(this, role).isEmpty()) {
        throw new RefusedException(
            "%s still has the old %s certificate; run 'tallow certificates activate %s' on every host first"
                .formatted(path, role, next.path));
      }
    }
    commitCopy(stageCopy(next, AUTHORITY_FILE), AUTHORITY_FILE);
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

  private Path stageCopy(CertificateDirectory source, String name) throws IOException {
    return Files.copy(
        source.path.resolve(name), path.resolve("." + name), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Keeps the replaced file's owner, who must be able to read it after root has run the step. */
  private void commitCopy(Path staged, String name) throws IOException {
    Files.setOwner(staged, Files.getOwner(path.resolve(name)));
    Files.move(staged, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
