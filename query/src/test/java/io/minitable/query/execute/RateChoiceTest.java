package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Rate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateChoiceTest {
    @ParameterizedTest
    @CsvSource({
        "0.04, 900, 600, ENOUGH",
        "0.04, 900, 500, IN_DOUBT",
        "0.04, 900, 100, TOO_ROUGH",
        "0.04, 900, 0, IN_DOUBT",
        "0.052, 900, 1100, TOO_ROUGH",
        "0.052, 900, 1300, IN_DOUBT",
        "0.052, 900, 2000, ENOUGH",
        "0.9, 10, 20, TOO_ROUGH",
        "0.9, 10, 40, IN_DOUBT",
        "Infinity, 100, 110, TOO_ROUGH",
        "Infinity, 100, 100000, IN_DOUBT",
        "0, 0, 0, ENOUGH",
        "0, 0, 3, IN_DOUBT"
    })
    void aTrialIsRepeatedOnlyWhereTheRowsLeaveADoubt(
            double error, long rowsThen, long rowsNow, RateChoice.Verdict verdict) {
        var measured = new Precision(Precision.Kind.MEASURED, error, error, rowsThen, false);

        assertThat(new RateChoice(Rate.parse("1%"), measured, false, 0).judge(rowsNow, 0.05, true))
                .isEqualTo(verdict);
    }
}
