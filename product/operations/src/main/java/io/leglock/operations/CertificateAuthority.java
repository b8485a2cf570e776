package io.leglock.operations;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.SignatureException;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's own CAs: one for coordinator nodes and gateways, and one for venues. A process's
 * certificate has the process name as its common name, which the binary protocol checks, and its
 * host as the alternative name, which HTTPS clients check.
 */
final class CertificateAuthority {
  private static final Duration CA_LIFETIME = Duration.ofDays(3_650);
  private static final Duration PROCESS_LIFETIME = Duration.ofDays(730);
  private static final Duration CLOCK_SKEW_MARGIN = Duration.ofDays(1);

  private CertificateAuthority() {}

  static void createAuthority(ClusterDirectory directory, String clusterId, boolean isCoordinator) {
    try {
      KeyPair keys = generateKeys();
      X500Name name =
          new X500Name((isCoordinator ? "CN=Leglock CA " : "CN=Leglock venue CA ") + clusterId);
      writeKey(directory.getCaKeyFile(isCoordinator), keys.getPrivate());
      writeCaCertificate(directory.getAuthorityFiles().getCaFile(isCoordinator), name, keys);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("the JDK cannot sign with P-256 keys", e);
    }
  }

  /**
   * Extends a CA's validity. It keeps its name and key, so the old and the new CA certificate
   * verify the same processes, and hosts and clients can switch in any order.
   */
  static void renewAuthority(ClusterDirectory directory, boolean isCoordinator) {
    Path caFile = directory.getAuthorityFiles().getCaFile(isCoordinator);
    try {
      X509CertificateHolder current = readPem(caFile, X509CertificateHolder.class);
      PublicKey publicKey =
          new JcaPEMKeyConverter().getPublicKey(current.getSubjectPublicKeyInfo());
      writeCaCertificate(
          caFile,
          current.getSubject(),
          new KeyPair(publicKey, readKey(directory.getCaKeyFile(isCoordinator))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalArgumentException("cannot renew " + caFile + ": " + e.getMessage(), e);
    }
  }

  /** Writes a new key and certificate for {@code process}, replacing any earlier ones. */
  static void issueCertificate(ClusterDirectory directory, ProcessConfig process) {
    Path caFile = directory.getAuthorityFiles().getCaFile(!process.isVenue());
    Path caKeyFile = directory.getCaKeyFile(!process.isVenue());
    try {
      X509CertificateHolder issuer = readPem(caFile, X509CertificateHolder.class);
      PrivateKey issuerKey = readKey(caKeyFile);
      KeyPair keys = generateKeys();
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder builder =
          createBuilder(
                  issuer.getSubject(),
                  new X500Name("CN=" + process.name()),
                  keys.getPublic(),
                  PROCESS_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(createHostName(process)))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
      writeKey(directory.getKeyFile(process.name()), keys.getPrivate());
      writeCertificate(
          directory.getCertificateFile(process.name()),
          builder,
          issuerKey,
          issuer.getSubjectPublicKeyInfo());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalArgumentException(
          "cannot sign with " + caKeyFile + ": " + e.getMessage(), e);
    }
  }

  /**
   * Returns whether the certificate file of {@code process} has its host as an alternative name.
   */
  static boolean certifiesHost(ClusterDirectory directory, ProcessConfig process)
      throws IOException {
    X509CertificateHolder certificate =
        readPem(directory.getCertificateFile(process.name()), X509CertificateHolder.class);
    GeneralNames names =
        GeneralNames.fromExtensions(certificate.getExtensions(), Extension.subjectAlternativeName);
    return names != null && List.of(names.getNames()).contains(createHostName(process));
  }

  private static GeneralName createHostName(ProcessConfig process) {
    int hostType = IPAddress.isValid(process.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
    return new GeneralName(hostType, process.host());
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey key, Duration lifetime)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    BigInteger serialNumber = new BigInteger(128, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(CLOCK_SKEW_MARGIN)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static void writeCaCertificate(Path file, X500Name name, KeyPair keys)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys.getPublic(), CA_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeCertificate(
        file,
        builder,
        keys.getPrivate(),
        SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded()));
  }

  private static PrivateKey readKey(Path file) throws IOException {
    return new JcaPEMKeyConverter().getPrivateKey(readPem(file, PrivateKeyInfo.class));
  }

  private static void writeKey(Path file, PrivateKey key) throws IOException {
    AtomicFiles.writeSecret(file, formatPem(new JcaPKCS8Generator(key, null)));
  }

  private static void writeCertificate(
      Path file,
      X509v3CertificateBuilder builder,
      PrivateKey issuerKey,
      SubjectPublicKeyInfo issuerPublicKey)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    X509CertificateHolder certificate =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    try {
      new JcaX509CertificateConverter()
          .getCertificate(certificate)
          .verify(new JcaPEMKeyConverter().getPublicKey(issuerPublicKey));
    } catch (SignatureException e) {
      throw new SignatureException("the CA's key file does not belong to its certificate", e);
    }
    AtomicFiles.writeText(file, formatPem(certificate));
  }

  private static String formatPem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object value = parser.readObject();
      if (!type.isInstance(value)) {
        throw new IOException(file + " does not hold a PEM " + type.getSimpleName());
      }
      return type.cast(value);
    }
  }
}
