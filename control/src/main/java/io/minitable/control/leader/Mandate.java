package io.minitable.control.leader;

import static io.minitable.control.agent.Moment.isYoungerThan;

import io.minitable.control.agent.Canvass;
import io.minitable.control.agent.Moment;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's assurance that no force has replaced its group. Two controllers that a force has left behind are still a majority, so
 * their log cannot tell. It comes from all the other members, one of which would be the forced one, or else from any server.
 * Forced controllers {@linkplain CatalogSpread wait} until those have heard of the force, and this has run out.
 *
 * <p>Watermarks and commands need it. Gateways' leases do not, so that an operator can log in while every server is down.
 */
final class Mandate {
    /** Counted from before the question. */
    static final Duration LENGTH = Duration.ofSeconds(3);

    private static final Duration RENEWAL_AGE = Duration.ofMillis(750);

    /** By then a member is late, and servers are asked too. */
    private static final Duration WITNESS_AGE = Duration.ofMillis(1_250);

    /** So it holds wherever a table or a sample could be read. */
    static final List<NodeRole> SERVERS = List.of(NodeRole.TABLET, NodeRole.SAMPLE);

    private static final ReadCatalogRequest NO_CATALOG =
            ReadCatalogRequest.newBuilder().setKnownVersion(Long.MAX_VALUE).build();

    private final Term term;

    private final Canvass members;
    private final Canvass servers;
    private final Deadline nextAsking = new Deadline();
    private @Nullable Moment start;
    private boolean isReplaced;

    Mandate(Term term) {
        this.term = term;

        this.members = new Canvass(
                term.environment(),
                ControlMethods.WITNESS_CATALOG,
                (_, answer) -> confirms(answer) && NodeTracker.ids(others()).contains(answer.getWitnessId()),
                this::extend);
        this.servers = new Canvass(
                term.environment(), ControlMethods.WITNESS_CATALOG, (_, answer) -> confirms(answer), this::extend);
    }

    boolean holds() {
        renew();
        return !isReplaced && (isYoungerThan(start, LENGTH) || !isNeeded());
    }

    /** Has the caller try again unless it holds. */
    void require() {
        if (!holds()) {
            throw term.tryAgain();
        }
    }

    /** Has the caller try again if a force is known to have replaced this group. */
    void requireUnrefuted() {
        if (isReplaced) {
            throw term.tryAgain();
        }
    }

    void renew() {
        if (isYoungerThan(start, RENEWAL_AGE)) {
            servers.rest();
        } else if (isNeeded() && nextAsking.tryRenew(term.nowNanos(), Canvass.TICK)) {
            members.setWitnesses(others().stream().map(NodeRef::getAddress).toList());
            members.ask(NO_CATALOG);
            if (!isYoungerThan(start, WITNESS_AGE)) {
                servers.setWitnesses(SERVERS.stream()
                        .flatMap(role -> term.state().nodes().addressesOf(role).stream())
                        .toList());
                servers.ask(NO_CATALOG);
            }
        }
    }

    private boolean isNeeded() {
        return !others().isEmpty()
                && !term.state().nodes().withRole(NodeRole.TABLET).isEmpty();
    }

    private List<NodeRef> others() {
        return term.log().members().stream()
                .filter(member -> member.getId() != term.environment().self().getId())
                .toList();
    }

    private boolean confirms(ReadCatalogResponse answer) {
        if (answer.getClusterId() != term.state().clusterId()) {
            return false;
        }
        isReplaced |= answer.getForcedAt() > term.state().catalog().state().getForcedAt();
        return !isReplaced
                && term.state().catalog().dismissalOf(answer.getWitnessId()).isEmpty();
    }

    private void extend() {
        members.answeredBy(others().size()).ifPresent(from -> start = from.orLater(start));
        servers.answeredBy(1).ifPresent(from -> start = from.orLater(start));
    }
}
