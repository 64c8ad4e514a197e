package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client against one server of 26 tablets, one for each letter, which answers when the test says so. */
class WriteQueuesTest {
    private static final Duration A_MOMENT = Duration.ofMillis(20);
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("url", ColumnType.TEXT)), "url");

    private final World world = new World(1);
    private final VirtualProcess server = world.start("server", Settings.defaults());
    private final List<Arrival> arrivals = new ArrayList<>();
    private final MinitableClient client = MinitableClient.on(
            world.start("client", Settings.defaults()), List.of(server.self().getAddress()), ClientOptions.DEFAULTS);
    private final Table table =
            client.table(new Catalog.Table(TableDescriptor.newBuilder().setId(1).build(), SCHEMA));
    private final LocateResponse.Builder routes = LocateResponse.newBuilder();
    private boolean forgotten;

    private record Arrival(WriteRequest request, CompletableFuture<WriteResponse> answer) {
        void commit() {
            answer.complete(WriteResponse.newBuilder()
                    .addAllCommitTimestamps(Collections.nCopies(request.getMutationsCount(), 1L))
                    .build());
        }

        long follows() {
            return request.getMutations(0).getFollows().getSequence();
        }

        List<String> keys() {
            return request.getMutationsList().stream()
                    .map(mutation -> Key.from(mutation.getKey()).toString())
                    .toList();
        }
    }

    @BeforeEach
    void learnTheRoutes() {
        for (char letter = 'a'; letter <= 'z'; letter++) {
            KeyRange keys = new KeyRange(Key.of(Character.toString(letter)), Key.of(Character.toString(letter + 1)));
            routes.addRoutes(TabletRoute.newBuilder()
                    .setTableId(1)
                    .setTabletId(letter)
                    .setKeys(Messages.of(keys))
                    .addReplicas(server.self()));
        }
        server.rpc()
                .serve(
                        RoutingMethods.LOCATE,
                        _ -> forgotten
                                ? CompletableFuture.failedFuture(SqlState.UNDEFINED_TABLE.error("no such table"))
                                : CompletableFuture.completedFuture(routes.build()));
        server.rpc().serve(TabletMethods.WRITE, request -> {
            arrivals.add(new Arrival(request, new CompletableFuture<>()));
            return arrivals.getLast().answer;
        });
        var _ = write("a");
        commit(0);
        arrivals.clear();
    }

    private CompletableFuture<WriteResult> write(String key) {
        CompletableFuture<WriteResult> result = table.delete(table.key(key));
        world.runFor(A_MOMENT);
        return result;
    }

    private void commit(int arrival) {
        arrivals.get(arrival).commit();
        world.runFor(A_MOMENT);
    }

    @Test
    void aTableThatTheControllersForgotIsUsedAgainOnceItIsRecovered() {
        forgotten = true;
        assertThat(write("~ has no route")).isCompletedExceptionally();
        forgotten = false;
        world.runFor(Duration.ofMillis(500));

        CompletableFuture<WriteResult> write = write("a1");
        arrivals.get(0).answer.completeExceptionally(SqlState.UNAVAILABLE.error("not now"));
        world.runFor(Duration.ofMillis(500));
        assertThat(write).isNotDone();

        commit(1);
        assertThat(write).isCompleted();
    }

    @Test
    void theAcknowledgementOfAForcedTabletCountsForNothingAndTheWriteGoesToItsSuccessor() {
        CompletableFuture<WriteResult> write = write("a1");
        routes.getRoutesBuilder(0).setTabletId(500);
        var _ = client.table(new Catalog.Table(
                TableDescriptor.newBuilder().setId(1).addAbandonedTabletIds('a').build(), SCHEMA));

        commit(0);
        assertThat(write).isNotDone();

        world.runFor(Duration.ofMillis(500));
        assertThat(arrivals.get(1).request)
                .isEqualTo(arrivals.get(0).request.toBuilder()
                        .setTabletId(500)
                        .setAttempt(2)
                        .build());
        commit(1);
        assertThat(write).isCompleted();
    }

    @Test
    void aWriteLeavesAtOnceAndNamesTheOneToItsKeyThatIsInFlight() {
        var _ = write("a1");
        var _ = write("a1");
        CompletableFuture<WriteResult> otherKey = write("a2");
        commit(2);

        assertThat(otherKey).isCompleted();
        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a1"), List.of("a1"), List.of("a2"));
        assertThat(arrivals)
                .map(Arrival::follows)
                .containsExactly(0L, arrivals.getFirst().request.getSequence(), 0L);
    }

    @Test
    void aWriteThatCameTooEarlyIsSentAgainOnceAllBeforeItHaveFinished() {
        var _ = write("a1");
        CompletableFuture<WriteResult> second = write("a1");
        arrivals.get(1)
                .answer
                .complete(WriteResponse.newBuilder().setTooEarly(true).build());
        world.runFor(A_MOMENT);
        assertThat(arrivals).hasSize(2);

        commit(0);
        assertThat(arrivals.get(2).request.getFinishedBelow())
                .isEqualTo(arrivals.get(1).request.getSequence());
        commit(2);
        assertThat(second).isCompleted();
    }

    @Test
    void aWriteWhoseSequenceNumberIsTakenGoesAgainUnderANewId() {
        CompletableFuture<WriteResult> result = write("a1");
        answer(0, WriteResponse.newBuilder().setSequenceTaken(true));
        commit(1);
        var _ = write("a1");

        assertThat(result.resultNow().applied()).isTrue();
        assertThat(arrivals.get(1).request.getClientId())
                .isNotEqualTo(arrivals.get(0).request.getClientId())
                .isEqualTo(arrivals.get(2).request.getClientId());
        assertThat(arrivals.get(1).request.getFingerprint())
                .isEqualTo(arrivals.get(0).request.getFingerprint())
                .isNotEqualTo(arrivals.get(2).request.getFingerprint());
    }

    @Test
    void suchAWriteIsRefusedIfALaterOneToItsKeyMayHavePassedIt() {
        CompletableFuture<WriteResult> first = write("a1");
        var _ = write("a1");
        answer(0, WriteResponse.newBuilder().setSequenceTaken(true));

        assertThat(arrivals).hasSize(2);
        assertThat(MinitableException.from(first.exceptionNow()).state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void aStuckTabletGetsNoMoreThanItRemembersAndHoldsUpNoOther() {
        for (int i = 0; i < RequestWindow.MAX_REQUESTS + 3; i++) {
            var _ = write("a" + i);
        }
        for (int i = 1; i < RequestWindow.MAX_REQUESTS; i++) {
            commit(i);
        }
        long stuck = arrivals.getFirst().request.getSequence();
        assertThat(arrivals)
                .hasSize(RequestWindow.MAX_REQUESTS)
                .allMatch(arrival -> arrival.request.getFinishedBelow() == stuck);

        CompletableFuture<WriteResult> elsewhere = write("b");
        commit(RequestWindow.MAX_REQUESTS);
        assertThat(elsewhere).isCompleted();

        commit(0);
        assertThat(arrivals.getLast().keys()).hasSize(3);
    }

    @Test
    void aKeyIsWrittenAgainOnlyBehindALateCopyOfTheLastOrByARequestThatRulesItOut() {
        var _ = write("a1");
        CompletableFuture<WriteResult> givenUp = write("a2");
        arrivals.get(1).answer.completeExceptionally(SqlState.OUTCOME_UNKNOWN.error("the leader changed"));
        world.runFor(A_MOMENT);
        arrivals.get(2)
                .answer
                .complete(WriteResponse.newBuilder().setTooOldAt(2).build());
        var _ = write("a2");
        assertThat(givenUp).isCompletedExceptionally();
        assertThat(arrivals.get(3).follows()).isEqualTo(arrivals.get(1).request.getSequence());

        arrivals.get(3)
                .answer
                .complete(WriteResponse.newBuilder().setTooEarly(true).build());
        world.runFor(A_MOMENT);
        assertThat(arrivals).hasSize(4);
        commit(0);

        assertThat(arrivals.get(4).request.getFinishedBelow())
                .isGreaterThan(arrivals.get(1).request.getSequence());
    }

    @Test
    void aLateCopyOfAWriteThatWasGivenUpIsStillRuledOutAfterSplits() {
        WriteRequest.GivenUp lateCopy = leaveInDoubt("a7");
        splitBehindAWrite('a', "a", "a3", 1);
        splitBehindAWrite(1, "a3", "a5", 2);

        var _ = write("a7");

        assertThat(arrivals.getLast().request.getTabletId()).isEqualTo(2);
        assertThat(arrivals.getLast().request.getGivenUpList()).containsExactly(lateCopy);
    }

    @Test
    void aLateCopyOfAWriteThatWasRefusedIsRuledOutAfterASplit() {
        CompletableFuture<WriteResult> refused = write("a7");
        arrivals.getFirst().answer.completeExceptionally(new SqlState("53100").error("the disk is full"));
        world.runFor(A_MOMENT);
        assertThat(refused).isCompletedExceptionally();
        splitBehindAWrite('a', "a", "a3", 1);

        var _ = write("a7");

        WriteRequest first = arrivals.getFirst().request;
        assertThat(arrivals.getLast().request.getGivenUpList())
                .extracting(WriteRequest.GivenUp::getClientId, WriteRequest.GivenUp::getSequence)
                .containsExactly(tuple(first.getClientId(), first.getSequence()));
    }

    @Test
    void aLateCopyOfAWriteThatWasGivenUpIsStillRuledOutUnderANewId() {
        WriteRequest.GivenUp lateCopy = leaveInDoubt("a7");
        var _ = write("a7");
        answer(2, WriteResponse.newBuilder().setSequenceTaken(true));

        assertThat(arrivals.get(3).request.getClientId()).isNotEqualTo(lateCopy.getClientId());
        assertThat(arrivals.get(3).request.getGivenUpList()).containsExactly(lateCopy);
    }

    @Test
    void queuesThatShareADoubtStillWriteUnderDifferentIds() {
        var _ = leaveInDoubt("a7");
        assertHalvesWriteUnderDifferentIds();
    }

    @Test
    void theQueuesOfMergedTabletsBecomeOneThatKeepsTheirDoubts() {
        WriteRequest.GivenUp lateCopy = leaveInDoubt("a7");
        var _ = write("b");
        TabletRoute.Builder merged = routes.getRoutes(1).toBuilder()
                .setEpoch(1)
                .setKeys(Messages.of(new KeyRange(Key.of("a"), Key.of("c"))));
        answer(2, WriteResponse.newBuilder().setRedirect(Redirect.newBuilder().addRoutes(merged)));
        commit(3);

        var _ = untilMiss("b1", "a7");

        assertThat(arrivals.getLast().keys()).containsExactly("b1", "a7");
        assertThat(arrivals.getLast().request.getGivenUpList()).containsExactly(lateCopy);
    }

    @Test
    void readsShareARequestWithinATabletAndFollowItsSplit() {
        List<Integer> sizes = new ArrayList<>();
        TabletRoute left = routes.getRoutes(0).toBuilder()
                .setEpoch(1)
                .setKeys(Messages.of(new KeyRange(Key.of("a"), Key.of("a5"))))
                .build();
        TabletRoute right = left.toBuilder()
                .setTabletId(1)
                .setKeys(Messages.of(new KeyRange(Key.of("a5"), Key.of("b"))))
                .build();
        server.rpc().serve(TabletMethods.GET, get -> {
            GetResponse.Builder response = GetResponse.newBuilder();
            if (get.getTabletId() == 'a'
                    && get.getKeysList().contains(Key.of("a7").toByteString())) {
                response.setRedirect(Redirect.newBuilder().addRoutes(left).addRoutes(right));
            } else {
                sizes.add(get.getKeysCount());
                get.getKeysList().stream()
                        .filter(key -> !Key.from(key).equals(Key.of("a2")))
                        .forEach(key -> response.addRowsBuilder().setKey(key).setCommitTimestamp(get.getTabletId()));
            }
            return CompletableFuture.completedFuture(response.build());
        });

        var rows = table.getAll(Stream.of("a1", "b", "a7", "a2").map(table::key).toList());
        world.runFor(A_MOMENT);

        assertThat(rows.resultNow())
                .map(row -> row.map(Row::commitTimestamp).orElse(0L))
                .containsExactly((long) 'a', (long) 'b', 1L, 0L);
        assertThat(sizes).containsExactlyInAnyOrder(1, 2, 1);
    }

    private WriteRequest.GivenUp leaveInDoubt(String key) {
        CompletableFuture<WriteResult> givenUp = write(key);
        arrivals.get(0).answer.completeExceptionally(SqlState.OUTCOME_UNKNOWN.error("the leader changed"));
        world.runFor(A_MOMENT);
        answer(1, WriteResponse.newBuilder().setTooOldAt(2));
        assertThat(MinitableException.from(givenUp.exceptionNow()).state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
        return WriteRequest.GivenUp.newBuilder()
                .setClientId(arrivals.getFirst().request.getClientId())
                .setSequence(arrivals.getFirst().request.getSequence())
                .build();
    }

    @Test
    void queuesThatAForceCouldGiveOneTabletWriteUnderDifferentIds() {
        assertHalvesWriteUnderDifferentIds();
    }

    private void assertHalvesWriteUnderDifferentIds() {
        splitBehindAWrite('a', "a", "a5", 1);
        var _ = write("a1");
        long left = arrivals.getLast().request.getClientId();
        var _ = write("a7");

        assertThat(arrivals.getLast().request.getClientId()).isNotEqualTo(left);
    }

    /** A write to the first key of a tablet that ends at "b" learns that it has split, and is then committed. */
    private void splitBehindAWrite(long tabletId, String start, String cut, long rightId) {
        var _ = write(start);
        TabletRoute.Builder half =
                TabletRoute.newBuilder().setTableId(1).setEpoch(rightId).addReplicas(server.self());
        answer(
                arrivals.size() - 1,
                WriteResponse.newBuilder()
                        .setRedirect(Redirect.newBuilder()
                                .addRoutes(half.setTabletId(tabletId)
                                        .setKeys(Messages.of(new KeyRange(Key.of(start), Key.of(cut)))))
                                .addRoutes(half.setTabletId(rightId)
                                        .setKeys(Messages.of(new KeyRange(Key.of(cut), Key.of("b")))))));
        commit(arrivals.size() - 1);
    }

    private List<CompletableFuture<WriteResult>> untilMiss(String... keys) {
        var results = table.writeUntilMiss(
                Stream.of(keys).map(key -> Write.delete(table.key(key))).toList());
        world.runFor(A_MOMENT);
        return results;
    }

    private void answer(int arrival, WriteResponse.Builder response) {
        arrivals.get(arrival).answer.complete(response.build());
        world.runFor(A_MOMENT);
    }

    @Test
    void writesInOrderShareARequestWithinATabletAndWaitBetweenTablets() {
        var results = untilMiss("a1", "a2", "b1", "b2", "a3");
        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a1", "a2"));

        answer(0, WriteResponse.newBuilder().addAllCommitTimestamps(List.of(7L, 8L)));
        assertThat(arrivals.get(1).request.getAfterTimestamp()).isEqualTo(8);
        answer(1, WriteResponse.newBuilder().addAllCommitTimestamps(List.of(9L, 0L)));

        assertThat(arrivals).hasSize(2);
        assertThat(results).map(result -> result.resultNow().commitTimestamp()).containsExactly(7L, 8L, 9L, 0L, 0L);
    }

    @Test
    void afterASplitTheWritesOfOneRequestGoInTurnUnderItsSequenceNumber() {
        var results = untilMiss("a1", "a7", "a2", "a8", "b");
        TabletRoute.Builder half =
                TabletRoute.newBuilder().setTableId(1).setEpoch(1).addReplicas(server.self());
        answer(
                0,
                WriteResponse.newBuilder()
                        .setRedirect(Redirect.newBuilder()
                                .addRoutes(half.setTabletId('a')
                                        .setKeys(Messages.of(new KeyRange(Key.of("a"), Key.of("a5")))))
                                .addRoutes(half.setTabletId(1)
                                        .setKeys(Messages.of(new KeyRange(Key.of("a5"), Key.of("b")))))));
        assertThat(arrivals).hasSize(2);
        commit(1);
        commit(2);
        answer(3, WriteResponse.newBuilder().addCommitTimestamps(0));

        assertThat(arrivals.subList(1, arrivals.size()))
                .allMatch(part -> part.request.getSequence()
                        == arrivals.getFirst().request.getSequence())
                .map(Arrival::keys)
                .containsExactly(List.of("a1"), List.of("a7"), List.of("a2"));
        assertThat(results)
                .map(result -> result.resultNow().applied())
                .containsExactly(true, true, false, false, false);
    }

    @Test
    void writesInOrderStayUnsentBehindOneThatFailsOrIsCancelled() {
        var failed = untilMiss("a", "b");
        arrivals.getFirst().answer.completeExceptionally(SqlState.DISK_FULL.error("full"));
        var cancelled = untilMiss("c", "d", "e");
        cancelled.get(1).cancel(false);
        commit(1);

        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a"), List.of("c"));
        assertThat(failed.getLast()).isCompletedExceptionally();
        assertThat(cancelled.getLast()).isCancelled();
    }

    @Test
    void writesThatWereCancelledWhileTheirListWaitedForRoomStayUnsent() {
        for (int i = 0; i < RequestWindow.MAX_REQUESTS; i++) {
            var _ = write("a" + i);
        }
        untilMiss("ax", "ay", "az").forEach(result -> result.cancel(false));
        commit(0);

        assertThat(arrivals).flatMap(Arrival::keys).doesNotContain("ay", "az");
    }

    @Test
    void laterWritesToAKeyWaitUntilAListHasComeToIt() {
        var list = table.writeInOrder(List.of(Write.erase(table.key("a")), Write.erase(table.key("z"))));
        var _ = write("z");
        var _ = untilMiss("z1", "z");
        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a"), List.of("z1"));

        commit(0);
        commit(1);

        assertThat(arrivals.subList(2, arrivals.size()))
                .flatMap(arrival -> arrival.request.getMutationsList())
                .map(Mutation::getKind)
                .containsExactly(Mutation.Kind.ERASE, Mutation.Kind.DELETE, Mutation.Kind.DELETE);
        commit(2);
        assertThat(list).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aCancelledWriteOfAListLetsGoOfItsKeyAtOnce() {
        var list = table.writeInOrder(
                Stream.of("a", "y", "z").map(key -> Write.erase(table.key(key))).toList());
        var _ = write("z");

        list.get(1).cancel(false);
        world.runFor(A_MOMENT);

        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a"), List.of("z"));
        commit(0);
        assertThat(arrivals).hasSize(2);
        assertThat(list.getFirst()).isCompleted();
        assertThat(list.getLast()).isCancelled();
    }

    @Test
    void aListThatIsCancelledAsItWaitsForAnotherLetsGoOfItsKeys() {
        var _ = untilMiss("a", "y");
        var second = table.writeInOrder(List.of(Write.erase(table.key("y")), Write.erase(table.key("z"))));
        var _ = write("z");

        second.getFirst().cancel(false);
        world.runFor(A_MOMENT);

        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a"), List.of("z"));
        assertThat(second).allMatch(CompletableFuture::isCancelled);
    }

    @Test
    void theListOfOneSessionOfAGatewayHoldsUpNoOther() {
        client.follow(Catalog.EMPTY);
        var _ = untilMiss("a", "z");

        var _ = write("z");

        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a"), List.of("z"));
    }

    @Test
    void aListThatStopsLetsGoOfItsKeys() {
        var _ = untilMiss("a", "z", "z");
        var _ = write("z");
        assertThat(arrivals).hasSize(1);

        answer(0, WriteResponse.newBuilder().addCommitTimestamps(0));

        assertThat(arrivals).map(Arrival::keys).containsExactly(List.of("a"), List.of("z"));
    }

    @Test
    void aFullWindowForAStuckHalfOfASplitTabletHoldsUpOnlyThatHalf() {
        for (int i = 0; i < RequestWindow.MAX_REQUESTS; i++) {
            var _ = write("a7");
        }
        CompletableFuture<WriteResult> healthy = write("a1");
        var _ = write("a7");
        TabletRoute.Builder right = routes.getRoutes(0).toBuilder()
                .setTabletId(1)
                .setEpoch(1)
                .setKeys(Messages.of(new KeyRange(Key.of("a5"), Key.of("b"))));
        answer(0, WriteResponse.newBuilder().setRedirect(Redirect.newBuilder().addRoutes(right)));

        assertThat(arrivals.subList(RequestWindow.MAX_REQUESTS, arrivals.size()))
                .map(Arrival::keys)
                .containsExactly(List.of("a7"), List.of("a1"));
        commit(arrivals.size() - 1);
        assertThat(healthy).isCompleted();

        int sent = arrivals.size();
        for (int i = 1; i < RequestWindow.MAX_REQUESTS; i++) {
            commit(i);
        }
        assertThat(arrivals).hasSize(sent);
        arrivals.get(RequestWindow.MAX_REQUESTS).answer.completeExceptionally(SqlState.DISK_FULL.error("full"));
        world.runFor(A_MOMENT);
        assertThat(arrivals.get(sent).request.getGivenUpList())
                .map(WriteRequest.GivenUp::getSequence)
                .containsExactly(arrivals.getFirst().request.getSequence());
    }

    @Test
    void aWriteThatCameTooEarlyWaitsOnlyForTheOneThatItFollows() {
        var _ = write("a7");
        var _ = write("a1");
        var _ = write("a1");
        answer(2, WriteResponse.newBuilder().setTooEarly(true));

        commit(1);

        assertThat(arrivals).hasSize(4);
    }

    @Test
    void requestsThatWereGivenUpLongAgoAreNamedByATime() {
        var _ = leaveInDoubt("a7");
        var _ = write("a1");
        answer(2, WriteResponse.newBuilder().addCommitTimestamps(3_600 * Micros.PER_SECOND));

        var _ = write("a7");

        assertThat(arrivals.getLast().request.getGivenUpList()).isEmpty();
        assertThat(arrivals.getLast().request.getGivenUpBefore())
                .isGreaterThan(arrivals.getFirst().request.getFirstSentTimestamp());
    }

    @Test
    void theErrorOfASharedRequestShowsNoKeyOfAnotherWrite() {
        var results = table.writeAll(List.of(Write.delete(table.key("a secret")), Write.delete(table.key("a1"))));
        world.runFor(Duration.ofMinutes(1));

        assertThat(results.getLast().exceptionNow())
                .hasMessageContaining("did not answer in time")
                .hasMessageNotContaining("secret");
    }

    @Test
    void aBusyClientSendsToManyTabletsOfAServerAtOneInstant() {
        Set<Long> instants = new HashSet<>();
        world.network().observe(packet -> {
            if (!packet.isAnswer()) {
                instants.add(world.nowNanos());
            }
        });
        int writes = 2_000;
        for (int i = 0; i < writes; i++) {
            var _ = table.delete(table.key(Character.toString('a' + i % 26) + i));
            world.runFor(Duration.ofNanos(250_000));
            if (i % 40 == 0) {
                arrivals.forEach(Arrival::commit);
            }
        }

        assertThat(arrivals).hasSizeGreaterThan(writes * 9 / 10);
        assertThat(instants).hasSizeLessThan(writes / 4);
    }
}
