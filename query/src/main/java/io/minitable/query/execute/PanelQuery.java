package io.minitable.query.execute;

import com.google.common.base.Suppliers;
import io.minitable.core.Rate;
import io.minitable.query.execute.Panels.Scope;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Relation;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** One query, with its shape and with the {@link Panel} that it repeats. Each of those is found once, when it is first needed. */
final class PanelQuery {
    private final Panels panels;
    private final BoundQuery bound;
    private final Supplier<QueryShape.Instance> instance;
    private final Supplier<Panel> panel;

    PanelQuery(Panels panels, BoundQuery bound) {
        this.panels = panels;
        this.bound = bound;
        this.instance = Suppliers.memoize(() -> QueryShape.of(bound.relation()));
        this.panel = Suppliers.memoize(() -> panelOf(shape()));
    }

    BoundQuery bound() {
        return bound;
    }

    QueryShape.Instance instance() {
        return instance.get();
    }

    QueryShape shape() {
        return instance().shape();
    }

    List<Relation.Scan> scans() {
        return shape().scans();
    }

    Panel panel() {
        return panel.get();
    }

    /** That of a more general shape, such as this one without the values of its filters. */
    Panel panelOf(QueryShape shape) {
        return panels.of(Scope.SHAPE, shape.hashCode());
    }

    /** What is remembered of all the queries that are {@linkplain QueryShape#similarityHash similar} to this one. */
    Panel similar() {
        return panels.of(Scope.SIMILAR, shape().similarityHash());
    }

    /** The same for all those of its {@linkplain QueryShape#familyHash family}. */
    Panel family() {
        return panels.of(Scope.FAMILY, shape().familyHash());
    }

    /** The same for all those that read the samples of these tables. */
    Panel ofTables(List<Long> sampledIds) {
        return panels.of(Scope.TABLES, Set.copyOf(sampledIds).hashCode());
    }

    PanelCost costAt(Rate rate) {
        return panel().costAt(rate, this::family);
    }

    /** A rewritten form of this query, such as one that reads a sample by site. It has its own plans and costs. */
    PanelQuery inForm(BoundQuery form) {
        return form.equals(bound) ? this : panels.recognize(form);
    }
}
