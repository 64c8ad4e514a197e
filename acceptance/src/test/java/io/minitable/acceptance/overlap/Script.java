package io.minitable.acceptance.overlap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyIn;

/**
 * One transaction: a statement, or a block of several.
 *
 * @param effects the cells that it sets if it runs alone, with the values that it leaves there
 */
record Script(boolean isBlock, List<Request> requests, Map<String, Integer> effects) {
    /** It opens with statements of these kinds on the first table. */
    static Script random(Random random, List<Request.Kind> opening, Map<String, Integer> before, int firstValue) {
        int length = opening.size() + (random.nextBoolean() ? 0 : random.nextInt(1, 4));
        List<Request> requests = new ArrayList<>();
        Map<String, Integer> state = new TreeMap<>(before);
        Map<String, Integer> effects = new TreeMap<>();
        for (int place = 0; place < Math.max(1, length); place++) {
            boolean opens = place < opening.size();
            Request.Kind kind = opens ? opening.get(place) : Scene.oneOf(random, List.of(Request.Kind.values()));
            String table = opens ? Request.TABLES.getFirst() : Scene.oneOf(random, Request.TABLES);
            requests.add(Request.random(random, kind, table, state, firstValue + place));
            effects.putAll(requests.getLast().effects(state));
            state.putAll(effects);
        }
        return new Script(
                requests.size() > 1 || requests.getFirst().kind() == Request.Kind.RECREATE, requests, effects);
    }

    /** The statements that name the cell. */
    List<Request> about(String cell) {
        return requests.stream()
                .filter(request -> request.cells().contains(cell))
                .toList();
    }

    boolean empties(String cell) {
        return about(cell).stream().anyMatch(Request::empties);
    }

    /** Sends all that has no effect yet, and returns the rest. */
    Actor.Work open(Actor actor) throws SQLException {
        if (!isBlock) {
            return open(requests.getFirst(), actor);
        }
        actor.run("BEGIN");
        for (Request request : requests) {
            open(request, actor).run();
        }
        return () -> actor.run("COMMIT");
    }

    private static Actor.Work open(Request request, Actor actor) throws SQLException {
        String sql = actor.named(request.sql());
        if (request.kind() == Request.Kind.COPY) {
            CopyIn copy =
                    actor.connection().unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
            byte[] input = request.copyInput().getBytes(UTF_8);
            copy.writeToCopy(input, 0, input.length);
            copy.flushCopy();
            return copy::endCopy;
        }
        PreparedStatement statement = actor.connection().prepareStatement(sql);
        statement.unwrap(PGStatement.class).setPrepareThreshold(1);
        for (int number = 1; number <= sql.chars().filter(sign -> sign == '?').count(); number++) {
            statement.setInt(number, request.value());
        }
        return statement::execute;
    }
}
