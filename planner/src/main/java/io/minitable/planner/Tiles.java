package io.minitable.planner;

import static io.minitable.sql.function.Scalars.call;

import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;

/**
 * The arithmetic of {@code ntile}, on {@code bigint}s. Rows and tiles are numbered from 0. The first tiles have one row more than the
 * others: 10 rows in 4 tiles start at the rows 0, 3, 6 and 8.
 */
record Tiles(Scalar rowCount, Scalar tileCount) {
    private static final Scalar ONE = Numbers.whole(1);

    /** The set of the tiles that have some of the rows from {@code start} to just before {@code end}. */
    Scalar between(Scalar start, Scalar end) {
        return call("generate_series", tileOf(start), tileOf(call("-", end, ONE)));
    }

    /** How many of those rows a tile has. */
    Scalar rowsIn(Scalar tile, Scalar start, Scalar end) {
        return call("-", call("least", end, startOf(call("+", tile, ONE))), call("greatest", start, startOf(tile)));
    }

    private Scalar startOf(Scalar tile) {
        return call("+", call("*", tile, size()), call("least", tile, largeTiles()));
    }

    private Scalar tileOf(Scalar row) {
        Scalar largeSize = call("+", size(), ONE);
        return Numbers.choice(
                call("<", row, call("*", largeTiles(), largeSize)),
                call("/", row, largeSize),
                call("/", call("-", row, largeTiles()), call("greatest", size(), ONE)));
    }

    private Scalar size() {
        return call("/", rowCount, tileCount);
    }

    private Scalar largeTiles() {
        return call("%", rowCount, tileCount);
    }
}
