package io.minitable.core;

/**
 * The collation of a text column. All of them sort by code point, so keys and samples do not depend on it. It only says which characters
 * are letters and have cases: {@code lower('É')} is {@code 'É'} under {@link #C}.
 */
public enum Collation {
    /** That of the C library's locale C.UTF-8. */
    DEFAULT("default", 100),
    /** Also called {@code POSIX} and {@code ucs_basic}. */
    C("C", 950),
    PG_C_UTF8("pg_c_utf8", 811);

    private final String sqlName;
    private final long oid;

    Collation(String sqlName, long oid) {
        this.sqlName = sqlName;
        this.oid = oid;
    }

    public String sqlName() {
        return sqlName;
    }

    /** As in PostgreSQL's {@code pg_collation}. */
    public long oid() {
        return oid;
    }
}
