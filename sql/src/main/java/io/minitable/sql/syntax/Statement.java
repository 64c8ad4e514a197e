package io.minitable.sql.syntax;

import io.minitable.core.Collation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One SQL statement. {@link Query} is one too. */
public sealed interface Statement
        permits Query,
                Statement.Write,
                Statement.Definition,
                Statement.Control,
                Statement.Copy,
                Statement.Call,
                Statement.Explain {

    /** {@code INSERT}, {@code UPDATE} or {@code DELETE}. */
    sealed interface Write extends Statement {
        Name table();

        @Nullable
        String alias();

        List<Query.Item> returning();
    }

    /** {@code DEFAULT VALUES} is a source of one row with no fields. */
    record Insert(
            Name table,
            @Nullable String alias,
            List<String> columns,
            Query source,
            @Nullable OnConflict onConflict,
            List<Query.Item> returning)
            implements Write {}

    /** No assignments means {@code DO NOTHING}. */
    record OnConflict(
            List<String> columns,
            List<Assignment> assignments,
            @Nullable Expression where) {}

    record Assignment(String column, Expression value) {}

    record Update(
            Name table,
            @Nullable String alias,
            List<Assignment> assignments,
            @Nullable Expression where,
            List<Query.Item> returning)
            implements Write {}

    record Delete(
            Name table, @Nullable String alias, @Nullable Expression where, List<Query.Item> returning)
            implements Write {}

    /**
     * {@code COPY … FROM STDIN} or {@code TO STDOUT}, of a table or else of a query. Options have the lower-case names
     * of the modern syntax, whichever was written; one without a value is {@code ["true"]}.
     */
    record Copy(
            @Nullable Name table,
            List<String> columns,
            @Nullable Query query,
            boolean fromClient,
            Map<String, List<String>> options)
            implements Statement {}

    /** Arguments may be {@link Expression.NamedArgument}s. */
    record Call(Name procedure, List<Expression> arguments) implements Statement {}

    record Explain(Statement statement, Map<String, List<String>> options) implements Statement {}

    /** A change to tables, views or roles. */
    sealed interface Definition extends Statement {}

    record ColumnDefinition(
            String name,
            TypeName type,
            boolean notNull,
            @Nullable String defaultSql,
            @Nullable String generatedSql,
            @Nullable Collation collation) {}

    /** The key is empty if none was declared, in a column or for the table. */
    record CreateTable(
            Name table,
            boolean ifNotExists,
            List<ColumnDefinition> columns,
            List<String> primaryKey,
            List<TableOption> options)
            implements Definition {}

    /** {@code columns} are the names given to the query's first columns. */
    record CreateTableAs(Name table, boolean ifNotExists, List<String> columns, Query query, boolean withData)
            implements Definition {}

    /** One entry of {@code WITH (name = value)}. */
    record TableOption(String name, String value) {}

    record DropTable(List<Name> tables, boolean ifExists, boolean cascade) implements Definition {}

    record Truncate(List<Name> tables) implements Definition {}

    record AlterTable(Name table, boolean ifExists, List<Alteration> alterations) implements Definition {}

    /** One action of {@code ALTER TABLE}. */
    sealed interface Alteration {}

    record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

    record DropColumn(String column, boolean ifExists, boolean cascade) implements Alteration {}

    record RenameColumn(String column, String newName) implements Alteration {}

    record SetDefault(String column, String sql) implements Alteration {}

    record DropDefault(String column) implements Alteration {}

    record DropNotNull(String column) implements Alteration {}

    record AddPrimaryKey(List<String> columns) implements Alteration {}

    /** {@code SET (name = value, …)}. */
    record SetOptions(List<TableOption> options) implements Alteration {}

    record ResetOptions(List<String> names) implements Alteration {}

    /** {@code ALTER TABLE} renames a table or a view, and {@code ALTER VIEW} only a view. */
    record Rename(Name relation, boolean ifExists, String newName, boolean viewOnly) implements Definition {}

    /** {@code columns} are the names given to the query's first columns. */
    record CreateView(Name view, boolean replace, List<String> columns, String sql) implements Definition {}

    /** The name is empty if it has none. */
    record FunctionParameter(String name, TypeName type) {}

    /** {@code sql} is an expression. */
    record CreateFunction(
            Name function,
            boolean replace,
            List<FunctionParameter> parameters,
            TypeName result,
            boolean strict,
            boolean quoted,
            String sql)
            implements Definition {}

    /** The parameters may be left out if only one function has the name. */
    record DropFunction(Name function, @Nullable List<FunctionParameter> parameters, boolean ifExists, boolean cascade)
            implements Definition {}

    record DropView(List<Name> views, boolean ifExists, boolean cascade) implements Definition {}

    /** {@code flags} are the bare words, such as {@code login}; {@code memberOf} is {@code IN ROLE}. */
    record RoleOptions(
            @Nullable String password,
            List<String> flags,
            List<String> memberOf,
            @Nullable Long connectionLimit) {}

    record CreateRole(String role, RoleOptions options) implements Definition {}

    record AlterRole(String role, RoleOptions options) implements Definition {}

    /** {@code ALTER ROLE … SET}. A null value resets the setting, or with the name {@code all} every one. */
    record SetRoleSetting(
            String role, String name, @Nullable String value) implements Definition {}

    /** {@code ALTER SYSTEM}. A null value resets the setting, and a null name every one. */
    record AlterSystem(@Nullable String name, @Nullable String value) implements Definition {}

    record DropRole(List<String> roles, boolean ifExists) implements Definition {}

    /** {@code GRANT role TO member}, or {@code REVOKE role FROM member}. */
    record GrantRole(String role, String member, boolean revoke) implements Definition {}

    /** {@code GRANT CREATE ON SCHEMA public TO members}, or the {@code REVOKE} of that. */
    record GrantCreate(List<String> members, boolean revoke) implements Definition {}

    /** A statement about the session: its settings, transaction, prepared statements and cursors. */
    sealed interface Control extends Statement {}

    /** A null value is {@code DEFAULT}; a list is joined by commas. {@code SET TIME ZONE} sets {@code timezone}. */
    record SetSetting(String name, @Nullable String value, boolean local) implements Control {}

    /** The name {@code all} stands for every setting, here and in {@link Reset}. */
    record Show(String name) implements Control {}

    record Reset(String name) implements Control {}

    /** One of {@code all, plans, sequences, temp}. */
    record Discard(String what) implements Control {}

    /** Null where nothing was said. The isolation level is in lower case, such as {@code repeatable read}. */
    record TransactionModes(
            @Nullable String isolation, @Nullable Boolean readOnly) {}

    /** The tag is {@code BEGIN} or {@code START TRANSACTION}. */
    record Begin(TransactionModes modes, String tag) implements Control {}

    /** {@code SET TRANSACTION}, or {@code SET SESSION CHARACTERISTICS AS TRANSACTION}. */
    record SetTransaction(TransactionModes modes, boolean session) implements Control {}

    record Commit() implements Control {}

    record Rollback() implements Control {}

    record Savepoint(String name) implements Control {}

    record ReleaseSavepoint(String name) implements Control {}

    record RollbackToSavepoint(String name) implements Control {}

    record Prepare(String name, List<TypeName> parameterTypes, Statement statement, int textLength)
            implements Control {}

    record Execute(String name, List<Expression> arguments) implements Control {}

    /** A null name stands for {@code ALL}, here and in {@link CloseCursor}. */
    record Deallocate(@Nullable String name) implements Control {}

    record DeclareCursor(String name, boolean binary, boolean hold, Query query, int textLength) implements Control {}

    /** Forward only; {@code ALL} is {@link Long#MAX_VALUE}. {@code MOVE} skips the rows. */
    record Fetch(String cursor, long rows, boolean move) implements Control {}

    record CloseCursor(@Nullable String name) implements Control {}

    /** {@code UNLISTEN}, which connection pools send, and which has nothing to undo. */
    record Unlisten() implements Control {}

    /** {@code ANALYZE} or {@code VACUUM}. There are no statistics to gather, and stores compact themselves. */
    record Upkeep(boolean isVacuum, List<Target> tables) implements Control {
        public record Target(Name table, List<String> columns) {}
    }
}
