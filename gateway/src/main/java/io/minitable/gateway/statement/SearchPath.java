package io.minitable.gateway.statement;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.minitable.core.SqlState;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.sql.syntax.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Which schema a name means in a session. Queries, writes and definitions all ask here, so that they agree. */
public record SearchPath(SessionState session) {
    /** The schemas that exist among those in {@code search_path}. */
    public List<Schema> listed() {
        return Splitter.on(',')
                .splitToStream(session.settings().get(KnownSettings.SEARCH_PATH))
                .flatMap(entry -> Schema.named(schemaIn(entry.strip())).stream())
                .distinct()
                .toList();
    }

    private static String schemaIn(String entry) {
        return entry.startsWith("\"") ? CharMatcher.is('"').trimFrom(entry) : Ascii.toLowerCase(entry);
    }

    /** With the two that come first unless they are listed. */
    public List<Schema> visible() {
        return visible(!session.temporaries().isEmpty());
    }

    private List<Schema> visible(boolean withTemporary) {
        List<Schema> path = new ArrayList<>(listed());
        if (!path.contains(Schema.PG_CATALOG)) {
            path.addFirst(Schema.PG_CATALOG);
        }
        if (withTemporary && !path.contains(Schema.PG_TEMP)) {
            path.addFirst(Schema.PG_TEMP);
        }
        return path;
    }

    /** Where a name is looked for, in order. */
    public List<Schema> schemasFor(Name name) {
        return name.schema() == null
                ? visible(true)
                : Schema.named(name.schema()).stream().toList();
    }

    /**
     * The schema of the table or view that a name means. If only {@code public} can have it, that is the answer whether or not it does.
     *
     * @param exists is asked of the name in a lasting schema
     */
    public Optional<Schema> homeOf(Name name, Predicate<Schema> exists) {
        List<Schema> homes = schemasFor(name).stream()
                .filter(schema -> switch (schema) {
                    case PUBLIC -> true;
                    case PG_TEMP -> session.hasTemporary(name.name());
                    case PG_CATALOG, INFORMATION_SCHEMA, MINITABLE -> exists.test(schema);
                })
                .toList();
        return homes.stream()
                .filter(schema -> schema != Schema.PUBLIC || homes.size() == 1 || exists.test(schema))
                .findFirst();
    }

    /** The name of a new object, with the schema that it goes into. */
    public Name toCreate(Name name) {
        if (name.schema() != null) {
            return name;
        }
        return listed().stream()
                .findFirst()
                .map(schema -> new Name(schema.sqlName(), name.name()))
                .orElseThrow(() -> new SqlState("3F000")
                        .error("no schema has been selected to create in", "Put public into search_path."));
    }
}
