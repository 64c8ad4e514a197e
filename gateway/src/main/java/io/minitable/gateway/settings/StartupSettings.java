package io.minitable.gateway.settings;

import io.minitable.core.SqlState;
import io.minitable.protocol.SqlRole;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the settings in a start-up message: the database's name, {@code options}, and settings by name. */
public final class StartupSettings {
    public static final String DATABASE = "minitable";

    public static final List<String> AUTOMATIC_DATABASES =
            List.of(DATABASE + "@" + KnownSettings.AUTO, DATABASE + "@" + KnownSettings.BEST);

    private static final Pattern DATABASE_NAME = Pattern.compile(DATABASE + "(?:@([0-9.]{1,30})pct|@(auto|best))?");
    private static final Pattern WORD = Pattern.compile("(?:\\\\.|[^\\s\\\\])++");
    private static final Pattern OPTION = Pattern.compile("(?s)(?:-c|--)([^=]+)=(.*)");
    private static final Set<String> NOT_SETTINGS = Set.of("user", "database", "options");

    private StartupSettings() {}

    public static SessionSettings read(SqlRole role, String database, Map<String, String> parameters) {
        SessionSettings settings = new SessionSettings(role);
        Matcher name = DATABASE_NAME.matcher(database);
        if (!name.matches()) {
            throw new SqlState("3D000")
                    .error(
                            "database \"" + database + "\" does not exist",
                            "Connect to minitable, or to minitable@best, minitable@auto or a name such as minitable@0.1pct for estimates from a sample.");
        }
        if (name.group(1) != null) {
            settings.setInitial(KnownSettings.SAMPLE, name.group(1) + "%");
        } else if (name.group(2) != null) {
            settings.setInitial(KnownSettings.SAMPLE, name.group(2));
        }
        readOptions(parameters.getOrDefault("options", ""), settings);
        parameters.forEach((setting, value) -> {
            if (!NOT_SETTINGS.contains(setting)) {
                settings.setInitial(setting, value);
            }
        });
        return settings;
    }

    private static void readOptions(String options, SessionSettings settings) {
        Iterator<String> words = WORD.matcher(options)
                .results()
                .map(word -> word.group().replaceAll("\\\\(.)", "$1"))
                .iterator();
        while (words.hasNext()) {
            String word = words.next();
            Matcher option = OPTION.matcher(word.equals("-c") && words.hasNext() ? word + words.next() : word);
            if (!option.matches()) {
                throw SqlState.SYNTAX_ERROR.error("invalid start-up option: " + word, "Write -c name=value.");
            }
            settings.setInitial(option.group(1).replace('-', '_'), option.group(2));
        }
    }
}
