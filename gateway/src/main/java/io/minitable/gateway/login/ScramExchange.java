package io.minitable.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.minitable.core.SqlState;
import io.minitable.gateway.wire.Connection;
import io.minitable.gateway.wire.Fields;
import io.minitable.gateway.wire.Frame;
import io.minitable.gateway.wire.Output;
import io.minitable.types.value.Utf8;
import java.security.SecureRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of a SCRAM-SHA-256 login, without channel binding. */
final class ScramExchange {
    private static final String MECHANISM = "SCRAM-SHA-256";
    private static final int NONCE_CHARACTERS = 24;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+))");
    private static final Pattern CLIENT_FINAL =
            Pattern.compile("(?<signed>c=[^,]+,r=[^,]+),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    private ScramExchange() {}

    /** Whether the client knows the password. */
    static boolean run(Connection connection, ScramVerifier verifier, SecureRandom random) {
        Fields initial = new Fields(ask(connection, Output.Authentication.SASL, MECHANISM + "\0\0"));
        Matcher first = match(CLIENT_FIRST, initial.string().equals(MECHANISM) ? initial.value() : null);
        String nonce = first.group("nonce") + ScramFunctions.nonce(NONCE_CHARACTERS, random);
        String challenge = "r=" + nonce + ",s=" + verifier.salt() + ",i=" + verifier.iterations();
        Matcher last = match(
                CLIENT_FINAL,
                ask(connection, Output.Authentication.SASL_CONTINUE, challenge).body());
        String signed = "c=" + ScramVerifier.base64(first.group("header").getBytes(UTF_8)) + ",r=" + nonce;
        String transcript = first.group("bare") + "," + challenge + "," + signed;
        if (!last.group("signed").equals(signed) || !verifier.acceptsProof(last.group("proof"), transcript)) {
            return false;
        }
        connection.output().authentication(Output.Authentication.SASL_FINAL, "v=" + verifier.sign(transcript));
        return true;
    }

    private static Frame ask(Connection connection, Output.Authentication step, String data) {
        connection.output().authentication(step, data);
        connection.output().flush();
        Frame answer = connection.next();
        if (answer.type() != Frame.PASSWORD) {
            throw SqlState.PROTOCOL_VIOLATION.error("expected a SASL response");
        }
        return answer;
    }

    private static Matcher match(Pattern form, byte @Nullable [] message) {
        Matcher matcher = form.matcher(message == null ? "" : Utf8.decode(message));
        if (!matcher.matches()) {
            throw SqlState.PROTOCOL_VIOLATION.error("malformed " + MECHANISM + " message");
        }
        return matcher;
    }
}
