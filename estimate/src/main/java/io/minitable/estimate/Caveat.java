package io.minitable.estimate;

/** What an analyst must know to read a sample's answer rightly. Each is sent as a notice. */
public enum Caveat {
    EXTREMES("MIN and MAX are the sample's: the table's may be more extreme"),
    AT_EXTREME("the rows that a MIN, a MAX or one row picks are those at the sample's, which may not be the table's"),
    EVERY("bool_and and bool_or see only the sampled rows: an exception may lie outside the sample"),
    LIST("the list has only the sampled rows' values: rare ones may be missing"),
    RARE_GROUPS(
            "groups and values that are too rare to be sampled are missing, from listings and from aggregates of groups"),
    TOP_ROWS("these are the sample's first rows in this order: most of the table's true first rows are not sampled"),
    SITES("these are the rows of the sampled sites: each of those is whole, and all other sites are missing"),
    SITE_TOTALS(
            "a total or an average over sampled sites lacks most of the largest sites, and can be far off; selected without its bounds, it is NULL in a group where those are not within twofold; see minitable_low() and minitable_high()"),
    SITE_COUNTS(
            "a distinct count of sites that is selected without its bounds is NULL in a group where those are not within twofold; see minitable_low() and minitable_high()"),
    NO_ROW_SAMPLE(
            "a bound over sampled sites is NULL: only a sample of the table's rows can show how large its other sites are, and it has none"),
    POSITIONS("row numbers, ranks and window frames count only the sampled rows"),
    NEIGHBOURS("lag and lead see only the groups that have sampled rows: rare groups may be missing"),
    DISTINCT(
            "count(DISTINCT) is extrapolated, and is rough when most sampled values occur once; selected without its bounds, it is NULL in a group where those are not within twofold; see minitable_low() and minitable_high()"),
    OUTLIERS(
            "the bounds of a sum or an average allow for each group's part of the source's largest values, and for its share of the outliers beyond those"),
    NO_TAIL(
            "a bound of a sum or an average is NULL: the tablet servers have not reported a column's largest values as they were at this watermark; ask again shortly, at the current watermark"),
    UNKNOWN_TAIL(
            "a bound of a sum or an average is NULL: its argument may have outliers that no numeric column of the table shows; store it as a column, or limit it with least()"),
    REPEATED_ELEMENTS(
            "a bound of a group of elements is NULL: a row outside the sample may repeat one any number of times; count distinct primary keys instead");

    private final String notice;

    Caveat(String notice) {
        this.notice = notice;
    }

    public String notice() {
        return notice;
    }
}
