package io.minitable.control.agent;

import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Asks witnesses for their catalogs on behalf of a lease, and more of them each time until it has enough answers. */
public final class Canvass {
    /** How often to ask. */
    public static final Duration TICK = Duration.ofMillis(250);

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** So many are asked at first, and four times as many at each tick: 1,000 within a second. */
    private static final int FIRST_WITNESSES = 5;

    private final Environment environment;
    private final BiPredicate<String, ReadCatalogResponse> counts;
    private final Method<ReadCatalogRequest, ReadCatalogResponse> question;
    private final Runnable onAnswer;
    private final Set<String> asked = new HashSet<>();
    private final SequencedMap<String, Moment> answered = new LinkedHashMap<>();
    private List<String> addresses = List.of();
    private int witnessesToAsk = FIRST_WITNESSES;

    /** {@code counts} takes each answer, with its address. {@code onAnswer} runs once one that counts has been noted. */
    public Canvass(
            Environment environment,
            Method<ReadCatalogRequest, ReadCatalogResponse> question,
            BiPredicate<String, ReadCatalogResponse> counts,
            Runnable onAnswer) {
        this.environment = environment;
        this.question = question;
        this.counts = counts;
        this.onAnswer = onAnswer;
    }

    public void setWitnesses(List<String> named) {
        addresses = named;
        answered.keySet().retainAll(Set.copyOf(named));
    }

    /** For each witness, when it was asked the last question that it has answered. The latest answer is last. */
    SequencedMap<String, Moment> answered() {
        return answered;
    }

    /** The latest moment since which so many witnesses have been asked, and have answered. */
    public Optional<Moment> answeredBy(int count) {
        return count <= 0
                ? Optional.of(Moment.now(environment))
                : answered.values().stream()
                        .sorted(Comparator.comparingLong(Moment::nanos).reversed())
                        .skip(count - 1)
                        .findFirst();
    }

    /** There are enough answers for now. */
    public void rest() {
        witnessesToAsk = FIRST_WITNESSES;
    }

    /** Those that answered last come first. Each node begins on the others at a place of its own. */
    public void ask(ReadCatalogRequest request) {
        Moment now = Moment.now(environment);
        List<String> all = new ArrayList<>(addresses);
        Collections.rotate(all, Long.hashCode(environment.self().getId()));
        Stream.concat(answered.sequencedKeySet().reversed().stream(), all.stream())
                .distinct()
                .filter(address -> !asked.contains(address))
                .limit(witnessesToAsk)
                .toList()
                .forEach(address -> ask(address, request, now));
        witnessesToAsk = Math.clamp(4L * witnessesToAsk, FIRST_WITNESSES, Math.max(FIRST_WITNESSES, addresses.size()));
    }

    private void ask(String address, ReadCatalogRequest request, Moment now) {
        asked.add(address);
        environment
                .rpc()
                .call(address, question, request, TIMEOUT)
                .thenApply(response -> counts.test(address, response))
                .whenComplete((doesCount, failure) -> {
                    asked.remove(address);
                    if (failure == null && doesCount) {
                        answered.putLast(address, now);
                        onAnswer.run();
                    }
                });
    }
}
