package io.minitable.sql.parse;

import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement.AlterSystem;
import io.minitable.sql.syntax.Statement.Begin;
import io.minitable.sql.syntax.Statement.Commit;
import io.minitable.sql.syntax.Statement.Control;
import io.minitable.sql.syntax.Statement.DeclareCursor;
import io.minitable.sql.syntax.Statement.Fetch;
import io.minitable.sql.syntax.Statement.Rollback;
import io.minitable.sql.syntax.Statement.RollbackToSavepoint;
import io.minitable.sql.syntax.Statement.SetSetting;
import io.minitable.sql.syntax.Statement.SetTransaction;
import io.minitable.sql.syntax.Statement.TransactionModes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the statements about settings, transactions and cursors, after their first word. */
final class ControlParser {
    private final Tokens tokens;
    private final QueryParser queries;

    ControlParser(Tokens tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    Control set() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new SetTransaction(modes(), true);
        }
        boolean local = !tokens.accept("session") && tokens.accept("local");
        tokens.refuse("SET", "role", "authorization", "constraints");
        if (tokens.accept("transaction")) {
            return new SetTransaction(modes(), false);
        } else if (tokens.accept("time", "zone")) {
            if (tokens.at("interval")) {
                throw Errors.unsupported(
                        "SET TIME ZONE INTERVAL", "Give the hours east of Greenwich: SET TIME ZONE 5.5.");
            }
            return new SetSetting("timezone", tokens.accept("local") ? null : value(), local);
        } else if (tokens.accept("names")) {
            return new SetSetting("client_encoding", value(), local);
        } else if (tokens.accept("schema")) {
            return new SetSetting("search_path", value(this::schema), local);
        }
        String name = settingName();
        tokens.expectAny("to", "=");
        return new SetSetting(name, name.equalsIgnoreCase("search_path") ? value(this::schema) : value(), local);
    }

    AlterSystem alterSystem() {
        if (tokens.expectAny("set", "reset").equals("reset")) {
            return new AlterSystem(tokens.accept("all") ? null : settingName(), null);
        }
        String name = settingName();
        tokens.expectAny("to", "=");
        return new AlterSystem(name, value());
    }

    String settingName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        } else if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        } else if (tokens.accept("session", "authorization")) {
            return "session_authorization";
        }
        return String.join(".", tokens.dottedAfter(tokens.label()));
    }

    private @Nullable String value() {
        return value(this::valuePart);
    }

    private @Nullable String value(Supplier<String> part) {
        return tokens.accept("default") ? null : String.join(", ", tokens.list(part));
    }

    /** The names in the setting's text are folded as it is read, so one with capitals needs its quotes there too. */
    private String schema() {
        String name = valuePart();
        return name.matches("[^\",A-Z]*[A-Z][^\",]*") ? '"' + name + '"' : name;
    }

    private String valuePart() {
        if (tokens.atAny("-", "+")) {
            return tokens.next().text() + tokens.expect(Kind.NUMBER);
        }
        return tokens.at(Kind.STRING) || tokens.at(Kind.NUMBER) ? tokens.next().text() : tokens.label();
    }

    Control begin(String tag) {
        tokens.acceptAny("work", "transaction");
        return new Begin(modes(), tag);
    }

    private TransactionModes modes() {
        String isolation = null;
        Boolean readOnly = null;
        while (!tokens.atStatementEnd()) {
            if (tokens.accept("isolation", "level")) {
                isolation = switch (tokens.expectAny("serializable", "repeatable", "read")) {
                    case "repeatable" -> "repeatable " + tokens.expectAny("read");
                    case "read" -> "read " + tokens.expectAny("committed", "uncommitted");
                    default -> "serializable";
                };
            } else if (tokens.accept("read")) {
                readOnly = tokens.expectAny("only", "write").equals("only");
            } else if (!tokens.accept("not", "deferrable")) {
                tokens.expectAny("deferrable", ",");
            }
        }
        return new TransactionModes(isolation, readOnly);
    }

    Control end(boolean commit) {
        tokens.acceptAny("work", "transaction");
        if (!commit && tokens.accept("to")) {
            return new RollbackToSavepoint(savepoint());
        }
        if (tokens.at("and", "chain") || tokens.at("prepared")) {
            throw Errors.unsupported("a chained or prepared transaction");
        }
        tokens.accept("and", "no", "chain");
        return commit ? new Commit() : new Rollback();
    }

    String savepoint() {
        tokens.accept("savepoint");
        return tokens.identifier();
    }

    Control declare() {
        String name = tokens.identifier();
        boolean binary = false;
        while (!tokens.accept("cursor")) {
            tokens.refuse("a cursor with", "scroll");
            binary |= !tokens.accept("no", "scroll")
                    && tokens.expectAny("binary", "insensitive", "asensitive").equals("binary");
        }
        boolean hold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        int start = tokens.position();
        var query = queries.query();
        return new DeclareCursor(name, binary, hold, query, tokens.position() - start);
    }

    Control fetch(boolean move) {
        tokens.refuse("fetching", "prior", "first", "last", "absolute", "relative", "backward");
        tokens.acceptAny("next", "forward");
        long rows =
                tokens.accept("all") ? Long.MAX_VALUE : tokens.at(Kind.NUMBER) || tokens.at("-") ? tokens.integer() : 1;
        if (rows < 0) {
            throw Errors.unsupported("fetching backward");
        }
        tokens.acceptAny("from", "in");
        return new Fetch(tokens.identifier(), rows, move);
    }

    @Nullable
    String nameOrAll() {
        return tokens.accept("all") ? null : tokens.identifier();
    }
}
