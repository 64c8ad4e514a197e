package io.minitable.query.execute;

import io.minitable.simulation.Patch;

/** A way to refuse less, as a change to the text of one production class. The {@link EstimatesGate} must fail with each. */
enum EasedJudge {
    INTERVALS_A_FIFTH_NARROWER(
            "intervals",
            "intervals that hold",
            "estimate.statistics.Counts",
            "+ normalQuantile /",
            "+ 0.8 * normalQuantile /"),
    NO_ALLOWANCE_FOR_OUTLIERS(
            "intervals",
            "intervals that hold",
            "estimate.statistics.Amounts",
            "public double sumHigh() {",
            "public double sumHigh() { if (true) return (values.sum() + 3 * Math.sqrt(values.squares())) / fraction;"),
    NO_TEST_OF_BIAS(
            "biased",
            "answered wrongly",
            "query.execute.FinalStep",
            "if (refusal.isPresent() && query.isExact()) {",
            "if (true) {"),
    TWICE_MAX_ERROR(
            "panels", "miss their limit", "query.execute.AutomaticRate", "this.maxError =", "this.maxError = 2 *"),
    NO_THOUGHT_OF_ABSENT_GROUPS(
            "panels", "far off", "estimate.AbsentGroups", "return scaling.isJudged() &&", "return false &&"),
    A_SAMPLES_MAXIMUM_FOR_THE_TABLES(
            "panels", "far off", "estimate.PartialAnswers", "if (!scaling.isJudged() ||", "if (scaling != null ||"),
    FOUR_TIMES_AS_ROUGH(
            "rough", "miss their limit", "query.execute.AutomaticRate", "this.roughest =", "this.roughest = 4 *"),
    ROUGH_CELLS_SHOWN(
            "rough",
            "miss their limit",
            "query.execute.AutomaticRate",
            "blanks.forEach((column, rows) ->",
            "Map.<Integer, BitSet>of().forEach((column, rows) ->"),
    ANY_FEW_CELLS_WILL_DO("rough", "far off", "query.execute.FigureErrors", "filter(_ -> isMostLeft &&", "filter(_ ->"),
    HALVES_IN_PLACE_OF_TAILS("rough", "miss their limit", "estimate.Exposure", "return OUTLIERS;", "return FEW_ROWS;"),
    HALVES_DESPITE_ABSENT_GROUPS(
            "rough", "far off", "estimate.GroupAggregates", "? Exposure.ABSENT_GROUPS", "? Exposure.OPERANDS"),
    SITES_OF_ANY_SIZE_AS_ROWS("sites", "off twofold", "estimate.Exposure", "return LARGE_SITES;", "return FEW_ROWS;"),
    HALVES_WITH_THE_NORMAL_QUANTILE(
            "halves",
            "that hold",
            "query.execute.HalfSamples",
            "OptionalDouble.of(MARGIN_IN_ERRORS *",
            "OptionalDouble.of(1.96 *");

    /** The section of the gate that catches it. */
    final String section;

    /** A part of the name of the limit that it breaks. Another might fail without it. */
    final String limit;

    @SuppressWarnings("ImmutableEnumChecker") // It is a record of texts.
    final Patch patch;

    EasedJudge(String section, String limit, String className, String right, String wrong) {
        this.section = section;
        this.limit = limit;
        this.patch = new Patch(className, right, wrong);
    }
}
