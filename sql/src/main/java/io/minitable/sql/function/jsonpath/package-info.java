/**
 * The SQL/JSON path language, as in <code>$.links[*] ? (@.rel == "next").href</code>, but for its methods on times.
 */
@NullMarked
package io.minitable.sql.function.jsonpath;

import org.jspecify.annotations.NullMarked;
