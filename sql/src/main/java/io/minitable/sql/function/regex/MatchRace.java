package io.minitable.sql.function.regex;

import io.minitable.sql.function.regex.RegexShape.Greed;
import io.minitable.sql.function.regex.RegexShape.Piece;
import io.minitable.sql.syntax.Errors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides whether there is any text on which RE2 and PostgreSQL end a match at different places. It runs the pattern's
 * automaton in both ways over all texts at once. RE2 keeps its threads in order and drops those behind one that has
 * matched; PostgreSQL keeps them all.
 */
final class MatchRace {
    private static final int MAX_STEPS = 2_000_000;
    private static final int STEPS_FOR_A_NODE = 100;
    private static final int ACCEPT = 0;
    private static final String FORK = "|";
    private static final Set<String> STARTS = Set.of("^", "\\A");
    private static final Set<String> ENDS = Set.of("$", "\\z");

    /** A fork tries {@code next} before {@code other}. Only a node that takes a character has {@code characters}. */
    private record Node(String token, BitSet characters, int next, int other) {}

    private record Threads(List<Integer> ordered, List<Integer> all, boolean atStart, boolean matched) {}

    private final Function<String, BitSet> characters;
    private final boolean byLine;
    private final List<Node> nodes = new ArrayList<>();
    private int steps;

    /** {@code characters} gives what a token takes, out of an alphabet that tells all tokens apart. */
    MatchRace(Function<String, BitSet> characters, boolean byLine) {
        this.characters = characters;
        this.byLine = byLine;
    }

    /** Whether the whole match, and the part that each group takes, are the same on every text. */
    boolean agrees(RegexShape shape) {
        return endsAlike(shape) && partsAgree(shape);
    }

    /**
     * PostgreSQL cuts a sequence at each piece that captures or changes the preference, and gives each part in turn its
     * longest or shortest match that lets the rest match. RE2 does the same if it tries each part's ends in that order.
     */
    private boolean partsAgree(RegexShape shape) {
        for (List<Piece> sequence : shape.alternatives()) {
            List<Piece> run = new ArrayList<>();
            for (int index = 0; sequence.stream().skip(index).anyMatch(Piece::captures); index++) {
                Piece piece = sequence.get(index);
                run.add(piece);
                if (piece.captures()
                        || run.stream().flatMap(Piece::greeds).distinct().count() > 1) {
                    run.removeLast();
                    boolean last = sequence.stream().skip(index + 1).allMatch(after -> ENDS.contains(after.token()));
                    if (piece.isUnclearWhenEmpty()
                            || piece.isLazyAroundGreedy()
                            || !endsAlike(RegexShape.of(run))
                            || !(last || endsAlike(RegexShape.of(List.of(piece))))
                            || !partsAgree(piece.group())) {
                        return false;
                    }
                    run.clear();
                }
            }
        }
        return true;
    }

    private boolean endsAlike(RegexShape shape) {
        if (shape.greed() == Greed.NONE) {
            return true;
        }
        nodes.clear();
        add("", ACCEPT, ACCEPT);
        List<Integer> start = List.of(compile(shape, ACCEPT));
        Set<Threads> seen =
                new HashSet<>(List.of(new Threads(start, start, true, false), new Threads(start, start, false, false)));
        Deque<Threads> waiting = new ArrayDeque<>(seen);
        boolean shortest = shape.greed() == Greed.SHORTEST;
        while (!waiting.isEmpty()) {
            Threads threads = waiting.remove();
            for (boolean atEnd : List.of(false, true)) {
                List<Integer> ordered = reachable(threads.ordered(), threads.atStart(), atEnd);
                List<Integer> all = reachable(threads.all(), threads.atStart(), atEnd);
                boolean matches = ordered.contains(ACCEPT);
                if (shortest ? matches && threads.matched() : !matches && all.contains(ACCEPT)) {
                    return false;
                } else if (!atEnd || byLine) {
                    List<Integer> kept = matches ? ordered.subList(0, ordered.indexOf(ACCEPT)) : ordered;
                    successors(kept, shortest ? kept : all, shortest && (matches || threads.matched())).stream()
                            .filter(seen::add)
                            .forEach(waiting::add);
                }
            }
        }
        return true;
    }

    private List<Threads> successors(List<Integer> ordered, List<Integer> all, boolean matched) {
        List<Threads> found = new ArrayList<>();
        BitSet wanted = new BitSet();
        all.forEach(node -> wanted.or(nodes.get(node).characters()));
        wanted.stream().forEach(character -> {
            List<Integer> first = after(ordered, character);
            List<Integer> every = after(all, character).stream().sorted().toList();
            found.add(new Threads(first, every, false, matched));
            found.add(new Threads(first, every, byLine, matched));
        });
        return found;
    }

    private List<Integer> after(List<Integer> threads, int character) {
        spend(threads.size());
        return threads.stream()
                .map(nodes::get)
                .filter(node -> node.characters().get(character))
                .map(Node::next)
                .distinct()
                .toList();
    }

    /** The nodes that are reached without taking a character, best first. */
    private List<Integer> reachable(List<Integer> threads, boolean atStart, boolean atEnd) {
        Set<Integer> reached = new LinkedHashSet<>();
        Deque<Integer> stack = new ArrayDeque<>(threads);
        while (!stack.isEmpty()) {
            Node node = nodes.get(stack.getFirst());
            if (!reached.add(stack.pop())) {
                continue;
            }
            if (node.token().equals(FORK)) {
                stack.push(node.other());
                stack.push(node.next());
            } else if ((atStart && STARTS.contains(node.token())) || (atEnd && ENDS.contains(node.token()))) {
                stack.push(node.next());
            }
        }
        spend(reached.size());
        return List.copyOf(reached);
    }

    private int compile(RegexShape shape, int next) {
        spend(1);
        return shape.alternatives().reversed().stream()
                .map(sequence -> {
                    int start = next;
                    for (Piece piece : sequence.reversed()) {
                        start = compile(piece, start);
                    }
                    return start;
                })
                .reduce((later, earlier) -> add(FORK, earlier, later))
                .orElse(next);
    }

    private int compile(Piece piece, int next) {
        int start = next;
        if (piece.most() == RegexShape.UNBOUNDED) {
            start = add(FORK, next, next);
            nodes.set(start, optional(piece, once(piece, start), next));
        }
        for (int round = piece.least(); round < piece.most(); round++) {
            Node fork = optional(piece, once(piece, start), next);
            start = add(FORK, fork.next(), fork.other());
        }
        for (int round = 0; round < piece.least(); round++) {
            start = once(piece, start);
        }
        return start;
    }

    private static Node optional(Piece piece, int with, int without) {
        boolean lazy = piece.quantifier() == Greed.SHORTEST;
        return new Node(FORK, new BitSet(), lazy ? without : with, lazy ? with : without);
    }

    private int once(Piece piece, int next) {
        return piece.isGroup() ? compile(piece.group(), next) : add(piece.token(), next, next);
    }

    private int add(String token, int next, int other) {
        spend(STEPS_FOR_A_NODE);
        boolean takes = !token.isEmpty() && !token.equals(FORK) && !STARTS.contains(token) && !ENDS.contains(token);
        nodes.add(new Node(token, takes ? characters.apply(token) : new BitSet(), next, other));
        return nodes.size() - 1;
    }

    private void spend(int count) {
        steps += count;
        if (steps > MAX_STEPS) {
            throw Errors.unsupported(
                    "using the match of a regular expression this intricate", "Test with ~ instead, or shorten it.");
        }
    }
}
