package io.minitable.sample.store;

/**
 * Some signed rows, as the two clauses of a statement that reads them. A subquery would be simpler to use, but planning
 * it costs more than totalling a minute of changes.
 *
 * @param condition a conjunction
 * @param onlyAdded whether every row counts as added. Otherwise the rows have a {@code _sign}.
 */
public record SignedPart(String relation, String condition, boolean onlyAdded) {
    /** All the rows of a relation that has a {@code _sign}. */
    public static SignedPart of(String relation) {
        return new SignedPart(relation, KeyConditions.ALWAYS, false);
    }

    /** The FROM and WHERE clauses for those of the rows that meet a further conjunction. */
    public String where(String more) {
        return "FROM " + relation + " WHERE " + (condition.equals(KeyConditions.ALWAYS) ? "" : condition + " AND ")
                + more;
    }
}
