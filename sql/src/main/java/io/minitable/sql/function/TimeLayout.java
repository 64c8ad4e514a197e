package io.minitable.sql.function;

import com.google.common.base.Strings;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code to_char}, {@code to_date} and {@code to_timestamp} with a constant layout. */
final class TimeLayout {
    private static final Pattern PART = Pattern.compile(
            "\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"?|(?<fill>FM|fm|TM(?=M[Oo][Nn]|mon|D[AaYy]|da?y))?(?<field>MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy|AM|am|PM|pm"
                    + "|(?i:HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IDDD|ID|IW|I|MM|DDD|DD|D|WW|W|Q|CC|J|RM"
                    + "|TZH|TZM|TZ|OF|FM|FX|TM|BC|AD|[ABP]\\.[MCD]\\.))(?<ordinal>TH|th)?|.",
            Pattern.DOTALL);

    /** A number in SQL and in Java, the digits it is padded to, and the code that reads it, if DuckDB has one. */
    private record Digits(String sql, ToIntFunction<LocalDateTime> java, int width, String code) {}

    private static final Map<String, Digits> NUMBERS = Map.ofEntries(
            Map.entry("HH24", new Digits("hour({0})", LocalDateTime::getHour, 2, "%H")),
            Map.entry(
                    "HH12",
                    new Digits("(hour({0}) + 11) % 12 + 1", time -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM), 2, "%I")),
            Map.entry(
                    "HH",
                    new Digits("(hour({0}) + 11) % 12 + 1", time -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM), 2, "%I")),
            Map.entry("MI", new Digits("minute({0})", LocalDateTime::getMinute, 2, "%M")),
            Map.entry("SS", new Digits("second({0})", LocalDateTime::getSecond, 2, "%S")),
            Map.entry(
                    "MS",
                    new Digits("millisecond({0}) % 1000", time -> time.get(ChronoField.MILLI_OF_SECOND), 3, "%g")),
            Map.entry(
                    "US",
                    new Digits("microsecond({0}) % 1000000", time -> time.get(ChronoField.MICRO_OF_SECOND), 6, "%f")),
            Map.entry("YYYY", new Digits(inEra("year({0})"), time -> inEra(time.getYear()), 4, "%Y")),
            Map.entry("YY", new Digits(inEra("year({0})") + " % 100", time -> inEra(time.getYear()) % 100, 2, "")),
            Map.entry(
                    "IYYY",
                    new Digits(inEra("isoyear({0})"), time -> inEra(time.get(IsoFields.WEEK_BASED_YEAR)), 4, "%G")),
            Map.entry("MM", new Digits("month({0})", LocalDateTime::getMonthValue, 2, "%m")),
            Map.entry("DDD", new Digits("dayofyear({0})", LocalDateTime::getDayOfYear, 3, "%j")),
            Map.entry("DD", new Digits("day({0})", LocalDateTime::getDayOfMonth, 2, "%d")),
            Map.entry(
                    "D",
                    new Digits("dayofweek({0}) + 1", time -> time.getDayOfWeek().getValue() % 7 + 1, 1, "")),
            Map.entry(
                    "ID", new Digits("isodow({0})", time -> time.getDayOfWeek().getValue(), 1, "")),
            Map.entry("IW", new Digits("week({0})", time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2, "%V")),
            Map.entry(
                    "WW",
                    new Digits("(dayofyear({0}) + 6) // 7", time -> time.get(ChronoField.ALIGNED_WEEK_OF_YEAR), 2, "")),
            Map.entry(
                    "W", new Digits("(day({0}) + 6) // 7", time -> time.get(ChronoField.ALIGNED_WEEK_OF_MONTH), 1, "")),
            Map.entry("Q", new Digits("quarter({0})", time -> time.get(IsoFields.QUARTER_OF_YEAR), 1, "")));
    private static final Map<String, String> WORDS =
            Map.of("MONTH", "%B", "MON", "%b", "DAY", "%A", "DY", "%a", "AM", "%p", "PM", "%p");

    private TimeLayout() {}

    static void register(Registry registry) {
        registry.expand(
                "to_char(timestamptz, text) text",
                (typing, arguments) -> typing.call(
                        "zoned to_char",
                        Zones.toLocal(arguments.getFirst(), typing.zone()),
                        arguments.getLast(),
                        Zones.offsetText(arguments.getFirst(), typing.zone())));
        registry.expand(
                "to_char(timestamp, text) text",
                (typing, arguments) ->
                        typing.call("zoned to_char", arguments.getFirst(), arguments.getLast(), Constant.text("+00")));
        registry.define("zoned to_char(timestamp, text, text) text", TimeLayout::formatTimestamp);
        registry.specialize("zoned to_char(timestamp, text, text)", TimeLayout::inJava);
        registry.define(
                "to_char(T, text) text T=time|interval",
                call -> format(call, field -> field.matches("HH24|MI|SS|MS|US|DD")));
        registry.define("layout to_timestamp(text, text) timestamp", TimeLayout::read);
        registry.specialize("layout to_timestamp(text, text)", TimeLayout::readInJava);
        registry.specialize("to_char(T, text) T=time|interval", TimeLayout::spanInJava);
        registry.expand(
                "to_date(text, text) date",
                (typing, arguments) -> typing.convert(typing.call("layout to_timestamp", arguments), SqlType.DATE));
        registry.expand(
                "to_timestamp(text, text) timestamptz",
                (typing, arguments) ->
                        typing.convert(typing.call("layout to_timestamp", arguments), SqlType.TIMESTAMPTZ));
    }

    /** One {@code strftime} is several times faster than joining pieces, so it is used if it has all the fields. */
    private static String formatTimestamp(Invocation call) {
        StringBuilder codes = new StringBuilder();
        for (Matcher part = PART.matcher(call.text(1)); part.find(); ) {
            String field = part.group("field");
            if (field != null && !part.group().matches("(?i)YYYY|MM|DD|HH24|HH12|MI|SS|(?-i:Mon|Dy|AM|PM)")) {
                return format(call, _ -> true);
            }
            codes.append(code(part));
        }
        String pieces = template(call, _ -> true);
        return call.fill(
                codes.isEmpty()
                        ? pieces
                        : "CASE WHEN {0} < DATE '0001-01-01' THEN " + pieces + " ELSE strftime({0}, "
                                + Template.text(codes.toString()) + ") END");
    }

    /** DuckDB's year 0 is 1 BC. */
    private static String inEra(String year) {
        return "greatest(" + year + ", 1 - " + year + ")";
    }

    private static int inEra(int year) {
        return Math.max(year, 1 - year);
    }

    private static String format(Invocation call, Predicate<String> allowed) {
        return call.fill(template(call, allowed));
    }

    private static String template(Invocation call, Predicate<String> allowed) {
        StringJoiner pieces = new StringJoiner(" || ", "CASE WHEN {0} IS NOT NULL THEN ", " END")
                .setEmptyValue("CAST(NULL AS VARCHAR)");
        for (Matcher part = PART.matcher(call.text(1)); part.find(); ) {
            String field = part.group("field");
            if (field != null && !allowed.test(field.toUpperCase(Locale.ROOT))) {
                throw unsupported(field);
            }
            pieces.add(
                    field == null
                            ? Template.text(plainText(part))
                            : formatted(field, part.group("fill") == null, part.group("ordinal")));
        }
        return pieces.toString();
    }

    private static String plainText(Matcher part) {
        return part.group("quoted") == null
                ? part.group()
                : part.group("quoted").replaceAll("\\\\(.)", "$1");
    }

    private static String formatted(String written, boolean padded, @Nullable String ordinal) {
        String field = written.toUpperCase(Locale.ROOT);
        Digits digits = NUMBERS.get(field);
        if (digits != null) {
            int width = padded || field.matches("MS|US") ? digits.width : 1;
            String number = "printf('%0" + width + "d', " + digits.sql + ")";
            String signed = "replace(printf('% 0" + (width + 1) + "d', " + digits.sql + "), ' ', '')";
            return (field.matches("HH24|MI|SS") ? signed : number)
                    + (ordinal == null ? "" : " || " + cased(ordinal, suffix(digits.sql)));
        } else if (WORDS.containsKey(field) && ordinal == null) {
            String word = cased(written, "strftime({0}, '" + WORDS.get(field) + "')");
            return padded && field.matches("MONTH|DAY") ? "rpad(" + word + ", 9, ' ')" : word;
        } else if (field.matches("FF[1-6]") && ordinal == null) {
            return "left(strftime({0}, '%f'), " + field.charAt(2) + ")";
        } else if (field.matches("TZ[HM]") && padded) {
            return field.equals("TZH") ? "left({2}, 3)" : "rpad(substr({2}, 5, 2), 2, '0')";
        } else if (field.equals("OF") && padded) {
            return "left({2}, 6)";
        }
        throw unsupported(written);
    }

    private static String suffix(String number) {
        return "CASE WHEN (%1$s) %% 100 // 10 = 1 THEN 'th' ELSE coalesce(['st', 'nd', 'rd'][(%1$s) %% 10], 'th') END"
                .formatted(number);
    }

    private static String suffix(int number) {
        return number % 100 / 10 == 1 || number % 10 > 3
                ? "TH"
                : List.of("TH", "ST", "ND", "RD").get(number % 10);
    }

    private static String cased(String written, String sql) {
        return Character.isLowerCase(written.charAt(0))
                ? "lower(" + sql + ")"
                : Character.isLowerCase(written.charAt(1)) ? sql : "upper(" + sql + ")";
    }

    /** Null for a layout that is refused when it is written as SQL. */
    private static @Nullable JavaBody inJava(Call call) {
        return joined(call, part -> inJava(part.group("field"), part.group("fill") == null, part.group("ordinal")));
    }

    /** Of a time of day or an interval. */
    private static @Nullable JavaBody spanInJava(Call call) {
        boolean isTime = call.arguments().getFirst().type().is(PgType.TIME);
        ToLongFunction<Arguments> seconds =
                row -> (isTime ? row.whole(0) : row.interval(0).micros()) / Micros.PER_SECOND;
        return joined(call, part -> {
            ToLongFunction<Arguments> number = switch (part.group().toUpperCase(Locale.ROOT)) {
                case "DD" -> isTime ? null : row -> row.interval(0).days();
                case "HH24" -> row -> seconds.applyAsLong(row) / 3600;
                case "MI" -> row -> seconds.applyAsLong(row) / 60 % 60;
                case "SS" -> row -> seconds.applyAsLong(row) % 60;
                default -> null;
            };
            return number == null
                    ? null
                    : row -> {
                        JavaBody.Declined.unless(number.applyAsLong(row) >= 0);
                        return Strings.padStart(Long.toString(number.applyAsLong(row)), 2, '0');
                    };
        });
    }

    /** Only for a text that is just like a layout of plain numbers, as those are that tools write into their queries. */
    private static @Nullable JavaBody readInJava(Call call) {
        if (!(call.arguments().getLast() instanceof Constant(String layout, var _))
                || !layout.matches("YYYY(-MM(-DD( HH24(:MI(:SS(\\.[MU]S)?)?)?)?)?)?")) {
            return null;
        }
        Pattern form = Pattern.compile(layout.replace("HH24", "HH")
                .replace("MS", "SSS")
                .replace("US", "SSSSSS")
                .replace(".", "\\.")
                .replaceAll("[A-Z]", "[0-9]"));
        String defaults = "0000-01-01 00:00:00.000000";
        return row -> {
            String text = row.text(0);
            JavaBody.Declined.unless(form.matcher(text).matches());
            try {
                return LocalDateTime.parse((text + defaults.substring(text.length())).replace(' ', 'T'));
            } catch (DateTimeException _) {
                throw new JavaBody.Declined();
            }
        };
    }

    private static @Nullable JavaBody joined(Call call, Function<Matcher, @Nullable JavaBody> fields) {
        if (!(call.arguments().get(1) instanceof Constant(String layout, var _)) || layout.isEmpty()) {
            return null;
        }
        List<JavaBody> pieces = new ArrayList<>();
        for (Matcher part = PART.matcher(layout); part.find(); ) {
            String text = plainText(part);
            JavaBody piece = part.group("field") == null ? _ -> text : fields.apply(part);
            if (piece == null) {
                return null;
            }
            pieces.add(piece);
        }
        JavaBody body = row -> {
            var text = new StringBuilder();
            pieces.forEach(piece -> text.append(piece.apply(row)));
            return text.toString();
        };
        return layout.matches("(?is).*(TZ|OF).*")
                ? body
                : new JavaBody.Over(call.arguments().subList(0, 2), body);
    }

    private static @Nullable JavaBody inJava(String written, boolean padded, @Nullable String ordinal) {
        String field = written.toUpperCase(Locale.ROOT);
        Digits digits = NUMBERS.get(field.startsWith("FF") && ordinal == null ? "US" : field);
        if (digits != null) {
            int width = padded || field.matches("MS|US|FF.") ? digits.width : 1;
            return row -> {
                int number = digits.java.applyAsInt((LocalDateTime) row.value(0));
                String text = Strings.padStart(Integer.toString(number), width, '0');
                return field.startsWith("FF")
                        ? text.substring(0, field.charAt(2) - '0')
                        : ordinal == null ? text : text + inCaseOf(ordinal, suffix(number));
            };
        } else if (WORDS.containsKey(field) && ordinal == null) {
            int width = padded && field.matches("MONTH|DAY") ? 9 : 0;
            return row -> Strings.padEnd(inCaseOf(written, word(field, (LocalDateTime) row.value(0))), width, ' ');
        }
        return switch (padded ? field : "") {
            case "TZH" -> row -> row.text(2).substring(0, 3);
            case "TZM" -> row -> (row.text(2) + ":00").substring(4, 6);
            case "OF" -> row -> row.text(2).substring(0, Math.min(row.text(2).length(), 6));
            default -> null;
        };
    }

    private static String word(String field, LocalDateTime time) {
        String name = field.startsWith("M")
                ? time.getMonth().name()
                : time.getDayOfWeek().name();
        return switch (field) {
            case "AM", "PM" -> time.getHour() < 12 ? "AM" : "PM";
            case "MON", "DY" -> name.substring(0, 3);
            default -> name;
        };
    }

    private static String inCaseOf(String written, String capitals) {
        int kept = Character.isLowerCase(written.charAt(0))
                ? 0
                : Character.isLowerCase(written.charAt(1)) ? 1 : capitals.length();
        return capitals.substring(0, kept) + capitals.substring(kept).toLowerCase(Locale.ROOT);
    }

    /** PostgreSQL ignores what follows the last field, which is how a date is read from a timestamp's text. */
    private static String read(Invocation call) {
        String codes = readingCodes(call.text(1));
        if (codes.contains("%I") && !codes.contains("%p")) {
            // With no AM or PM, PostgreSQL's hour 12 is midnight, and DuckDB's is noon.
            return call.fill(parsed("{0} || ' AM'", codes + " %p"));
        }
        String text =
                codes.matches("%[Ymd]([-/.]%[Ymd])+") ? "regexp_replace({0}, '^([-/.0-9]+[0-9])[ T].*', '\\1')" : "{0}";
        return call.fill(parsed(text, codes));
    }

    /** DuckDB keeps the last value of a field that is given twice. They agree if the time is written as the text again. */
    private static String parsed(String text, String codes) {
        String time = withinYear(text, codes);
        if (!fieldsOf(codes)
                .replaceAll("[bB]", "m")
                .replace("j", "md")
                .replace('I', 'H')
                .matches(".*(\\w).*\\1.*")) {
            return time;
        }
        String padding = "\\s|0*([0-9]+)";
        UnaryOperator<String> bare = sql -> "regexp_replace(lower(%s), %s, '\\1', 'g')"
                .formatted(codes.matches(".*%[fg]") ? "rtrim(" + sql + ", '0')" : sql, Template.text(padding));
        return "CASE WHEN %s <> %s THEN %s ELSE %s END"
                .formatted(
                        bare.apply(text),
                        bare.apply("strftime(" + time + ", " + Template.text(codes) + ")"),
                        Template.error(
                                "22007",
                                "conflicting values for a field that the layout gives twice: MM is the month in any case, and minutes are MI"),
                        time);
    }

    /** DuckDB takes day 366 of a common year for the first of the next, which shows if 365 in its place is the last of a year. */
    private static String withinYear(String text, String codes) {
        UnaryOperator<String> parse = sql -> "strptime(" + sql + ", " + Template.text(codes) + ")";
        return codes.contains("%j")
                ? "CASE WHEN dayofyear(%s) = 1 AND dayofyear(%s) = 365 THEN %s ELSE %1$s END"
                        .formatted(
                                parse.apply(text),
                                parse.apply("replace(" + text + ", '366', '365')"),
                                Template.error("22008", "date/time field value out of range: that year has no day 366"))
                : parse.apply(text);
    }

    /** DuckDB is stricter than PostgreSQL about separators, so it fails on some text that PostgreSQL reads. */
    private static String readingCodes(String layout) {
        StringBuilder codes = new StringBuilder();
        for (Matcher part = PART.matcher(layout); part.find(); ) {
            codes.append(code(part));
        }
        String fields = fieldsOf(codes.toString());
        if (!fields.equals("%G%V") && (!fields.contains("%Y") || fields.contains("%G") || fields.contains("%V"))) {
            throw Errors.unsupported("reading a time with a layout that has neither YYYY nor just IYYY and IW");
        }
        if ((fields.contains("%g") && fields.contains("%f")) || fields.matches("[^mbB]*j[^mbB]*d[^mbB]*")) {
            throw Errors.unsupported(
                    "reading a time with a layout that has both MS and US, or DD after DDD with no month,");
        }
        return codes.toString();
    }

    private static String fieldsOf(String codes) {
        return codes.replaceAll("%%|(%.)|.", "$1");
    }

    private static MinitableException unsupported(String field) {
        return Errors.unsupported("the layout pattern \"" + field + "\" for this type");
    }

    private static String code(Matcher part) {
        String field = Objects.requireNonNullElse(part.group("field"), "").toUpperCase(Locale.ROOT);
        Digits digits = NUMBERS.get(field);
        String code = field.isEmpty()
                ? plainText(part).replace("%", "%%")
                : digits != null ? digits.code : WORDS.getOrDefault(field, "");
        if (!field.isEmpty() && (code.isEmpty() || part.group("ordinal") != null)) {
            throw unsupported(part.group());
        }
        return code;
    }
}
