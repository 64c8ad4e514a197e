package io.minitable.gateway.session;

import io.minitable.core.MinitableException;
import io.minitable.gateway.wire.Connection;
import io.minitable.gateway.wire.Frame;
import io.minitable.gateway.wire.Message;
import io.minitable.gateway.wire.MessageParser;
import io.minitable.gateway.wire.Output;
import io.minitable.gateway.write.WriteGroup;
import io.minitable.sql.syntax.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks ahead through the frames that have arrived, for the statements of a driver's batch. Each is a Bind and an Execute
 * of the unnamed portal, perhaps with a Describe between them, and perhaps after a Parse of the unnamed statement. Their
 * frames are taken from the connection only when they have been answered.
 */
final class Pipeline {
    private static final int FRAMES_A_STATEMENT = 4;
    static final Message DESCRIBE_PORTAL = new Message.Describe(Message.Target.PORTAL, "");

    private final Connection connection;
    private final StatementMemory memory;
    private final Conversation conversation;
    private final PreparedStatements prepared;
    private final Portals portals;

    /** The frame that the session has taken already. It comes before those that wait. */
    private final Frame first;

    private List<Frame> waiting;
    private int framesRead;
    private int framesTaken = 1;
    private @Nullable Prepared unnamed;

    Pipeline(
            Frame first,
            Connection connection,
            StatementMemory memory,
            Conversation conversation,
            PreparedStatements prepared,
            Portals portals) {
        this.first = first;
        this.memory = memory;
        this.connection = connection;
        this.conversation = conversation;
        this.prepared = prepared;
        this.portals = portals;
        this.waiting = connection.peek(2 * FRAMES_A_STATEMENT);
    }

    /** Whether a second statement has arrived behind the one that the first frame starts. */
    boolean isBatch() {
        return waiting.stream()
                        .takeWhile(frame -> frame.type() != Frame.SYNC)
                        .filter(frame -> frame.type() == Frame.EXECUTE)
                        .count()
                > 1;
    }

    /** Whether nothing but a Flush comes before the end of the pipeline. */
    static boolean beginsWithSync(List<Frame> frames) {
        return frames.stream()
                .dropWhile(frame -> frame.type() == Frame.FLUSH)
                .limit(1)
                .anyMatch(frame -> frame.type() == Frame.SYNC);
    }

    /** Runs some of the first statements, perhaps none, and returns how many. */
    int runIn(WriteSeries series) {
        try {
            return series.run(this::next);
        } catch (MinitableException failure) {
            if (failsAtParse()) {
                // It was meant to replace the unnamed statement, which no Bind may now find.
                prepared.remove("");
            }
            throw failure;
        }
    }

    private boolean failsAtParse() {
        List<Frame> unanswered = framesTaken == 1 ? List.of(first) : connection.peek(1);
        return !unanswered.isEmpty() && unanswered.getFirst().type() == Frame.PARSE;
    }

    /** The next statement, or null if the frames are anything else, have not arrived or find no memory. */
    private WriteSeries.@Nullable Candidate next() {
        Message message = read();
        Prepared parsed = null;
        if (message instanceof Message.Parse parse && parse.name().isEmpty()) {
            unnamed = parsed = conversation.prepare(parse);
            message = read();
        }
        if (!(message instanceof Message.Bind bind) || !bind.portal().isEmpty()) {
            return null;
        }
        Prepared statement = bind.statement().isEmpty() && unnamed != null ? unnamed : prepared.get(bind.statement());
        message = read();
        boolean described = DESCRIBE_PORTAL.equals(message);
        if (statement.textLength() > KeptPlans.MAX_TEXT_LENGTH && !memory.tryAdd(StatementMemory.toRun(statement, 0))) {
            return null;
        }
        if (!(statement.statement() instanceof Statement.Write)
                || !((described ? read() : message) instanceof Message.Execute execute)
                || !execute.portal().isEmpty()) {
            return null;
        }
        var frames = new Frames(parsed, described, framesRead);
        Portal portal = conversation.portalOf(bind, statement);
        return new WriteSeries.Candidate(
                portal,
                tag -> answer(frames, portal, tag),
                beginsWithSync(waiting.subList(framesRead - 1, waiting.size())));
    }

    /** What one statement's frames asked for, and where they end. */
    private record Frames(@Nullable Prepared parsed, boolean described, int end) {}

    private void answer(Frames frames, Portal portal, String tag) {
        Output output = connection.output();
        for (; framesTaken < frames.end; framesTaken++) {
            connection.next();
        }
        if (frames.parsed != null) {
            prepared.add("", frames.parsed);
            output.signal(Output.Signal.PARSE_COMPLETE);
        }
        portals.close("");
        output.signal(Output.Signal.BIND_COMPLETE);
        if (frames.described) {
            output.signal(Output.Signal.NO_DATA);
        }
        conversation.complete(portal, tag);
    }

    private @Nullable Message read() {
        if (framesRead > waiting.size()) {
            waiting = connection.peek(WriteGroup.MAX_STATEMENTS * FRAMES_A_STATEMENT);
            if (framesRead > waiting.size()) {
                return null;
            }
        }
        Frame frame = framesRead == 0 ? first : waiting.get(framesRead - 1);
        framesRead++;
        return frame.type() == Frame.SYNC || (framesRead > 1 && !memory.tryAdd(StatementMemory.toAnswer(frame)))
                ? null
                : MessageParser.parse(frame);
    }
}
