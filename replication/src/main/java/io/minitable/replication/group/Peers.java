package io.minitable.replication.group;

import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupMessage;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Outbox;
import io.minitable.replication.consensus.Rounds;
import io.minitable.replication.consensus.Surroundings;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Keeps in touch with the nodes that share a group with this one, and decides which of their messages may be acted on. */
final class Peers {
    private static final int GREETING_TICKS = 5;

    private final Surroundings surroundings;
    private final Outbox outbox;
    private final Collection<? extends Replica<?>> replicas;
    private final Consumer<String> onRewound;

    /** {@code onRewound} is given the name of a node that has seen this process at a later time. */
    Peers(Surroundings surroundings, Collection<? extends Replica<?>> replicas, Consumer<String> onRewound) {
        this.surroundings = surroundings;
        this.outbox = surroundings.outbox();
        this.replicas = replicas;
        this.onRewound = onRewound;
    }

    List<GroupMessage> admit(GroupBatch batch) {
        Rounds.Finding finding = outbox.rounds().receive(batch);
        if (finding == Rounds.Finding.REWOUND) {
            onRewound.accept(batch.getSender().getName());
        }
        if (finding != Rounds.Finding.IN_STEP && batch.getMessagesCount() > 0) {
            outbox.introduce(batch.getSender());
        }
        return switch (finding) {
            case IN_STEP -> batch.getMessagesList();
            case SENDER_BEHIND ->
                batch.getMessagesList().stream()
                        .filter(message -> !message.hasAppend())
                        .toList();
            case FOR_ANOTHER_RUN, REWOUND -> List.of();
        };
    }

    /** Two followers have nothing else to say to each other, and could not tell if one went back in time. */
    void tick() {
        if (surroundings.ticker().now() % GREETING_TICKS == 0) {
            outbox.greetNeglected(Members.others(
                            replicas.stream()
                                    .map(replica -> replica.log().effectiveMembers())
                                    .toList(),
                            surroundings.selfId())
                    .values());
        }
    }
}
