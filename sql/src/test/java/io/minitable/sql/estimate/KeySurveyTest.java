package io.minitable.sql.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySurveyTest {
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "12, true", "500, true"})
    void valuesThatAllDifferAreUniqueOnlyIfThereAreEnough(long rows, boolean areUnique) {
        Object[] survey = {rows, rows, 1L, rows};

        assertThat(KeySurvey.findsLoneRows(survey, 1, OptionalLong.of(1))).isEqualTo(areUnique);
    }
}
