package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.BytesColumn;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Computes some values for a batch, and a hash of the first ones, its keys. Rows of one group have the same hash in any block. */
final class HashedRows {
    /** Secret, so that no keys can be chosen to fall into one partition. */
    private static final long SEED = ThreadLocalRandom.current().nextLong();

    final Expression[] expressions;
    final Vector[] vectors;
    final long[] hashes = new long[Selection.BATCH_ROWS];
    private final List<Scalar> keys;

    HashedRows(Compiler compiler, List<? extends Scalar> values, int keyCount) {
        this.keys = List.copyOf(values.subList(0, keyCount));
        this.expressions = values.stream()
                .map(value -> Domain.of(value).isNumber()
                        ? compiler.number(value)
                        : new Strings(Compiler.unrelabelled(value)))
                .toArray(Expression[]::new);
        this.vectors = new Vector[expressions.length];
    }

    void load(Selection batch) {
        Arrays.setAll(vectors, value -> expressions[value].evaluate(batch));
        Arrays.fill(hashes, 0, batch.count(), SEED);
        for (int key = 0; key < keys.size(); key++) {
            Vector vector = vectors[key];
            Strings strings = expressions[key] instanceof Strings cells ? cells : null;
            boolean floats = Domain.of(keys.get(key)) == Domain.FLOAT;
            for (int i = 0; i < vector.count; i++) {
                long value = vector.values[i];
                long code = vector.hasNulls && vector.isNull(i)
                        ? SEED
                        : strings != null ? hashOf(strings.at(value)) : floats ? Domain.order(value) : value;
                hashes[i] = GroupTable.mix(hashes[i] + code);
            }
        }
    }

    private static long hashOf(BytesColumn.Reader cell) {
        byte[] bytes = cell.bytes();
        long hash = SEED + cell.length();
        int at = cell.offset();
        int end = at + cell.length();
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = GroupTable.mix(hash ^ Bytes.longAt(bytes, at));
        }
        long rest = 0;
        for (; at < end; at++) {
            rest = rest << Byte.SIZE | (bytes[at] & 0xFF);
        }
        return GroupTable.mix(hash) ^ rest;
    }
}
