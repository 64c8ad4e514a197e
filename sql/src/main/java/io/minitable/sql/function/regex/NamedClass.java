package io.minitable.sql.function.regex;

import com.google.common.base.Enums;
import java.util.Locale;
import java.util.Optional;

/** The classes such as {@code [:alpha:]} that reach beyond ASCII. RE2's own do not, so a {@link Ctype} spells them out. */
public enum NamedClass {
    ALPHA,
    ALNUM,
    WORD,
    UPPER,
    LOWER,
    SPACE,
    CNTRL,
    PRINT,
    GRAPH,
    PUNCT;

    public static Optional<NamedClass> of(String name, boolean ignoreCase) {
        return Enums.getIfPresent(NamedClass.class, name.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .map(found -> ignoreCase && (found == UPPER || found == LOWER) ? ALPHA : found);
    }
}
