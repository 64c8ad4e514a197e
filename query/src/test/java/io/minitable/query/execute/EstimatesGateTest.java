package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The {@link EstimatesGate} passes, and fails with each {@link EasedJudge} on the same draws. {@code -Dgate.draws} asks for more of them. */
class EstimatesGateTest {
    private static final int DRAWS = Integer.getInteger("gate.draws", 3);

    private static Map<String, Map<Object, List<Double>>> exact;

    @BeforeAll
    static void askTheSource(@TempDir Path directory) {
        exact = EstimatesGate.exactAnswers(directory);
    }

    static List<List<String>> sections() {
        return List.of(EstimatesGate.SECTIONS, EstimatesGate.HARD_SECTIONS);
    }

    @ParameterizedTest
    @MethodSource("sections")
    void theAnswersAreWithinTheLimits(List<String> sections, @TempDir Path directory) {
        List<String> verdicts = EstimatesGate.verdicts(sections, DRAWS, exact, directory);
        verdicts.forEach(System.out::println);
        assertThat(verdicts).isNotEmpty().allMatch(verdict -> verdict.startsWith("passes"));
    }

    @ParameterizedTest
    @EnumSource
    void anEasedJudgeBreaksOne(EasedJudge judge, @TempDir Path directory)
            throws IOException, ReflectiveOperationException {
        try (URLClassLoader system = judge.patch.plant(directory)) {
            var verdicts = (List<?>) system.loadClass(EstimatesGate.class.getName())
                    .getMethod("verdicts", List.class, int.class, Map.class, Path.class)
                    .invoke(null, List.of(judge.section), DRAWS, exact, directory);
            List<String> failures = verdicts.stream()
                    .map(String::valueOf)
                    .filter(verdict -> verdict.startsWith("FAILS"))
                    .toList();
            assertThat(failures)
                    .as("the failures among %s", verdicts)
                    .anyMatch(failure -> failure.contains(judge.limit));
            failures.forEach(failure -> System.out.println(judge + " " + failure));
        }
    }
}
