import java.sql.Connection;
import java.sql.DriverManager;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/** Writes and reads through Spark's JDBC source, with no option that is for Minitable. The argument is the JDBC URL. */
public class UseSpark {
    private static final long ROWS = 10_000;
    private static final int TABLETS = 1_000;
    private static final Properties NONE = new Properties();

    /** Fails a task's first attempt, after that has sent several batches. */
    public static class FailOnce implements UDF1<Long, Long> {
        @Override
        public Long call(Long id) {
            if (id == ROWS - 1 && TaskContext.get().attemptNumber() == 0) {
                throw new IllegalStateException("a planned failure");
            }
            return id;
        }
    }

    public static void main(String[] arguments) throws Exception {
        String url = arguments[0];
        Thread.currentThread().setContextClassLoader(UseSpark.class.getClassLoader());
        try (Connection sql = DriverManager.getConnection(url);
                SparkSession spark = SparkSession.builder()
                        .master("local[2,2]")
                        .config("spark.driver.host", "127.0.0.1")
                        .config("spark.ui.enabled", false)
                        .config("spark.log.level", "ERROR")
                        .getOrCreate()) {
            spark.udf().register("fail_once", new FailOnce(), DataTypes.LongType);

            rows(spark, 100, "id").write().jdbc(url, "spark_made", NONE);
            rows(spark, ROWS, "fail_once(id)").write().mode("overwrite").jdbc(url, "spark_made", NONE);
            require(spark.read().jdbc(url, "spark_made", NONE), rows(spark, ROWS, "id"));

            String splits = LongStream.range(1, TABLETS)
                    .mapToObj(tablet -> Long.toString(tablet * ROWS / TABLETS))
                    .collect(Collectors.joining(","));
            sql.createStatement()
                    .execute("CREATE TABLE spark_keyed (id bigint PRIMARY KEY, url text, price numeric(9,2), seen timestamp)"
                            + " WITH (tablet_splits = '{" + splits + "}')");
            rows(spark, 100, "id").write().mode("append").jdbc(url, "spark_keyed", NONE);
            rows(spark, ROWS, "fail_once(id)").write().mode("append").jdbc(url, "spark_keyed", NONE);
            require(spark.read().jdbc(url, "spark_keyed", "id", 0, ROWS, 8, NONE), rows(spark, ROWS, "id"));
            sql.createStatement().execute("DROP TABLE spark_keyed");

            rows(spark, 10, "id").write().mode("overwrite").option("truncate", true).jdbc(url, "spark_made", NONE);
            require(spark.read().jdbc(url, "spark_made", NONE), rows(spark, 10, "id"));
        }
    }

    private static Dataset<Row> rows(SparkSession spark, long count, String id) {
        return spark.range(0, count, 1, 2)
                .selectExpr(
                        id + " AS id",
                        "'com.example/' || id AS url",
                        "CAST(id / 4 AS decimal(9,2)) AS price",
                        "timestamp_seconds(id) AS seen");
    }

    private static void require(Dataset<Row> read, Dataset<Row> written) {
        if (!text(read).equals(text(written))) {
            throw new AssertionError("the " + read.count() + " rows that were read are not those that were written");
        }
    }

    private static String text(Dataset<Row> rows) {
        return rows.collectAsList().stream().map(Row::toString).sorted().collect(Collectors.joining());
    }
}
