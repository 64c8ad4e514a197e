package io.minitable.node;

import com.google.common.base.Strings;
import io.minitable.protocol.NodeListing;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A node as the controllers see it, for the console and {@code cluster status}. */
public record NodeSummary(
        String name,
        List<String> roles,
        String address,
        @Nullable String zone,
        String state,
        int replicas,
        int leaders,
        boolean leadsControllers,
        @Nullable String version) {
    public static NodeSummary of(NodeListing listing) {
        return new NodeSummary(
                listing.getNode().getNode().getName(),
                listing.getNode().getRolesList().stream()
                        .map(role -> role.name().toLowerCase(Locale.ROOT))
                        .toList(),
                listing.getNode().getNode().getAddress(),
                Strings.emptyToNull(listing.getNode().getZone()),
                listing.getState(),
                listing.getReplicas(),
                listing.getLeaders(),
                listing.getLeadsControllers(),
                Strings.emptyToNull(listing.getNode().getBuild().getVersion()));
    }
}
