package io.minitable.vector.scan;

/** Turns instants into the local times of one region, or back. */
record ZoneShift(Expression operand, ZoneOffsets offsets) implements Expression {
    @Override
    public Vector evaluate(Selection batch) {
        return offsets.shift(operand.evaluate(batch));
    }

    @Override
    public Expression index() {
        return operand.index();
    }
}
