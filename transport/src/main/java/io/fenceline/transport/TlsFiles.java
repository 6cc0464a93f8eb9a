package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x509.GeneralName;
import org.jspecify.annotations.Nullable;

/**
 * The TLS files beside a cluster's configuration: the CA's certificate, which clients trust, and
 * the nodes' private key and certificate.
 */
public record TlsFiles(Path directory) {
  /** PKCS #12 requires a password. File permissions are what protect the key. */
  public static final String KEY_STORE_PASSWORD = "fenceline";

  /** The node metric that counts down to {@link #readExpiryTime}. */
  public static final String EXPIRY_METRIC = "certificate_remaining_seconds";

  public Path getCaCertificateFile() {
    return directory.resolve("ca.crt");
  }

  public Path getNodeKeyStoreFile() {
    return directory.resolve("node.p12");
  }

  /** Returns when the nodes' certificate expires. The key store must exist. */
  public Instant readExpiryTime() {
    return readCertificates().stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElse(Instant.MAX);
  }

  /** Returns the DNS names and IP addresses of the nodes' certificate, if there is a key store. */
  public List<String> readHosts() {
    List<String> hosts = new ArrayList<>();
    if (!Files.exists(getNodeKeyStoreFile())) {
      return hosts;
    }
    try {
      for (X509Certificate certificate : readCertificates()) {
        for (List<?> name :
            Objects.requireNonNullElse(
                certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
          if (name.getFirst() instanceof Integer type
              && (type == GeneralName.dNSName || type == GeneralName.iPAddress)) {
            hosts.add((String) name.get(1));
          }
        }
      }
      return hosts;
    } catch (GeneralSecurityException e) {
      throw createLoadError(e);
    }
  }

  private List<X509Certificate> readCertificates() {
    try {
      var keyStore =
          KeyStore.getInstance(getNodeKeyStoreFile().toFile(), KEY_STORE_PASSWORD.toCharArray());
      List<X509Certificate> certificates = new ArrayList<>();
      for (String alias : Collections.list(keyStore.aliases())) {
        if (keyStore.getCertificate(alias) instanceof X509Certificate certificate) {
          certificates.add(certificate);
        }
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw createLoadError(e);
    }
  }

  /** Returns a context that trusts only the cluster's CA, or null if there is no key store. */
  public @Nullable SSLContext loadContext() {
    if (!Files.exists(getNodeKeyStoreFile())) {
      return null;
    }
    char[] password = KEY_STORE_PASSWORD.toCharArray();
    try (InputStream caCertificate = Files.newInputStream(getCaCertificateFile())) {
      var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keyManagers.init(KeyStore.getInstance(getNodeKeyStoreFile().toFile(), password), password);
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      trustStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(caCertificate));
      var trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw createLoadError(e);
    }
  }

  private FencelineException createLoadError(Exception cause) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot load the TLS files in %s: %s".formatted(directory, cause),
        cause);
  }
}
