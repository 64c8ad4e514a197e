package io.minitable.sql.bind;

import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.PgType;
import java.util.List;

/** A typed query. The relation's variables have the names and types of the result's columns. */
public record BoundQuery(Relation relation, List<PgType> parameterTypes, Variables variables) {}
