package io.minitable.sql.parse;

import io.minitable.core.Collation;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.parse.ExpressionParser.Level;
import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.Statement.AddColumn;
import io.minitable.sql.syntax.Statement.AddPrimaryKey;
import io.minitable.sql.syntax.Statement.AlterRole;
import io.minitable.sql.syntax.Statement.AlterTable;
import io.minitable.sql.syntax.Statement.Alteration;
import io.minitable.sql.syntax.Statement.ColumnDefinition;
import io.minitable.sql.syntax.Statement.CreateRole;
import io.minitable.sql.syntax.Statement.CreateTable;
import io.minitable.sql.syntax.Statement.CreateView;
import io.minitable.sql.syntax.Statement.Definition;
import io.minitable.sql.syntax.Statement.DropColumn;
import io.minitable.sql.syntax.Statement.DropDefault;
import io.minitable.sql.syntax.Statement.DropNotNull;
import io.minitable.sql.syntax.Statement.DropRole;
import io.minitable.sql.syntax.Statement.DropTable;
import io.minitable.sql.syntax.Statement.DropView;
import io.minitable.sql.syntax.Statement.GrantRole;
import io.minitable.sql.syntax.Statement.Rename;
import io.minitable.sql.syntax.Statement.RenameColumn;
import io.minitable.sql.syntax.Statement.ResetOptions;
import io.minitable.sql.syntax.Statement.RoleOptions;
import io.minitable.sql.syntax.Statement.SetDefault;
import io.minitable.sql.syntax.Statement.SetOptions;
import io.minitable.sql.syntax.Statement.SetRoleSetting;
import io.minitable.sql.syntax.Statement.SetSetting;
import io.minitable.sql.syntax.Statement.TableOption;
import io.minitable.sql.syntax.Statement.Truncate;
import io.minitable.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Parses the statements that define tables, views and roles, after their first word. */
final class DefinitionParser {

    private final Tokens tokens;
    private final ControlParser controls;
    private final QueryParser queries;

    DefinitionParser(Tokens tokens, QueryParser queries, ControlParser controls) {
        this.controls = controls;
        this.tokens = tokens;
        this.queries = queries;
    }

    Definition create() {
        boolean isScoped = tokens.acceptAny("local", "global");
        boolean replace = !isScoped && tokens.accept("or", "replace");
        if (tokens.acceptAny("temp", "temporary")) {
            if (tokens.accept("view")) {
                return createView(temporary(tokens.name()), replace);
            } else if (replace || !tokens.accept("table")) {
                throw unsupported("CREATE TEMPORARY");
            }
            return createTable(true);
        } else if (isScoped) {
            throw tokens.unexpected();
        } else if (!replace && tokens.accept("table")) {
            return createTable(false);
        }
        if (tokens.accept("view")) {
            return createView(tokens.name(), replace);
        } else if (tokens.accept("function")) {
            return new FunctionParser(tokens, queries).create(replace);
        } else if (replace) {
            throw unsupported("CREATE OR REPLACE");
        }
        expectRole("CREATE");
        return new CreateRole(tokens.identifier(), roleOptions());
    }

    Definition drop() {
        if (tokens.accept("table")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new DropTable(tokens.list(tokens::name), ifExists, cascade());
        } else if (tokens.accept("view")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new DropView(tokens.list(tokens::name), ifExists, cascade());
        } else if (tokens.accept("function")) {
            return new FunctionParser(tokens, queries).drop();
        }
        expectRole("DROP");
        boolean ifExists = tokens.accept("if", "exists");
        return new DropRole(tokens.list(tokens::identifier), ifExists);
    }

    Definition truncate() {
        tokens.accept("table");
        tokens.accept("only");
        List<Name> tables = tokens.list(tokens::name);
        // There are no sequences or foreign keys, so the trailing options change nothing.
        if (tokens.acceptAny("restart", "continue")) {
            tokens.expect("identity");
        }
        tokens.acceptAny("cascade", "restrict");
        return new Truncate(tables);
    }

    Definition alter() {
        if (tokens.accept("system")) {
            return controls.alterSystem();
        }
        boolean view = tokens.accept("view");
        if (!view && !tokens.accept("table")) {
            expectRole("ALTER");
            return alterRole(tokens.identifier());
        }
        boolean ifExists = tokens.accept("if", "exists");
        tokens.accept("only");
        Name table = tokens.name();
        if (tokens.accept("rename", "to")) {
            return new Rename(table, ifExists, tokens.identifier(), view);
        } else if (view) {
            throw Errors.unsupported(
                    "ALTER VIEW other than RENAME TO", "Use CREATE OR REPLACE VIEW, or drop it and create it again.");
        } else if (!tokens.accept("rename")) {
            return new AlterTable(table, ifExists, inPostgresOrder(tokens.list(this::alteration)));
        }
        tokens.refuse("ALTER TABLE RENAME", "constraint");
        tokens.accept("column");
        String column = tokens.identifier();
        tokens.expect("to");
        return new AlterTable(table, ifExists, List.of(new RenameColumn(column, tokens.identifier())));
    }

