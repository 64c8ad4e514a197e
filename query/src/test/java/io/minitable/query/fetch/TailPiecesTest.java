package io.minitable.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailsReply;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailPiecesTest {
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");
    private static final List<KeyRange> HALVES = KeyRange.ALL.splitAt(Key.of(10L));

    private static TailsReply reply(long through, KeyRange keys, int... ids) {
        TailsReply.Builder reply =
                TailsReply.newBuilder().setVersion(through).setThrough(through).addRanges(Messages.of(keys));
        for (int id : ids) {
            reply.addRowsBuilder()
                    .setKey(Key.of((long) id).toByteString())
                    .setSize(id)
                    .setPriority(id);
        }
        return reply.build();
    }

    private static TailPieces pieces(TailsReply... replies) {
        return new TailPieces(SCHEMA, 0, List.of(replies), null);
    }

    @Test
    void eachKeyComesFromTheNewestReplyAndTheOldestInUseGivesTheAge() {
        TailsReply parent = reply(100, KeyRange.ALL, 1, 2, 11, 12);
        TailsReply right = reply(200, HALVES.getLast(), 11);
        TailPieces splitting = pieces(parent, right);
        assertThat(splitting.tailAt(100).size()).isEqualTo(3);
        assertThat(splitting.holdsAt(100)).isTrue();
        assertThat(splitting.holdsAt(101)).isFalse();

        TailPieces split = pieces(parent, right, reply(300, HALVES.getFirst(), 1));
        assertThat(split.tailAt(100).size()).isEqualTo(2);
        assertThat(split.holdsAt(200)).isTrue();
        assertThat(split.replies()).doesNotContain(parent);
    }

    @Test
    void laterRepliesAreCutAsTheEarlierOnlyIfTheyHaveAllTheSameRanges() {
        TailsReply left = reply(100, HALVES.getFirst(), 1);
        TailPieces earlier = pieces(left, reply(101, HALVES.getLast(), 11));
        Function<List<TailsReply>, TailPieces> next = replies -> new TailPieces(SCHEMA, 0, replies, earlier);

        TailPieces same = next.apply(List.of(reply(200, HALVES.getFirst(), 1, 2), reply(150, HALVES.getLast(), 11)));
        assertThat(List.of(150, 151)).map(same::holdsAt).containsExactly(true, false);
        assertThat(same.tailAt(150).size()).isEqualTo(3);
        assertThat(next.apply(List.of(left)).gaps()).containsExactly(HALVES.getLast());
        assertThat(next.apply(List.of(reply(300, KeyRange.ALL, 1), reply(101, HALVES.getLast(), 11)))
                        .tailAt(101)
                        .size())
                .isEqualTo(1);
    }

    @Test
    void anyRepliesAreCutAsIfEachKeyWereLookedUpByItself() {
        var random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            List<TailsReply> replies = new ArrayList<>();
            int[] newest = new int[12];
            for (int through = 1, count = random.nextInt(6); through <= count; through++) {
                int start = random.nextInt(12);
                int end = random.nextInt(start + 1, 13);
                var keys = new KeyRange(
                        start == 0 ? Key.EMPTY : Key.of((long) start), end == 12 ? Key.EMPTY : Key.of((long) end));
                replies.add(reply(through, keys, IntStream.range(start, end).toArray()));
                Arrays.fill(newest, start, end, through);
            }

            var pieces = new TailPieces(SCHEMA, 0, replies, null);

            for (int id = 0; id < newest.length; id++) {
                Key key = Key.of((long) id);
                assertThat(pieces.gaps().stream().anyMatch(gap -> gap.contains(key)))
                        .isEqualTo(newest[id] == 0);
            }
            assertThat(pieces.tailAt(0).size())
                    .isEqualTo(
                            Arrays.stream(newest).filter(through -> through > 0).count());
            assertThat(pieces.replies())
                    .containsExactlyInAnyOrderElementsOf(Arrays.stream(newest)
                            .filter(through -> through > 0)
                            .distinct()
                            .mapToObj(through -> replies.get(through - 1))
                            .toList());
        }
    }

    @Test
    void aTailWithAGapIsNeverWhole() {
        assertThat(pieces().gaps()).containsExactly(KeyRange.ALL);
        TailPieces left = pieces(reply(100, HALVES.getFirst(), 1));
        assertThat(left.gaps()).containsExactly(HALVES.getLast());
        assertThat(left.holdsAt(50)).isFalse();
    }

    @Test
    void itHoldsOnlyWhenAllItsRepliesDoAndHasTheRowsOfThatMoment() {
        TailsReply.Builder right =
                reply(200, HALVES.getLast(), 11, 12).toBuilder().setSince(40);
        right.getRowsBuilder(0).setRemovedAt(60);
        right.getRowsBuilder(1).setCommitTimestamp(70);
        TailPieces pieces = pieces(reply(100, HALVES.getFirst(), 1), right.build());
        assertThat(List.of(39, 40, 100, 101)).map(pieces::holdsAt).containsExactly(false, true, true, false);
        assertThat(List.of(59, 60, 70))
                .map(timestamp -> pieces.tailAt(timestamp).size())
                .containsExactly(2, 1, 2);
    }
}
