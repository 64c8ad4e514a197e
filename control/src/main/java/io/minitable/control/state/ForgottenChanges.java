package io.minitable.control.state;

import com.google.common.base.Ascii;
import io.minitable.protocol.ForgottenChange;
import io.minitable.protocol.ViewDescriptor;
import java.util.ArrayList;
import java.util.List;

/** Lists in the catalog what a recall could not take over, until an operator discards it. The entries of one recall share an id. */
final class ForgottenChanges {
    private static final int MAX_LISTED = 256;
    private static final int MAX_DETAIL_CHARS = 16 << 10;

    private final CatalogStore store;

    ForgottenChanges(CatalogStore store) {
        this.store = store;
    }

    void list(List<ViewDescriptor> leftOut, List<Subjects.Difference> doubts) {
        List<ForgottenChange> found = entriesOf(leftOut);
        doubts.forEach(doubt -> found.add(entry(
                doubt.name(),
                "the controllers cannot tell whether a history that they forgot changed it later; there it was "
                        + doubt.describeTheirs())));
        add(found);
    }

    void listRivals(List<RivalColumns> overruled, List<ViewDescriptor> theirReaders) {
        List<ForgottenChange> found = entriesOf(theirReaders);
        for (RivalColumns rivals : overruled) {
            rivals.columns().stream()
                    .filter(column -> !column.getDropped())
                    .forEach(column -> found.add(entry(
                            "column " + rivals.remembered().getName() + "." + column.getName(),
                            "it was left out, since no tablet had values of it, and a later column has its place")));
        }
        add(found);
    }

    private static List<ForgottenChange> entriesOf(List<ViewDescriptor> leftOut) {
        List<ForgottenChange> found = new ArrayList<>();
        leftOut.forEach(view -> found.add(entry(
                "view " + view.getName(),
                "it was left out, since it would no longer read what it read; it was " + view.getSql())));
        return found;
    }

    private void add(List<ForgottenChange> found) {
        List<ForgottenChange> listed = new ArrayList<>(listed());
        found.removeAll(listed.stream()
                .map(entry -> entry.toBuilder().clearId().build())
                .toList());
        if (found.isEmpty()) {
            return;
        }
        long id = store.nextId();
        found.forEach(entry -> listed.add(entry.toBuilder().setId(id).build()));
        if (listed.size() > MAX_LISTED) {
            listed.subList(MAX_LISTED - 1, listed.size()).clear();
            listed.add(
                    entry("more", "there are more than can be listed, so check all roles, views and rates").toBuilder()
                            .setId(id)
                            .build());
        }
        replace(listed);
    }

    /** Says whether there were any with this id. */
    boolean discard(long id) {
        List<ForgottenChange> rest = new ArrayList<>(listed());
        boolean any = rest.removeIf(entry -> entry.getId() == id);
        if (any) {
            replace(rest);
        }
        return any;
    }

    private static ForgottenChange entry(String name, String detail) {
        return ForgottenChange.newBuilder()
                .setName(name)
                .setDetail(Ascii.truncate(detail, MAX_DETAIL_CHARS, "..."))
                .build();
    }

    private List<ForgottenChange> listed() {
        return store.catalog().state().getForgottenChangesList();
    }

    private void replace(List<ForgottenChange> all) {
        store.edit(next -> next.clearForgottenChanges().addAllForgottenChanges(all));
    }
}
