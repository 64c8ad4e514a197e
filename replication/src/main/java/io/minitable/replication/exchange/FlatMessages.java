package io.minitable.replication.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.replication.consensus.Message;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiPredicate;

/** The Raft messages of one batch. Each is a group's id, a term, a kind and then its fields, all of fixed width. */
public final class FlatMessages {
    private static final byte APPEND = 1;
    private static final byte ACK = 2;
    private static final byte BALLOT = 3;
    private static final byte VOTE = 4;
    private static final byte TAKE_OVER = 5;

    private static final int MAX_FIXED_BYTES = 64;
    private static final int USUAL_BYTES = 16 << 10;

    private ByteBuffer buffer = ByteBuffer.allocate(0);

    /** Takes the messages that are read. */
    public interface Reader {
        void accept(long groupId, Message message);
    }

    int size() {
        return buffer.position();
    }

    /** Gives the messages so far, and begins again. */
    ByteString take() {
        ByteString bytes = ByteString.copyFrom(buffer.array(), 0, buffer.position());
        buffer = buffer.capacity() > 16 * USUAL_BYTES ? ByteBuffer.allocate(USUAL_BYTES) : buffer.clear();
        return bytes;
    }

    void add(long groupId, Message message) {
        reserve(MAX_FIXED_BYTES).putLong(groupId).putInt(message.term());
        switch (message) {
            case Message.Append append -> {
                buffer.put(APPEND).putLong(append.membersIndex()).putLong(append.previousIndex());
                buffer.putLong(append.previousTerm())
                        .putLong(append.commitIndex())
                        .put(flag(append.oldest()));
                buffer.putInt(append.entries().size());
                append.entries().forEach(this::add);
            }
            case Message.Ack ack -> {
                buffer.put(ACK).put(flag(ack.matched())).putLong(ack.index()).putLong(ack.hintIndex());
                buffer.putLong(ack.appliedIndex()).putLong(ack.leaderGeneration());
            }
            case Message.Ballot ballot -> {
                buffer.put(BALLOT)
                        .putLong(ballot.membersIndex())
                        .put(flag(ballot.preVote()))
                        .put(flag(ballot.sticky()));
                buffer.putLong(ballot.lastTerm()).putLong(ballot.lastIndex());
            }
            case Message.Vote vote -> buffer.put(VOTE).put(flag(vote.preVote())).put(flag(vote.granted()));
            case Message.TakeOver takeOver -> buffer.put(TAKE_OVER).putLong(takeOver.lastIndex());
        }
    }

    private void add(GroupEntry entry) {
        ByteString content = entry.hasMembers() ? entry.getMembers().toByteString() : entry.getCommand();
        reserve(MAX_FIXED_BYTES + content.size());
        content.copyTo(
                buffer.putLong(entry.getTerm()).put(flag(entry.hasMembers())).putInt(content.size()));
    }

    public static void read(ByteString bytes, Reader reader) {
        ByteBuffer in = bytes.asReadOnlyByteBuffer();
        while (in.hasRemaining()) {
            reader.accept(in.getLong(), message(in.getInt(), in));
        }
    }

    /** Whether any of the messages meets a condition. */
    public static boolean anyMatch(ByteString bytes, BiPredicate<Long, Message> condition) {
        boolean[] found = {false};
        read(bytes, (groupId, message) -> found[0] |= condition.test(groupId, message));
        return found[0];
    }

    private static Message message(int term, ByteBuffer in) {
        byte kind = in.get();
        return switch (kind) {
            case APPEND -> append(term, in.getLong(), in.getLong(), in);
            case ACK -> new Message.Ack(term, flag(in), in.getLong(), in.getLong(), in.getLong(), in.getLong());
            case BALLOT -> new Message.Ballot(term, in.getLong(), flag(in), flag(in), in.getLong(), in.getLong());
            case VOTE -> new Message.Vote(term, flag(in), flag(in));
            case TAKE_OVER -> new Message.TakeOver(term, in.getLong());
            default -> throw new IllegalArgumentException("a Raft message of the unknown kind " + kind);
        };
    }

    private static Message.Append append(int term, long membersIndex, long previousIndex, ByteBuffer in) {
        return new Message.Append(
                term, membersIndex, previousIndex, in.getLong(), in.getLong(), flag(in), entries(previousIndex, in));
    }

    /** Commands are copied, so that one which waits to be applied does not keep its whole batch on the heap. */
    private static List<GroupEntry> entries(long previousIndex, ByteBuffer in) {
        GroupEntry[] entries = new GroupEntry[in.getInt()];
        for (int i = 0; i < entries.length; i++) {
            GroupEntry.Builder entry =
                    GroupEntry.newBuilder().setIndex(previousIndex + 1 + i).setTerm(in.getLong());
            boolean changesMembers = flag(in);
            ByteString content = ByteString.copyFrom(in, in.getInt());
            entries[i] = (changesMembers ? entry.setMembers(members(content)) : entry.setCommand(content)).build();
        }
        return List.of(entries);
    }

    private static GroupMembers members(ByteString bytes) {
        try {
            return GroupMembers.parseFrom(bytes);
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    private ByteBuffer reserve(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(Math.max(2 * buffer.capacity(), buffer.position() + bytes))
                    .put(buffer.flip());
        }
        return buffer;
    }

    private static byte flag(boolean value) {
        return (byte) (value ? 1 : 0);
    }

    private static boolean flag(ByteBuffer in) {
        return in.get() != 0;
    }
}