    /** PostgreSQL first drops, then adds columns, and then sets defaults and options, in whatever order they are written. */
    private static List<Alteration> inPostgresOrder(List<Alteration> written) {
        return written.stream()
                .sorted(Comparator.comparingInt(each -> switch (each) {
                    case DropColumn _, DropDefault _, DropNotNull _ -> 0;
                    case AddColumn _ -> 1;
                    default -> 2;
                }))
                .toList();
    }

    private Alteration alteration() {
        if (tokens.accept("drop")) {
            tokens.refuse("ALTER TABLE DROP", "constraint");
            tokens.accept("column");
            boolean ifExists = tokens.accept("if", "exists");
            return new DropColumn(tokens.identifier(), ifExists, cascade());
        } else if (tokens.accept("alter")) {
            tokens.refuse("ALTER TABLE ALTER", "constraint");
            tokens.accept("column");
            return alterColumn(tokens.identifier());
        } else if (tokens.accept("set")) {
            if (!tokens.at("(")) {
                throw unsupported("ALTER TABLE SET");
            }
            return new SetOptions(tokens.parenthesizedList(this::tableOption));
        } else if (tokens.accept("reset")) {
            return new ResetOptions(tokens.parenthesizedList(tokens::identifier));
        } else if (!tokens.accept("add")) {
            throw unsupported("ALTER TABLE");
        }
        boolean isNamed = tokens.at("constraint");
        skipConstraintName();
        if (tokens.accept("primary", "key")) {
            tokens.refuse("ADD PRIMARY KEY", "using");
            return new AddPrimaryKey(tokens.parenthesizedList(tokens::identifier));
        }
        tokens.refuse("ALTER TABLE ADD", "unique", "check", "foreign");
        if (isNamed) {
            throw unsupported("ALTER TABLE ADD");
        }
        tokens.accept("column");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        List<String> key = new ArrayList<>();
        ColumnDefinition column = column(key);
        if (!key.isEmpty()) {
            throw multipleKeys();
        }
        return new AddColumn(column, ifNotExists);
    }

    private Alteration alterColumn(String column) {
        if (tokens.accept("set", "default")) {
            return new SetDefault(column, tokens.textOf(queries.expressions()::expression));
        } else if (tokens.accept("drop", "default")) {
            return new DropDefault(column);
        } else if (tokens.accept("drop", "not", "null")) {
            return new DropNotNull(column);
        }
        throw Errors.unsupported(
                "ALTER COLUMN other than SET DEFAULT, DROP DEFAULT and DROP NOT NULL",
                "Add a new column, fill it with UPDATE, drop the old one, and rename the new one.");
    }

    private Definition createView(Name view, boolean replace) {
        List<String> columns = tokens.optionalColumnList();
        tokens.refuse("CREATE VIEW", "with");
        tokens.expect("as");
        String sql = tokens.textOf(queries::query);
        tokens.refuse("CREATE VIEW", "with");
        return new CreateView(view, replace, columns, sql);
    }

    Definition grant(boolean revoke) {
        if (tokens.accept("create", "on", "schema")
                || tokens.accept("usage", ",", "create", "on", "schema")
                || tokens.accept("all", "on", "schema")
                || tokens.accept("all", "privileges", "on", "schema")) {
            String schema = tokens.identifier();
            if (!schema.equals("public")) {
                throw new SqlState("3F000").error("schema \"" + schema + "\" cannot hold tables");
            }
            tokens.expect(revoke ? "from" : "to");
            return new Statement.GrantCreate(tokens.list(tokens::identifier), revoke);
        }
        String role = tokens.label();
        if (!tokens.accept(revoke ? "from" : "to")) {
            throw Errors.unsupported(
                    "a privilege on an object",
                    "Grant CREATE ON SCHEMA public, or one of the roles analyst, writer and admin.");
        }
        return new GrantRole(role, tokens.identifier(), revoke);
    }

    private boolean cascade() {
        return !tokens.accept("restrict") && tokens.accept("cascade");
    }

    private void expectRole(String verb) {
        if (!tokens.acceptAny("role", "user")) {
            throw unsupported(verb);
        }
    }

    private MinitableException unsupported(String context) {
        return Errors.unsupported(context + " " + tokens.expect(Kind.WORD).toUpperCase(Locale.ROOT));
    }

    private static Name temporary(Name table) {
        if (table.schema() != null && !table.schema().equals(Name.TEMPORARY)) {
            throw SqlState.INVALID_TABLE_DEFINITION.error("cannot create temporary relation in non-temporary schema");
        }
        return new Name(Name.TEMPORARY, table.name());
    }

    private void onCommit() {
        if (!tokens.accept("on", "commit", "preserve", "rows") && tokens.at("on", "commit")) {
            throw Errors.unsupported("ON COMMIT other than PRESERVE ROWS", "Drop the table when you are done.");
        }
    }

