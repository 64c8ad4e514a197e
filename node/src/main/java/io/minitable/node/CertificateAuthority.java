package io.minitable.node;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.net.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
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

/** A cluster's own certificate authority, kept in the folder of its {@link Credentials}. */
public final class CertificateAuthority {
    private static final String AUTHORITY_KEY_FILE = "ca.key";
    private static final String SIGNATURE = "SHA256withECDSA";
    private static final Duration LIFETIME = Duration.ofDays(3_650);
    // A machine whose date is wrong must still be able to join.
    private static final Duration BACKDATING = Duration.ofDays(2);

    private final Path dir;
    private final X509CertificateHolder certificate;
    private final PrivateKey key;
    private final Instant now;

    /** During a change of authority the file has several. */
    private final List<X509CertificateHolder> trusted = new ArrayList<>();

    private CertificateAuthority(Path dir, Instant now) throws IOException, GeneralSecurityException {
        this.dir = dir;
        this.now = now;
        this.key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(dir.resolve(AUTHORITY_KEY_FILE)));
        X509CertificateHolder renewed = null;
        try (InputStream file = Files.newInputStream(dir.resolve(Credentials.AUTHORITY_FILE))) {
            for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(file)) {
                var authority = new X509CertificateHolder(each.getEncoded());
                var keys = new KeyPair(each.getPublicKey(), key);
                if (fitEachOther(keys)) {
                    // Certificates name their authority by its serial number too, and both sets must work together.
                    authority = selfSigned(authority.getSubject(), authority.getSerialNumber(), keys, now);
                    renewed = authority;
                }
                trusted.add(authority);
            }
        }
        if (renewed == null) {
            throw cannotRenew(dir);
        }
        this.certificate = renewed;
    }

    public static CertificateAuthority openOrCreate(Path dir, Instant now)
            throws IOException, GeneralSecurityException {
        if (!Files.exists(dir.resolve(Credentials.AUTHORITY_FILE))) {
            Files.createDirectories(dir);
            KeyPair keys = newKeys();
            X500Name name = new X500Name("CN=Minitable cluster " + UUID.randomUUID());
            writeKey(dir.resolve(AUTHORITY_KEY_FILE), keys.getPrivate());
            writePem(dir.resolve(Credentials.AUTHORITY_FILE), List.of(selfSigned(name, newSerial(), keys, now)));
        }
        if (!Files.exists(dir.resolve(AUTHORITY_KEY_FILE))) {
            throw cannotRenew(dir);
        }
        return new CertificateAuthority(dir, now);
    }

    private static MinitableException cannotRenew(Path dir) {
        return SqlState.CONFIGURATION_ERROR.error(
                dir + " has no " + AUTHORITY_KEY_FILE + " for its authority, so its certificates cannot be renewed",
                "Renew them in the folder where they were made, and copy them again.");
    }

    private static boolean fitEachOther(KeyPair keys) throws GeneralSecurityException {
        if (!(keys.getPublic() instanceof ECKey)) {
            return false;
        }
        Signature signature = Signature.getInstance(SIGNATURE);
        signature.initSign(keys.getPrivate());
        byte[] signed = signature.sign();
        signature.initVerify(keys.getPublic());
        return signature.verify(signed);
    }

    private static X509CertificateHolder selfSigned(X500Name name, BigInteger serial, KeyPair keys, Instant now)
            throws IOException, GeneralSecurityException {
        return sign(
                draft(name, serial, name, keys, now)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                keys.getPrivate());
    }

    /** The hosts that the nodes' present certificate names, if there is one. */
    public List<String> hosts() throws IOException, GeneralSecurityException {
        Path file = dir.resolve(Credentials.CERTIFICATE_FILE);
        if (!Files.exists(file)) {
            return List.of();
        }
        return new JcaX509CertificateConverter()
                .getCertificate((X509CertificateHolder) readPem(file)).getSubjectAlternativeNames().stream()
                        .map(typeAndName -> typeAndName.getLast().toString())
                        .toList();
    }

    /** Writes the certificate that nodes and Java clients present, in place of any that is there. The authority's is renewed with it, under the same key. */
    public void issueNodeCertificate(List<String> hosts) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        GeneralName[] names = Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .distinct()
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubject(), newSerial(), new X500Name("CN=Minitable node"), keys, now)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        writeKey(dir.resolve(Credentials.KEY_FILE), keys.getPrivate());
        writePem(dir.resolve(Credentials.CERTIFICATE_FILE), List.of(sign(draft, key)));
        writePem(dir.resolve(Credentials.AUTHORITY_FILE), trusted);
    }

    private static BigInteger newSerial() {
        return new BigInteger(120, new SecureRandom());
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, BigInteger serial, X500Name subject, KeyPair keys, Instant now)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serial,
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(LIFETIME)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return draft.build(new JcaContentSignerBuilder(SIGNATURE).build(key));
        } catch (OperatorCreationException unusable) {
            throw new GeneralSecurityException(unusable);
        }
    }

    private static void writeKey(Path file, PrivateKey key) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        writePem(file, List.of(new JcaPKCS8Generator(key, null)));
    }

    private static void writePem(Path file, List<?> contents) throws IOException {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            for (Object content : contents) {
                writer.writeObject(content);
            }
        }
    }

    private static Object readPem(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            return parser.readObject();
        }
    }
}
