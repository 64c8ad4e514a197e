package io.minitable.sql.compute;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.text.TermBody;

/** Functions on text. Positions and lengths count code points. */
final class TextBodies {
    /** A longer result is left to DuckDB, whose SQL has the limits on what a function may build. */
    private static final int MAX_BUILT_CHARACTERS = 1 << 14;

    private static final String ON_BYTES = """
            lower,upper,reverse,length,char_length,character_length,ascii(text)
            octet_length(T) T=text|bpchar
            with padding(bpchar)
            concat,concat_ws(text...)
            ||,starts_with,strpos,ltrim,rtrim,btrim,string_to_array(text, text)
            left,right,substr,substring(text, int4)
            substr,substring(text, int4, int4)
            split_part(text, text, int4)
            ~~,~~*,~,~*,substring,regexp_substr,regexp_count,regexp_like,regexp_match,regexp_split_to_array(text, text)
            replace,regexp_replace,regexp_like,regexp_match,regexp_split_to_array(text, text, text)
            regexp_replace(text, text, text, text)
            ->,->>(T, text) T=json|jsonb
            ->,->>(T, int4) T=json|jsonb
            json_extract_path,json_extract_path_text(json, text...)
            jsonb_extract_path,jsonb_extract_path_text(jsonb, text...)
            jsonb_typeof,jsonb_array_length(jsonb)
            ?,jsonb scalar(jsonb, text)
            ?|,?&(jsonb, _text)
            @>(jsonb, jsonb)
            @>,&&(array, array)
            """;

    private TextBodies() {}

    static void register(JavaBody.Registrar registrar) {
        ON_BYTES.lines().forEach(signature -> registrar.specialize(signature, TermBody::of));
        registrar.implement("initcap(text)", row -> capitalized(row.text(0)));
        registrar.implement("repeat(text, int4)", row -> {
            requireShort(row.text(0).length() * row.whole(1));
            return row.text(0).repeat((int) Math.max(row.whole(1), 0));
        });
        registrar.implement(
                "md5(T) T=text|bytea",
                row -> md5(row.value(0) instanceof byte[] bytes
                                ? bytes
                                : row.text(0).getBytes(UTF_8))
                        .toString());
        registrar.implement("in width(text, int4)", row -> {
            requireShort(Math.abs(row.whole(1)));
            String spaces = " ".repeat((int) Math.max(Math.abs(row.whole(1)) - length(row.text(0)), 0));
            return row.whole(1) < 0 ? row.text(0) + spaces : spaces + row.text(0);
        });
        registrar.implement("lpad(text, int4, text)", row -> padding(row) + cut(row.text(0), row.whole(1)));
        registrar.implement("rpad(text, int4, text)", row -> cut(row.text(0), row.whole(1)) + padding(row));
    }

    @SuppressWarnings("deprecation") // It is the function that SQL asks for.
    static HashCode md5(byte[] bytes) {
        return Hashing.md5().hashBytes(bytes);
    }

    static void requireShort(long characters) {
        JavaBody.Declined.unless(characters <= MAX_BUILT_CHARACTERS);
    }

    private static int length(String text) {
        return text.codePointCount(0, text.length());
    }

    private static String capitalized(String text) {
        var cased = new StringBuilder(text.length());
        boolean isInWord = false;
        for (int letter : text.codePoints().toArray()) {
            cased.appendCodePoint(isInWord ? Character.toLowerCase(letter) : Character.toUpperCase(letter));
            isInWord = Character.isLetterOrDigit(letter);
        }
        return cased.toString();
    }

    private static String cut(String text, long length) {
        return text.substring(0, text.offsetByCodePoints(0, Math.clamp(length, 0, length(text))));
    }

    private static String padding(Arguments row) {
        requireShort(row.whole(1));
        String fill = row.text(2);
        long missing = row.whole(1) - length(row.text(0));
        return (missing <= 0 || fill.isEmpty())
                ? ""
                : cut(fill.repeat((int) Math.ceilDiv(missing, length(fill))), missing);
    }
}
