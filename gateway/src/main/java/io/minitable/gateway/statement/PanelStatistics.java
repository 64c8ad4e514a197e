package io.minitable.gateway.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.gateway.peers.Gateways;
import io.minitable.protocol.ListSessionsRequest;
import io.minitable.protocol.PanelCalls;
import io.minitable.protocol.PanelList;
import io.minitable.query.execute.QueryResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.ScanTooLarge;
import io.minitable.rpc.Environment;
import io.minitable.rpc.methods.GatewayMethods;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Counts the queries that sessions with a sample ask, for {@code minitable.panels}. Texts that differ only in their constants are one panel. The
 * panels that were called least recently make room. Any thread may call.
 */
public final class PanelStatistics {
    private static final int MAX_BYTES = 4 << 20;
    private static final int ENTRY_BYTES = 250;
    private static final int MAX_REASON_CHARACTERS = 1_000;

    /** Those of the hash FNV-1a. */
    private static final long HASH_BASIS = 0xCBF29CE484222325L;

    private static final long HASH_PRIME = 0x100000001B3L;

    private final Gateways gateways;
    private final OpenSessions sessions;
    private final Map<Key, PanelCalls> panels = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<Key, PanelCalls>weigher((_, panel) ->
                    ENTRY_BYTES + panel.getText().length() + panel.getReason().length())
            .build()
            .asMap();

    private record Key(String user, long roleId, String sample, long textHash) {
        static Key of(PanelCalls panel) {
            return new Key(panel.getUser(), panel.getRoleId(), panel.getSample(), panel.getTextHash());
        }
    }

    public PanelStatistics(Environment environment, OpenSessions sessions, Gateways gateways) {
        this.gateways = gateways;
        this.sessions = sessions;
        environment.rpc().serve(GatewayMethods.LIST_PANELS, request -> completedFuture(list(request.getUser())));
    }

    /** Starts the session's query, and counts what comes of it. */
    QueryResult count(SessionState session, Supplier<QueryResult> query) {
        String text = sessions.textOf(session);
        long nowMicros = Micros.of(Instant.now());
        long startNanos = System.nanoTime();
        PanelCalls.Builder call = PanelCalls.newBuilder()
                .setUser(session.user())
                .setRoleId(session.roleId())
                .setSample(session.settings().get("minitable.sample"))
                .setTextHash(hashWithoutConstants(text))
                .setCalls(1)
                .setText(text)
                .setCalledAt(nowMicros);
        try {
            QueryResult result = query.get();
            call.setRate(result.rate().map(Rate::toString).orElse("off")).setAnsweredAt(nowMicros);
            return result;
        } catch (MinitableException failure) {
            boolean isRefusal = failure.is(SqlState.FEATURE_NOT_SUPPORTED) || failure instanceof ScanTooLarge;
            call.setRefusals(isRefusal ? 1 : 0)
                    .setErrors(isRefusal ? 0 : 1)
                    .setReason(Ascii.truncate(String.valueOf(failure.getMessage()), MAX_REASON_CHARACTERS, "…"))
                    .setFailedAt(nowMicros);
            throw failure;
        } finally {
            long micros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
            PanelCalls done = call.setTotalMicros(micros).setMaxMicros(micros).build();
            panels.merge(Key.of(done), done, PanelStatistics::sum);
        }
    }

    /**
     * Equal on all gateways for texts that differ only in spaces, strings, numbers and the length of lists of those: {@code lang IN ('en', 'de')}
     * is like {@code lang IN ('fr')}, but {@code p50} is not like {@code p90}.
     */
    static long hashWithoutConstants(String text) {
        long hash = HASH_BASIS;
        boolean isInString = false;
        boolean isInName = false;
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            isInString ^= next == '\'';
            isInName =
                    !isInString && (Character.isLetter(next) || next == '_' || (isInName && Character.isDigit(next)));
            if (isInName
                    || !(isInString
                            || Character.isDigit(next)
                            || Character.isWhitespace(next)
                            || "'.,".indexOf(next) >= 0)) {
                hash = (hash ^ next) * HASH_PRIME;
            }
        }
        return hash;
    }

    private static PanelCalls sum(PanelCalls one, PanelCalls other) {
        PanelCalls called = one.getCalledAt() > other.getCalledAt() ? one : other;
        PanelCalls answered = one.getAnsweredAt() > other.getAnsweredAt() ? one : other;
        PanelCalls failed = one.getFailedAt() > other.getFailedAt() ? one : other;
        return called.toBuilder()
                .setCalls(one.getCalls() + other.getCalls())
                .setRefusals(one.getRefusals() + other.getRefusals())
                .setErrors(one.getErrors() + other.getErrors())
                .setTotalMicros(one.getTotalMicros() + other.getTotalMicros())
                .setMaxMicros(Math.max(one.getMaxMicros(), other.getMaxMicros()))
                .setRate(answered.getRate())
                .setAnsweredAt(answered.getAnsweredAt())
                .setReason(failed.getReason())
                .setFailedAt(failed.getFailedAt())
                .build();
    }

    /** The panels that the asker may see, each summed over all gateways. */
    public List<PanelCalls> everywhere(SessionState asker, Cancellation cancellation) {
        String user = asker.privilege() == Privilege.ADMIN ? "" : asker.user();
        var request = ListSessionsRequest.newBuilder().setUser(user).build();
        List<PanelList> lists = asker.replies(cancellation.await(gateways.askAll(GatewayMethods.LIST_PANELS, request)));
        Map<Key, PanelCalls> all = new LinkedHashMap<>();
        lists.stream()
                .flatMap(list -> list.getPanelsList().stream())
                .filter(panel -> user.isEmpty() || asker.hasUserOf(panel))
                .forEach(panel -> all.merge(Key.of(panel), panel, PanelStatistics::sum));
        return List.copyOf(all.values());
    }

    /** One user's, or with an empty name everyone's. */
    private PanelList list(String user) {
        return PanelList.newBuilder()
                .addAllPanels(panels.values().stream()
                        .filter(panel -> user.isEmpty() || user.equals(panel.getUser()))
                        .map(panel -> sessions.tellsRoleIds()
                                ? panel
                                : panel.toBuilder().clearRoleId().build())
                        .toList())
                .build();
    }
}
