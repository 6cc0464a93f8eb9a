package io.fenceline.transport;

import io.fenceline.core.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Creates a cluster's CA and the certificate that its nodes share. The CA's private key is never
 * stored, so nothing else can be signed with it.
 */
public final class CertificateGenerator {
  private static final X500Name CA_NAME = new X500Name("CN=Fenceline cluster CA");
  private static final X500Name NODE_NAME = new X500Name("CN=Fenceline node");
  private static final Duration VALIDITY = Duration.ofDays(825);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(7);

  private CertificateGenerator() {}

  /** Writes {@code files} with a node certificate for {@code hosts}: DNS names or IP addresses. */
  public static void generateFiles(TlsFiles files, List<String> hosts) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair caKeys = generator.generateKeyPair();
      KeyPair nodeKeys = generator.generateKeyPair();
      X509Certificate caCertificate = signCertificate(describeCa(caKeys.getPublic()), caKeys);
      X509Certificate nodeCertificate =
          signCertificate(describeNode(nodeKeys.getPublic(), hosts), caKeys);
      DurableFiles.writeAtomically(files.getCaCertificateFile(), encodePem(caCertificate));
      DurableFiles.writeAtomically(
          files.getNodeKeyStoreFile(),
          encodeKeyStore(nodeKeys.getPrivate(), nodeCertificate, caCertificate));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("Cannot create certificates for " + hosts, e);
    }
  }

  private static X509v3CertificateBuilder describeCa(PublicKey key)
      throws IOException, GeneralSecurityException {
    return describeSubject(CA_NAME, key)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
  }

  private static X509v3CertificateBuilder describeNode(PublicKey key, List<String> hosts)
      throws IOException, GeneralSecurityException {
    GeneralName[] names =
        hosts.stream()
            .map(host ->
                new GeneralName(
                    IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return describeSubject(NODE_NAME, key)
        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
  }

  private static X509v3CertificateBuilder describeSubject(X500Name subject, PublicKey key)
      throws IOException, GeneralSecurityException {
    Instant start = Instant.now().minus(CLOCK_SKEW_ALLOWANCE);
    return new JcaX509v3CertificateBuilder(
            CA_NAME,
            new BigInteger(127, new SecureRandom()),
            Date.from(start),
            Date.from(start.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, KeyPair caKeys)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    builder.addExtension(
        Extension.authorityKeyIdentifier,
        false,
        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(caKeys.getPublic()));
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(
                new JcaContentSignerBuilder("SHA256withECDSA").build(caKeys.getPrivate())));
  }

  private static byte[] encodePem(X509Certificate certificate) throws GeneralSecurityException {
    String text =
        Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(certificate.getEncoded());
    return ("-----BEGIN CERTIFICATE-----\n" + text + "\n-----END CERTIFICATE-----\n")
        .getBytes(StandardCharsets.US_ASCII);
  }

  private static byte[] encodeKeyStore(PrivateKey key, Certificate... chain)
      throws IOException, GeneralSecurityException {
    char[] password = TlsFiles.KEY_STORE_PASSWORD.toCharArray();
    KeyStore keyStore = KeyStore.getInstance("PKCS12");
    keyStore.load(null, null);
    keyStore.setKeyEntry("node", key, password, chain);
    var output = new ByteArrayOutputStream();
    keyStore.store(output, password);
    return output.toByteArray();
  }
}
