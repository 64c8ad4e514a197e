package io.minitable.sql.estimate;

import io.minitable.core.Rate;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The weight of a sampled row in one query, and a record of what was estimated with it. */
final class Scaling {
    private final Variables variables;
    private final Rate rate;
    private final BigDecimal weight;
    private final boolean rounds;
    private final Inquiry inquiry;
    private final Set<String> steps = new LinkedHashSet<>();
    private final Set<Caveat> caveats = EnumSet.noneOf(Caveat.class);
    private boolean addsTotals;

    /** Totals are left as floating-point numbers, whatever their type, unless this {@code rounds}. */
    Scaling(Variables variables, Rate rate, Inquiry inquiry, boolean rounds) {
        this.variables = variables;
        this.rate = rate;
        this.weight =
                BigDecimal.ONE.divide(rate.fraction(), MathContext.DECIMAL64).stripTrailingZeros();
        this.inquiry = inquiry;
        this.rounds = rounds;
    }

    Variables variables() {
        return variables;
    }

    Rate rate() {
        return rate;
    }

    Scalar fraction() {
        return Numbers.real(rate.fraction().doubleValue());
    }

    Meaning.OneRow oneRow() {
        return new Meaning.OneRow(1, weight.doubleValue(), 0);
    }

    /** The Horvitz–Thompson estimate of a total, given the sample's. */
    Scalar scale(String name, Scalar total) {
        steps.add(name + " is multiplied by " + weight.toPlainString());
        Scalar product = Numbers.scaled(total, weight);
        return rounds ? Numbers.stored(product, total.type()) : product;
    }

    private boolean isWeightWhole() {
        return weight.scale() <= 0;
    }

    Inquiry inquiry() {
        return inquiry;
    }

    void note(String step) {
        steps.add(step);
    }

    void note(Caveat caveat) {
        caveats.add(caveat);
    }

    /** Notes an aggregate of sampled rows that is not scaled. */
    void noteUnscaled(String name) {
        switch (name) {
            case "min", "max" -> caveats.add(Caveat.EXTREMES);
            case "bool_and", "bool_or", "every", "bit_and", "bit_or" -> caveats.add(Caveat.EVERY);
            case String _ when ScaleAggregates.LISTS.contains(name) -> caveats.add(Caveat.LIST);
            default -> {}
        }
        steps.add(name + (name.equals("min") || name.equals("max") ? " is the sample's" : " is not scaled"));
    }

    void noteSumOfTotals() {
        addsTotals = true;
    }

    /** At 40%, groups of one row would each be rounded from 2.5, and their sum be off by a fifth. */
    boolean wouldRoundTwice() {
        return addsTotals && !isWeightWhole();
    }

    Set<Caveat> caveats() {
        return Collections.unmodifiableSet(caveats);
    }

    List<String> steps() {
        return List.copyOf(steps);
    }
}
