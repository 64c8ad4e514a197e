package io.minitable.gateway.write;

import org.jspecify.annotations.Nullable;

/**
 * One statement whose changes are {@linkplain SpooledRows held}. Outside a block, the commit runs it again on each row that a rival has
 * changed, which may change its count.
 */
final class HeldStatement {
    final int number;
    final Sender.Revision revision;

    /** How many rows it has changed, as far as is known. */
    long rows;

    /** Hears what each change that is made again has come to, if RETURNING needs that. */
    @Nullable
    RevisedChanges revised;

    HeldStatement(int number, Sender.Revision revision) {
        this.number = number;
        this.revision = revision;
    }
}
