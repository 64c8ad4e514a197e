package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadmeTest {
    @Test
    void theExampleWorksWhenItIsPastedWhole() throws Exception {
        String example = Files.readString(TestCluster.ROOT.resolve("README.md"))
                .replaceFirst("(?s).*?```sql(.*?)```.*", "$1")
                .replace("docs", "readme_docs");
        List<String> statements = List.of(example.strip().split(";"));

        try (Connection connection = TestCluster.shared().connect();
                Statement statement = connection.createStatement()) {
            for (String sql : statements.subList(0, statements.size() - 1)) {
                statement.execute(sql);
            }
            assertThat(TestCluster.query(connection, statements.getLast()))
                    .extracting(List::getFirst)
                    .containsExactlyInAnyOrder("eng", "deu");
        }
    }
}
