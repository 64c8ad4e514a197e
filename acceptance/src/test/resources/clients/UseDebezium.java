import io.debezium.connector.jdbc.JdbcSinkConnectorTask;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;

/** Gives the task of Debezium's JDBC sink records as Kafka Connect would. The arguments are the JDBC URL and the user. */
public class UseDebezium {
    private static final Schema KEY = SchemaBuilder.struct().field("id", Schema.INT64_SCHEMA).build();
    private static final Schema VALUE = SchemaBuilder.struct()
            .field("id", Schema.INT64_SCHEMA)
            .field("url", Schema.OPTIONAL_STRING_SCHEMA)
            .build();

    private static long offset;

    public static void main(String[] arguments) throws Exception {
        var task = new JdbcSinkConnectorTask();
        task.start(Map.of(
                "connection.url", arguments[0],
                "connection.username", arguments[1],
                "connection.password", "unused",
                "insert.mode", "upsert",
                "primary.key.mode", "record_key",
                "delete.enabled", "true",
                "schema.evolution", "basic"));
        try {
            task.put(List.of(change(1, "a"), change(2, "b"), change(3, "c")));
            task.put(List.of(change(1, "d"), change(2, null), change(9, null), change(3, null), change(3, "e")));
            // The task reports a failure at its next call.
            task.put(List.of());
        } finally {
            task.stop();
        }
    }

    /** Without a URL it is a delete. Without a schema too it would be a tombstone, which the sink skips. */
    private static SinkRecord change(long id, String url) {
        Struct value = url == null ? null : new Struct(VALUE).put("id", id).put("url", url);
        return new SinkRecord("sunk", 0, KEY, new Struct(KEY).put("id", id), VALUE, value, offset++);
    }
}
