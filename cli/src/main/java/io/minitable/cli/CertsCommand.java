package io.minitable.cli;

import io.minitable.node.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable certs}. */
@Command(name = "certs", description = "Make a cluster's certificates, or renew them under the same authority.")
final class CertsCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where to write them.")
    private Path dir = Path.of("");

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "The names and addresses by which SQL clients and browsers reach the gateways, besides loopback. A renewal keeps them by default.")
    private @Nullable List<String> hosts;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        CertificateAuthority authority = CertificateAuthority.openOrCreate(dir, Instant.now());
        authority.issueNodeCertificate(hosts == null ? authority.hosts() : hosts);
        System.out.printf("""
                Wrote the certificates to %s, for the hosts %s.
                  ca.crt, node.crt, node.key  copy to each node (--certs) and Java client
                  ca.crt                      give to SQL clients and browsers
                  ca.key                      keep to yourself, for renewals
                Gateways then ask for passwords. Give them the admin's with --set gateway.admin_password_file=FILE.
                """, dir, String.join(", ", authority.hosts()));
        return 0;
    }
}