    private Definition createTableAs(Name table, boolean ifNotExists) {
        List<String> columns = tokens.optionalColumnList();
        onCommit();
        tokens.expect("as");
        tokens.refuse("CREATE TABLE AS", "execute");
        Query query = queries.query();
        boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
        return new Statement.CreateTableAs(table, ifNotExists, columns, query, withData);
    }

    private Definition createTable(boolean isTemporary) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        Name table = isTemporary ? temporary(tokens.name()) : tokens.name();
        if (tokens.atAny("as", "on")
                || (tokens.at("(")
                        && !tokens.peek(1).is(")")
                        && (tokens.peek(2).is(",") || tokens.peek(2).is(")")))) {
            return createTableAs(table, ifNotExists);
        }
        tokens.refuse("CREATE TABLE", "with", "partition", "of");
        List<ColumnDefinition> columns = new ArrayList<>();
        List<String> key = new ArrayList<>();
        tokens.expect("(");
        for (boolean more = !tokens.at(")"); more; more = tokens.accept(",")) {
            skipConstraintName();
            tokens.refuse("CREATE TABLE with", "unique", "check", "foreign", "like");
            if (tokens.accept("primary", "key")) {
                declareKey(key, tokens.parenthesizedList(tokens::identifier));
            } else {
                columns.add(column(key));
            }
        }
        tokens.expect(")");
        List<TableOption> options = tokens.accept("with") ? tokens.parenthesizedList(this::tableOption) : List.of();
        onCommit();
        tokens.refuse("CREATE TABLE", "partition", "inherits", "tablespace", "using");
        return new CreateTable(table, ifNotExists, columns, key, options);
    }

    private TableOption tableOption() {
        String name = tokens.identifier();
        tokens.expect("=");
        return new TableOption(name, tokens.next().text());
    }

    private ColumnDefinition column(List<String> key) {
        String name = tokens.identifier();
        TypeName type = TypeParser.parse(tokens);
        boolean notNull = false;
        String defaultSql = null;
        String generatedSql = null;
        Collation collation = null;
        while (true) {
            skipConstraintName();
            tokens.refuse("a column with", "unique", "check", "references");
            if (tokens.accept("primary", "key")) {
                declareKey(key, List.of(name));
            } else if (tokens.accept("not", "null")) {
                notNull = true;
            } else if (collation == null && tokens.accept("collate")) {
                collation = queries.expressions().collation();
            } else if (tokens.accept("default")) {
                defaultSql = tokens.textOf(() -> queries.expressions().above(Level.PATTERN));
            } else if (generatedSql == null && tokens.accept("generated")) {
                generatedSql = generation();
            } else if (defaultSql != null && generatedSql != null) {
                throw Errors.syntax("both default and generation expression specified for column \"" + name + "\"");
            } else if (!tokens.accept("null")) {
                return new ColumnDefinition(name, type, notNull, defaultSql, generatedSql, collation);
            }
        }
    }

    /** No query can tell a stored column from a virtual one. */
    private String generation() {
        if (tokens.at("by") || tokens.at("always", "as", "identity")) {
            throw Errors.unsupported("an identity column", "Use a uuid with DEFAULT gen_random_uuid().");
        }
        tokens.expect("always");
        tokens.expect("as");
        String sql = tokens.parenthesized(() -> tokens.textOf(queries.expressions()::expression));
        tokens.acceptAny("stored", "virtual");
        return sql;
    }

    private void skipConstraintName() {
        if (tokens.accept("constraint")) {
            tokens.identifier();
        }
    }

    private static void declareKey(List<String> key, List<String> columns) {
        if (!key.isEmpty()) {
            throw multipleKeys();
        }
        key.addAll(columns);
    }

    private static MinitableException multipleKeys() {
        return SqlState.INVALID_TABLE_DEFINITION.error("multiple primary keys for a table are not allowed");
    }

    private Definition alterRole(String role) {
        if (tokens.accept("reset")) {
            return new SetRoleSetting(role, controls.settingName(), null);
        } else if (!tokens.accept("set")) {
            return new AlterRole(role, roleOptions());
        } else if (controls.set() instanceof SetSetting setting && !setting.local()) {
            return new SetRoleSetting(role, setting.name(), setting.value());
        }
        throw Errors.syntax("ALTER ROLE … SET takes the name of a setting, and its value");
    }

    private RoleOptions roleOptions() {
        Long connectionLimit = null;
        tokens.accept("with");
        String password = null;
        List<String> flags = new ArrayList<>();
        List<String> memberOf = new ArrayList<>();
        while (!tokens.atStatementEnd()) {
            if (tokens.accept("encrypted", "password") || tokens.accept("password")) {
                password = tokens.expect(Kind.STRING);
            } else if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
                memberOf.addAll(tokens.list(tokens::identifier));
            } else if (tokens.accept("connection", "limit")) {
                connectionLimit = tokens.accept("-") ? -tokens.integer() : tokens.integer();
            } else {
                tokens.refuse("the role option", "valid", "in", "rename");
                flags.add(tokens.identifier());
            }
        }
        return new RoleOptions(password, flags, memberOf, connectionLimit);
    }
}
