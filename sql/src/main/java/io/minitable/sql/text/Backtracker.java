package io.minitable.sql.text;

import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.pattern.Regular.Anchor;
import io.minitable.sql.pattern.Regular.Either;
import io.minitable.sql.pattern.Regular.Group;
import io.minitable.sql.pattern.Regular.OneOf;
import io.minitable.sql.pattern.Regular.Repeat;
import io.minitable.sql.pattern.Regular.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the match that RE2 finds, with its groups: the leftmost, and of those the first in the pattern's order of preference. One thread uses it.
 *
 * <p>Backtracking is quickest on the patterns that people write, and exponential on others. So a text gets a number of steps in proportion to its length.
 * If those run out it is declined, and RE2 takes it in linear time.
 */
final class Backtracker {
    private static final int STEPS_A_BYTE = 32;
    private static final int SPARE_STEPS = 1024;
    private static final int MAX_STACK = 3 << 14;

    private enum Action {
        /** Takes one character of a set. */
        TAKE,
        /** Takes all the characters of a set that follow, and gives them back one by one. */
        TAKE_ALL,
        /** Goes on, and tries the other way if that fails. */
        FORK,
        /** Notes where a group starts or ends. */
        MARK,
        AT_START,
        AT_END,
        ACCEPT
    }

    private static final class Node {
        final Action action;
        Node next = this;
        Node other = this;
        int mark;

        /** Whether each byte is an ASCII character of the set. */
        boolean[] ascii = {};

        /** Where its ranges start and end, by turns. */
        int[] edges = {};

        Node(Action action) {
            this.action = action;
        }

        Node(Action action, Node next) {
            this.action = action;
            this.next = next;
        }

        /** The bytes of the character at a place if the set has it, and otherwise 0. */
        int takes(byte[] text, int at) {
            if (text[at] >= 0) {
                return ascii[text[at]] ? 1 : 0;
            }
            int found = Arrays.binarySearch(edges, Utf8Bytes.codePointAt(text, at));
            return (found < 0 ? ~found : found + 1) % 2 == 1 ? Utf8Bytes.widthOf(text[at]) : 0;
        }
    }

    private final Terms owner;
    private final Node first;

    /** The bytes with which no match starts, other than at the start of the text. */
    private final boolean[] cannotStart = new boolean[256];

    /** The other byte, if there is only one. */
    private final byte[] onlyStart;

    private final int[] marks;
    private final List<Node> choices = new ArrayList<>();
    private int groups;

    /** For each way that is still open, its node and two places in the text. */
    private int[] stack = new int[48];

    private int depth;
    private long stepsLeft;

    /** Its memory is charged to the owner. */
    Backtracker(Regular pattern, Terms owner) {
        this.owner = owner;
        this.first = compile(pattern, new Node(Action.ACCEPT));
        this.marks = new int[2 * groups + 2];
        Arrays.fill(cannotStart, true);
        noteStarts(first, new HashSet<>());
        int[] starts = IntStream.range(0, cannotStart.length)
                .filter(unit -> !cannotStart[unit])
                .toArray();
        this.onlyStart = starts.length == 1 ? new byte[] {(byte) starts[0]} : new byte[0];
    }

    private Node compile(Regular pattern, Node next) {
        return switch (pattern) {
            case OneOf set -> withSet(new Node(Action.TAKE, next), set);
            case Anchor anchor -> new Node(anchor == Anchor.START ? Action.AT_START : Action.AT_END, next);
            case Sequence(List<Regular> parts) -> {
                Node rest = next;
                for (Regular part : parts.reversed()) {
                    rest = compile(part, rest);
                }
                yield rest;
            }
            case Either(List<Regular> options) ->
                options.reversed().stream()
                        .map(option -> compile(option, next))
                        .reduce((later, earlier) -> fork(choice(Action.FORK), earlier, later, true))
                        .orElseThrow();
            case Repeat repeat -> repeated(repeat, next);
            case Group(int number, Regular body) -> {
                groups = Math.max(groups, number);
                yield mark(2 * number, compile(body, mark(2 * number + 1, next)));
            }
        };
    }

    /** Engines differ on what a loop does with an empty round. */
    private Node repeated(Repeat repeat, Node next) {
        Declined.unless(!repeat.body().canBeEmpty());
        Node rest = next;
        if (repeat.most() != Regular.UNBOUNDED) {
            for (int i = repeat.least(); i < repeat.most(); i++) {
                rest = fork(choice(Action.FORK), compile(repeat.body(), rest), next, repeat.isGreedy());
            }
        } else if (repeat.body() instanceof OneOf set && repeat.isGreedy()) {
            rest = withSet(choice(Action.TAKE_ALL), set);
            rest.next = next;
        } else {
            rest = choice(Action.FORK);
            fork(rest, compile(repeat.body(), rest), next, repeat.isGreedy());
        }
        for (int i = 0; i < repeat.least(); i++) {
            rest = compile(repeat.body(), rest);
        }
        return rest;
    }

    /** A node to which the search may come back. Its mark is its number among those. */
    private Node choice(Action action) {
        var node = new Node(action);
        node.mark = choices.size();
        choices.add(node);
        return node;
    }

    private static Node fork(Node fork, Node one, Node other, boolean prefersOne) {
        fork.next = prefersOne ? one : other;
        fork.other = prefersOne ? other : one;
        return fork;
    }

