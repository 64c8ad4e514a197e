package io.minitable.lab.features;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a program does with a table of orders, through one interface, for one thread. Reads return the sum of their
 * rows' hash codes, and writes the number of rows that they changed.
 */
interface Shop extends AutoCloseable {
    /** The ways in which SQL can send several rows. */
    enum Batching {
        ONE_STATEMENT,
        STATEMENT_A_ROW
    }

    /** How an order is changed, given what it holds. */
    enum Edit {
        ADD_ONE,
        ROOT_OF_WEIGHT
    }

    long get(String account, long id) throws SQLException;

    long list(String account) throws SQLException;

    long listAll() throws SQLException;

    long insert(List<List<@Nullable Object>> rows, Batching batching) throws SQLException;

    long load(OrderFiles files) throws SQLException, IOException;

    long edit(String account, long id, Edit edit) throws SQLException;

    long addOneToAll() throws SQLException;

    long deleteAccounts(String prefix) throws SQLException;

    @Override
    void close() throws SQLException;
}
