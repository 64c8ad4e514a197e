/**
 * How gateways get the tails of columns from the tablet servers that lead a table.
 *
 * <p>A server's reply is a fact: it holds for its key ranges from its {@code since} to its {@code through}, however late it arrives and
 * whoever passes it on. So a <i>relay</i> may give one reply to many gateways. An old or missing reply costs a gateway another round, and
 * never a wrong answer.
 */
@NullMarked
package io.minitable.rpc.tails;

import org.jspecify.annotations.NullMarked;