    private static Node mark(int mark, Node next) {
        var node = new Node(Action.MARK, next);
        node.mark = mark;
        return node;
    }

    private Node withSet(Node node, OneOf set) {
        node.edges = set.codePoints().asRanges().stream()
                .flatMapToInt(range -> IntStream.of(range.lowerEndpoint(), range.upperEndpoint()))
                .toArray();
        node.ascii = new boolean[256];
        owner.charge(node.ascii.length + Integer.BYTES * node.edges.length);
        for (int i = 0; i < node.edges.length && node.edges[i] < 0x80; i += 2) {
            Arrays.fill(node.ascii, node.edges[i], Math.min(node.edges[i + 1], 0x80), true);
        }
        return node;
    }

    /** A pattern that can match nothing, and needs no anchor for that, matches at the first place that is tried. */
    private void noteStarts(Node node, Set<Node> seen) {
        if (!seen.add(node) || node.action == Action.AT_START || node.action == Action.AT_END) {
            return;
        }
        boolean goesBeyondAscii = node.edges.length > 0 && node.edges[node.edges.length - 1] > 0x80;
        for (int unit = 0; unit < node.ascii.length; unit++) {
            cannotStart[unit] &= !node.ascii[unit] && !(goesBeyondAscii && unit >= 0xC0);
        }
        if (node.action != Action.TAKE) {
            noteStarts(node.next, seen);
            noteStarts(node.other, seen);
        }
    }

    int groups() {
        return groups;
    }

    /** Where a group of the last match starts, or -1 if it took no part. Group 0 is the whole match. */
    int start(int group) {
        return marks[2 * group];
    }

    int end(int group) {
        return marks[2 * group + 1];
    }

    boolean findFirst(Term text) {
        stepsLeft = (long) STEPS_A_BYTE * text.length() + SPARE_STEPS;
        return find(text, text.start);
    }

    /** Finds the match after the last one, which must not have been empty. */
    boolean findNext(Term text) {
        return find(text, end(0));
    }

    private boolean find(Term text, int from) {
        Arrays.fill(marks, -1);
        int at = from;
        while (!matchesAt(text, at)) {
            if (at == text.end) {
                return false;
            }
            at = nextStart(text.bytes, at + 1, text.end);
        }
        marks[0] = at;
        return true;
    }

    /** The next place at which a match can start, or else the end. */
    private int nextStart(byte[] text, int from, int end) {
        if (onlyStart.length == 1) {
            int place = Utf8Bytes.indexOf(onlyStart, 0, 1, 0, text, from, end);
            return place < 0 ? end : place;
        }
        return skip(cannotStart, text, from, end);
    }

    private static int skip(boolean[] isSkipped, byte[] text, int from, int end) {
        for (int at = from; at < end; at++) {
            if (!isSkipped[text[at] & 0xFF]) {
                return at;
            }
        }
        return end;
    }

    private boolean matchesAt(Term text, int start) {
        depth = 0;
        boolean found = advance(first, text, start);
        while (!found && depth > 0) {
            depth -= 3;
            int choice = stack[depth];
            int at = stack[depth + 1];
            if (choice < 0) {
                marks[~choice] = at;
            } else if (choices.get(choice).action == Action.FORK) {
                found = advance(choices.get(choice).other, text, at);
            } else {
                int runStart = stack[depth + 2];
                int shorter = Utf8Bytes.beforeLast(1, text.bytes, runStart, at);
                if (shorter > runStart) {
                    push(choice, shorter, runStart);
                }
                found = advance(choices.get(choice).next, text, shorter);
            }
        }
        return found;
    }

    /** Follows the preferred way until it matches or fails, and leaves the other ways on the stack. */
    private boolean advance(Node from, Term text, int start) {
        byte[] bytes = text.bytes;
        int end = text.end;
        int at = start;
        for (Node node = from; ; node = node.next) {
            Declined.unless(--stepsLeft > 0);
            switch (node.action) {
                case TAKE -> {
                    int width = at < end ? node.takes(bytes, at) : 0;
                    if (width == 0) {
                        return false;
                    }
                    at += width;
                }
                case TAKE_ALL -> at = takeAll(node, bytes, at, end);
                case FORK -> push(node.mark, at, at);
                case MARK -> {
                    push(~node.mark, marks[node.mark], 0);
                    marks[node.mark] = at;
                }
                case AT_START, AT_END -> {
                    if (at != (node.action == Action.AT_START ? text.start : end)) {
                        return false;
                    }
                }
                case ACCEPT -> {
                    marks[1] = at;
                    return true;
                }
            }
        }
    }

    private int takeAll(Node node, byte[] text, int from, int end) {
        int at = skip(node.ascii, text, from, end);
        while (at < end && node.takes(text, at) > 0) {
            at = skip(node.ascii, text, at + Utf8Bytes.widthOf(text[at]), end);
        }
        if (at > from) {
            push(node.mark, at, from);
        }
        stepsLeft -= at - from;
        return at;
    }

    /** The complement of a mark's number stands for putting that mark back. */
    private void push(int choice, int at, int runStart) {
        if (depth == stack.length) {
            Declined.unless(depth < MAX_STACK);
            owner.charge(Integer.BYTES * depth);
            stack = Arrays.copyOf(stack, 2 * depth);
        }
        stack[depth++] = choice;
        stack[depth++] = at;
        stack[depth++] = runStart;
    }
}
