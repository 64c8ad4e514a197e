package io.minitable.control.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.ReplaceShards;
import io.minitable.protocol.TableDescriptor;
import org.junit.jupiter.api.Test;

class HandoverRaceTest {
    private final TableDescriptor grown = TableDescriptor.newBuilder()
            .addBands(BandDescriptor.newBuilder().setId(1).setReady(true))
            .addBands(BandDescriptor.newBuilder().setId(2).setReady(true))
            .build();

    @Test
    void aHandoverThatWasJudgedBeforeABandBecameReadyDoesNothing() {
        assertThat(ShardManager.wasPlannedOn(judgedBy(1), grown)).isFalse();
        assertThat(ShardManager.wasPlannedOn(judgedBy(2), grown)).isTrue();
    }

    @Test
    void aCommandOfAnEarlierReleaseAppliesAsItDid() {
        assertThat(ShardManager.wasPlannedOn(ReplaceShards.getDefaultInstance(), grown))
                .isTrue();
    }

    private static ReplaceShards judgedBy(int readyBands) {
        return ReplaceShards.newBuilder().setExpectedReadyBands(readyBands).build();
    }
}
