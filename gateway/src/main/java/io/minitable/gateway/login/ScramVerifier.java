package io.minitable.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.minitable.core.SqlState;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What is stored in place of a password (RFC 5802). The salt and the keys are in Base64. */
public record ScramVerifier(int iterations, String salt, String storedKey, String serverKey) {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int ITERATIONS = 4096;
    private static final int SALT_BYTES = 16;
    private static final int MAX_PASSWORD_CHARACTERS = 1024;
    private static final Pattern ENCODED = Pattern.compile(
            "SCRAM-SHA-256\\$([1-9][0-9]{0,6}):([A-Za-z0-9+/]{22}==)\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

    /** Takes a password, or the verifier that a client such as psql's {@code \password} made from one. */
    public static ScramVerifier forPassword(String password) {
        Matcher encoded = ENCODED.matcher(password);
        if (encoded.matches()) {
            return new ScramVerifier(
                    Integer.parseInt(encoded.group(1)), encoded.group(2), encoded.group(3), encoded.group(4));
        }
        if (password.isEmpty()
                || password.length() > MAX_PASSWORD_CHARACTERS
                || password.startsWith("SCRAM-SHA-256$")) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("a password has 1 to " + MAX_PASSWORD_CHARACTERS
                    + " characters, or is a well-formed SCRAM-SHA-256 verifier");
        }
        return derive(password, ScramFunctions.salt(SALT_BYTES, new SecureRandom()), ITERATIONS);
    }

    /** One that no password fits, and that a stranger cannot tell from a real user's: its salt is the same each time, on every gateway. */
    static ScramVerifier decoy(String user, long clusterId) {
        byte[] secret = ByteBuffer.allocate(Long.BYTES).putLong(clusterId).array();
        byte[] digest = ScramFunctions.hmac(MECHANISM, secret, user.getBytes(UTF_8));
        return new ScramVerifier(ITERATIONS, base64(Arrays.copyOf(digest, SALT_BYTES)), base64(digest), base64(digest));
    }

    private static ScramVerifier derive(String password, byte[] salt, int iterations) {
        byte[] salted = ScramFunctions.saltedPassword(
                MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, iterations);
        byte[] storedKey = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted));
        return new ScramVerifier(
                iterations, base64(salt), base64(storedKey), base64(ScramFunctions.serverKey(MECHANISM, salted)));
    }

    /** In PostgreSQL's form. */
    public String encode() {
        return "SCRAM-SHA-256$" + iterations + ":" + salt + "$" + storedKey + ":" + serverKey;
    }

    boolean acceptsProof(String proof, String transcript) {
        return ScramFunctions.verifyClientProof(MECHANISM, bytes(proof), bytes(storedKey), transcript);
    }

    String sign(String transcript) {
        return base64(ScramFunctions.serverSignature(MECHANISM, bytes(serverKey), transcript));
    }

    static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static byte[] bytes(String base64) {
        return Base64.getDecoder().decode(base64);
    }

    /** Keeps the keys out of logs. */
    @Override
    public String toString() {
        return "ScramVerifier";
    }
}
