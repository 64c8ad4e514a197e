package io.minitable.sql.tree;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;

/** Hands out the variables of one statement, to the binder and then to whoever rewrites its tree. */
public final class Variables {
    /** Beyond the variables of any statement, whose parts are counted and limited. */
    private static final int FIRST_FOR_EMITTER = 1_000_000_000;

    private int nextId;

    /** For the last rewrites of a finished plan, whose variables never leave the SQL that is printed from it. */
    public static Variables forEmitter() {
        var variables = new Variables();
        variables.nextId = FIRST_FOR_EMITTER;
        return variables;
    }

    /** For a rewrite that comes between a finished plan and the emitter. */
    public static Variables forExecution() {
        var variables = new Variables();
        variables.nextId = FIRST_FOR_EMITTER / 4 * 3;
        return variables;
    }

    /** For splitting a finished plan among the owners of partitions, which comes before that. */
    public static Variables forPartitions() {
        var variables = new Variables();
        variables.nextId = FIRST_FOR_EMITTER / 8 * 5;
        return variables;
    }

    /** One whose variables differ from all that this one and its copies will give. */
    public Variables apart() {
        var variables = new Variables();
        variables.nextId = FIRST_FOR_EMITTER / 2;
        return variables;
    }

    /** Goes on from the same point by itself. */
    public Variables copy() {
        var copy = new Variables();
        copy.nextId = nextId;
        return copy;
    }

    public Variable create(String name, SqlType type) {
        return new Variable(nextId++, name, type);
    }

    public Binding bind(String name, Scalar value) {
        return new Binding(create(name, value.type()), value);
    }
}
