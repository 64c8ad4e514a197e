package io.minitable.estimate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How much of the figures of a ranking's winners is noise. Each group's noise is as likely to be high as low, but a ranking keeps
 * the high draws. By Stein's identity their sum is the density of the groups at the cut times their variance. So it is small where
 * the figures are spread far beyond their noise, and is all of the winners' lead where the groups are equal.
 *
 * @param shown the sum of the winners' figures, without their signs
 * @param ofOneRow the same sum, of the part of each figure that one of its group's sampled rows makes
 */
record Luck(double amount, double shown, double ofOneRow) {
    static final Luck NONE = new Luck(0, 0, 0);

    /** The density is smoothed over so many standard errors. {@code journal/rankings-and-lone-groups.md} has the trials. */
    private static final double BANDWIDTH = 0.7;

    /** A winner that leads the best loser by more standard errors did not need luck. */
    private static final double REACH = 4;

    /** No winner is taken to owe more standard errors to luck. */
    private static final double LUCKIEST = 3;

    /** A long tail gives each place a row or two, which is ordinary error, and has the notice about few rows where it matters. */
    private static final double ORDINARY_ROWS = 2;

    /** The groups that take so many places. */
    static List<Tie> first(List<Tie> all, double places) {
        List<Tie> winners = new ArrayList<>();
        double free = places;
        for (Tie tie : all.stream()
                .sorted(Comparator.comparingDouble(Tie::value).reversed())
                .toList()) {
            if (free > 0) {
                winners.add(new Tie(Math.min(free, tie.groups()), tie.value(), tie.variance(), tie.rows()));
            }
            free -= tie.groups();
        }
        return winners;
    }

    /** Of one ranking. Figures that are not finite owe nothing to luck. */
    static Luck of(List<Tie> ties, double places) {
        List<Tie> all =
                ties.stream().filter(tie -> Double.isFinite(tie.value())).toList();
        List<Tie> winners = first(all, places);
        double shown = Tie.sum(winners, tie -> Math.abs(tie.value()));
        double ofOneRow = Tie.sum(winners, tie -> tie.rows() == 0 ? 0 : Math.abs(tie.value()) / tie.rows());
        if (Tie.sum(all, _ -> 1) <= places) {
            return new Luck(0, shown, ofOneRow);
        }
        Tie loser = first(all, places + 1).getLast();
        double atCut = Tie.sum(all, tie -> weightAt(loser.value(), tie)) - weightAt(loser.value(), loser);
        double most = Tie.sum(winners, tie -> {
            // A group whose sampled rows all agree, such as one with no failure, shows no noise of its own.
            double error = tie.error() == 0 ? loser.error() : tie.error();
            double largest = tie.value() > 0 ? Math.min(tie.value(), LUCKIEST * error) : LUCKIEST * error;
            return tie.value() - loser.value() > REACH * error ? 0 : largest;
        });
        return new Luck(Math.min(atCut, most), shown, ofOneRow);
    }

    /** A group's variance times the density that it adds at the cut. */
    private static double weightAt(double cut, Tie tie) {
        double width = BANDWIDTH * tie.error();
        return width == 0
                ? 0
                : tie.variance()
                        * Math.exp(-Math.pow((tie.value() - cut) / width, 2) / 2)
                        / (width * Math.sqrt(2 * Math.PI));
    }

    Luck plus(Luck other) {
        return new Luck(amount + other.amount, shown + other.shown, ofOneRow + other.ofOneRow);
    }

    /** Whether it makes over this share of the figures. Luck that cannot be measured does. */
    boolean exceeds(double tolerance) {
        return Double.isNaN(amount) || amount > tolerance * shown + ORDINARY_ROWS * ofOneRow;
    }
}
