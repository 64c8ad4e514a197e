package io.minitable.control.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.protocol.ControlSnapshot;
import io.minitable.protocol.Outcome;
import io.minitable.protocol.OutcomePiece;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.rpc.KnownFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Cuts outcomes into pieces that fit the log, and joins them again. Each piece names the one before it. So if the log refuses an
 * outcome that creates a table, the next one, which renames that table, has no effect either.
 */
final class OutcomeChain {
    private static final int PIECE_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES / 2;

    private long lastId;
    private ByteString unfinished = ByteString.EMPTY;

    /** 0 before the first piece. */
    long lastId() {
        return lastId;
    }

    /** The pieces count as added. */
    List<OutcomePiece> cut(Outcome outcome, long entropy) {
        ByteString bytes = outcome.toByteString();
        RandomGenerator ids = new SplittableRandom(entropy ^ lastId);
        List<OutcomePiece> pieces = new ArrayList<>();
        for (int start = 0; start < bytes.size(); start += PIECE_BYTES) {
            int end = Math.min(start + PIECE_BYTES, bytes.size());
            pieces.add(OutcomePiece.newBuilder()
                    .setId(ids.nextLong() | 1)
                    .setFollowsId(lastId)
                    .setBytes(bytes.substring(start, end))
                    .setFirst(start == 0)
                    .setLast(end == bytes.size())
                    .build());
            lastId = pieces.getLast().getId();
        }
        unfinished = ByteString.EMPTY;
        return pieces;
    }

    /** Gives the outcome that the piece completes. A first piece drops those of an outcome that its leader never finished. */
    Optional<Outcome> add(OutcomePiece piece) throws InvalidProtocolBufferException {
        ByteString bytes = piece.getFirst() ? piece.getBytes() : unfinished.concat(piece.getBytes());
        lastId = piece.getId();
        unfinished = piece.getLast() ? ByteString.EMPTY : bytes;
        return piece.getLast() ? Optional.of(KnownFields.parse(Outcome.parser(), bytes)) : Optional.empty();
    }

    void save(ControlSnapshot.Builder snapshot) {
        snapshot.setLastPieceId(lastId).setUnfinishedOutcome(unfinished);
    }

    void restore(ControlSnapshot snapshot) {
        lastId = snapshot.getLastPieceId();
        unfinished = snapshot.getUnfinishedOutcome();
    }
}
