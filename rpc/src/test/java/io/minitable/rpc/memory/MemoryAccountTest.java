package io.minitable.rpc.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Settings;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final int MB = 1 << 20;

    private final MemoryAccount account = new MemoryAccount(1024 * MB);

    private Claim holding(Use use, long bytes) {
        Claim claim = account.claim(use);
        claim.resize(bytes);
        return claim;
    }

    @Test
    void requestsWaitInTheirOrderUntilBytesAreFreed() {
        Claim holder = holding(Use.STATEMENTS, 200 * MB);
        Claim first = account.claim(Use.STATEMENTS);
        CompletableFuture<Boolean> firstGrant = first.request(150 * MB);
        CompletableFuture<Boolean> secondGrant = account.claim(Use.STATEMENTS).request(150 * MB);
        assertThat(firstGrant).isNotDone();

        holder.close();
        assertThat(firstGrant).isDone();
        assertThat(secondGrant).isNotDone();

        first.close();
        assertThat(secondGrant).isDone();
    }

    @Test
    void aRequestThatIsGivenUpIsNeverGranted() {
        Claim holder = holding(Use.FETCHES, 128 * MB);
        Claim waiter = account.claim(Use.FETCHES);
        assertThat(waiter.request(10 * MB)).isNotDone();

        waiter.close();
        holder.close();

        assertThat(account.usedBytes(Use.FETCHES)).isZero();
        assertThat(account.waitingCount()).isZero();
    }

    @Test
    void smallClaimsPassWhenEverythingIsTaken() {
        Stream.of(Use.values()).forEach(use -> holding(use, account.limitBytes(use)));

        assertThat(account.claim(Use.STATEMENTS).request(100 << 10)).isDone();
        assertThat(account.claim(Use.SPARE).tryResize(100 << 10)).isTrue();
        assertThat(account.claim(Use.SPARE).tryResize(MB)).isFalse();
    }

    @Test
    void largeRequestsLeaveRoomForMiddlingOnes() {
        for (int i = 0; i < 100; i++) {
            var _ = account.claim(Use.STATEMENTS).request(4 * MB);
        }

        assertThat(account.waitingCount()).isPositive();
        assertThat(account.claim(Use.STATEMENTS).request(MB)).isDone();
    }

    @Test
    void thoseThatHoldAllTheMemoryCanStillGoOnOneAtATime() {
        holding(Use.STATEMENTS, 256 * MB);
        holding(Use.KEPT, 256 * MB);

        assertThat(account.claim(Use.OUTPUT).request(4096L * MB)).isDone();
        assertThat(account.claim(Use.OUTPUT).request(10 * MB)).isNotDone();
    }

    @Test
    void idleBytesLeaveRoomForWork() {
        holding(Use.SPARE, 190 * MB);

        assertThat(account.claim(Use.SPARE).tryResizeLeavingRoom(10 * MB)).isFalse();
        assertThat(account.claim(Use.SPARE).tryResize(10 * MB)).isTrue();
    }

    @Test
    void theUsesShareOneTotal() {
        holding(Use.STATEMENTS, 256 * MB);
        Claim kept = holding(Use.KEPT, 256 * MB);
        Claim spare = account.claim(Use.SPARE);
        assertThat(spare.tryResize(100 * MB)).isFalse();

        kept.close();
        assertThat(spare.tryResize(100 * MB)).isTrue();
    }

    @Test
    void noSettingGivesOneCacheNearlyAllTheHeap() {
        assertThat(account.cacheBytes(Settings.defaults(), "half", 2)).isEqualTo(512 * MB);
        assertThatThrownBy(() -> account.cacheBytes(Settings.defaults(), "all", 1))
                .hasMessageContaining("all would take over three quarters");
    }
}
