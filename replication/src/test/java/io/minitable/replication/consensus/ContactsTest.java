package io.minitable.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.GroupBeat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ContactsTest {
    @Test
    void noEchoOfAnEarlierRunConfirmsARound() {
        Contacts contacts = new Contacts(1, new Ticker(), new SplittableRandom(1));
        for (int run = 0; run < 20; run++) {
            GroupBeat echoing =
                    GroupBeat.newBuilder().setEcho(contacts.nextRound()).build();
            assertThat(contacts.hear(CoreNode.ref(2), echoing).echo).isEqualTo(echoing.getEcho());

            contacts.beginRun();

            assertThat(contacts.hear(CoreNode.ref(2), echoing).echo).isLessThan(contacts.nextRound());
        }
    }
}
