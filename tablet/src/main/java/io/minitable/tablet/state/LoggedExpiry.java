package io.minitable.tablet.state;

import io.minitable.protocol.ExpiryRule;
import io.minitable.protocol.KnownColumns;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;

/**
 * What a tablet's record says about expiry. A delete of an expired row names its rule, and does nothing once the log has another.
 * {@code ALTER TABLE} waits for that entry, so after it no row expires by the old rule, whatever a leader still has in hand.
 */
public final class LoggedExpiry {
    private LoggedExpiry() {}

    /** A tablet logs no columns until its table is first altered, and so has the rule that the table was made with. */
    public static boolean allows(TabletRecord record, ExpiryRule rule) {
        return !record.hasColumns() || ruleOf(record.getColumns()).equals(rule);
    }

    /** A sweep may end after its rule. Its mark would let that rule skip its first wait, if it were set again. */
    static boolean takesMarkOf(TabletRecord record, TabletCommand command) {
        return command.hasExpiryMark()
                && (!command.getMarkNeedsRule()
                        || allows(record, command.getExpiryMark().getRule()));
    }

    /** The record with newer columns. Under a new rule it has no mark, so that the first sweep waits a whole interval. */
    static TabletRecord withColumns(TabletRecord record, KnownColumns columns) {
        TabletRecord.Builder next = record.toBuilder().setColumns(columns);
        if (!ruleOf(columns).equals(record.getExpiryMark().getRule())) {
            next.clearExpiryMark();
        }
        // Controllers that were restored from old disks must not bring back a rule that a user has since changed.
        if (columns.getAlteredVersion() < record.getColumns().getAlteredVersion() && !allows(record, ruleOf(columns))) {
            next.getColumnsBuilder().getSchemaBuilder().clearExpiry();
        }
        return next.build();
    }

    private static ExpiryRule ruleOf(KnownColumns columns) {
        return columns.getSchema().getExpiry();
    }
}
