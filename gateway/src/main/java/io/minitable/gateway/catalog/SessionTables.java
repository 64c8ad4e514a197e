package io.minitable.gateway.catalog;

import static io.minitable.gateway.statement.Rows.row;

import com.google.common.base.Strings;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.protocol.PanelCalls;
import io.minitable.protocol.SessionListing;
import io.minitable.protocol.SlowStatement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the sessions of all gateways are running, ran slowly, and have asked of samples. Only an admin sees the statements of other users. */
final class SessionTables {
    private static final double MICROS_PER_MILLI = 1e3;

    static final List<SystemTable> TABLES = List.of(
            PgRelations.table(
                    "pg_stat_activity",
                    """
          pid int4, datname name, usename name, application_name text, backend_start timestamptz, gateway text,
          query text, state text, query_start timestamptz, client_addr text, client_port int4,
          backend_type text=client backend, wait_event_type text, wait_event text""",
                    view -> Rows.map(
                            view.services().sessions().everywhere("", view.session(), view.cancellation()),
                            session -> activity(session, view.session().controls(session)))),
            SystemTable.of(
                    Schema.MINITABLE.sqlName(),
                    "slow_statements",
                    """
          query_start timestamptz, duration_ms float8, sqlstate text, query text, usename name, datname name,
          application_name text, gateway text, pid int4""",
                    view -> view.services().slowStatements().everywhere(view.session(), view.cancellation()).stream()
                            .filter(slow -> view.session().controls(slow.getSession()))
                            .map(SessionTables::slow)
                            .toList()),
            SystemTable.of(
                    Schema.MINITABLE.sqlName(),
                    "panels",
                    """
          query text, usename name, sample text, rate text, calls int8, total_ms float8, mean_ms float8, max_ms float8,
          last_call timestamptz, refusals int8, errors int8, last_reason text, last_failure timestamptz""",
                    view -> Rows.map(
                            view.services().panels().everywhere(view.session(), view.cancellation()),
                            SessionTables::panel)));

    private SessionTables() {}

    private static @Nullable Object[] activity(SessionListing session, boolean isShown) {
        return row(
                session.getProcessId(),
                session.getDatabase(),
                session.getUser(),
                session.getApplication(),
                instant(session.getStarted()),
                session.getGateway(),
                isShown ? session.getQuery() : "<insufficient privilege>",
                isShown ? session.getState() : null,
                isShown ? instant(session.getQueryStarted()) : null,
                isShown ? session.getClientHost() : null,
                isShown ? session.getClientPort() : null);
    }

    private static @Nullable Object[] slow(SlowStatement slow) {
        SessionListing session = slow.getSession();
        return row(
                instant(session.getQueryStarted()),
                slow.getDurationMicros() / MICROS_PER_MILLI,
                slow.getSqlstate().isEmpty() ? null : slow.getSqlstate(),
                session.getQuery(),
                session.getUser(),
                session.getDatabase(),
                session.getApplication(),
                session.getGateway(),
                session.getProcessId());
    }

    private static @Nullable Object[] panel(PanelCalls panel) {
        return row(
                panel.getText(),
                panel.getUser(),
                panel.getSample(),
                Strings.emptyToNull(panel.getRate()),
                panel.getCalls(),
                panel.getTotalMicros() / MICROS_PER_MILLI,
                panel.getTotalMicros() / MICROS_PER_MILLI / panel.getCalls(),
                panel.getMaxMicros() / MICROS_PER_MILLI,
                instant(panel.getCalledAt()),
                panel.getRefusals(),
                panel.getErrors(),
                Strings.emptyToNull(panel.getReason()),
                instant(panel.getFailedAt()));
    }

    private static @Nullable Instant instant(long micros) {
        return micros == 0 ? null : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
