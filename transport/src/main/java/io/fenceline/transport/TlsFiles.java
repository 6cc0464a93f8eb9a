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
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The TLS files beside a cluster's configuration: the CA's certificate, which clients trust, and
 * the nodes' private key and certificate.
 */
public record TlsFiles(Path directory) {
  /** PKCS #12 requires a password. File permissions are what protect the key. */
  public static final String KEY_STORE_PASSWORD = "fenceline";

  public Path getCaCertificateFile() {
    return directory.resolve("ca.crt");
  }

  public Path getNodeKeyStoreFile() {
    return directory.resolve("node.p12");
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
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot load the TLS files in %s: %s".formatted(directory, e),
          e);
    }
  }
}
