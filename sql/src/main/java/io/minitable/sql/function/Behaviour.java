package io.minitable.sql.function;

import static io.minitable.sql.function.Monotonicity.DECREASING;
import static io.minitable.sql.function.Monotonicity.INCREASING;
import static io.minitable.sql.function.Monotonicity.NONE;
import static io.minitable.sql.function.Role.ARITHMETIC;
import static io.minitable.sql.function.Role.FORMATTING;
import static io.minitable.sql.function.Role.UNLISTED;

import com.google.common.base.Splitter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.value.PgType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** What planners may assume of the functions of one name. Of a name that is not listed here they may assume nothing. */
record Behaviour(Role role, Slope slope) {
    private static final Slope UNKNOWN = (_, _) -> NONE;
    private static final Slope RISES = (_, _) -> INCREASING;
    private static final Slope FALLS = (_, _) -> DECREASING;
    private static final Slope DIFFERENCE =
            (arguments, position) -> position == arguments.size() - 1 ? DECREASING : INCREASING;

    private static final Set<String> LEADING_FIELDS =
            Set.of("epoch", "julian", "year", "isoyear", "decade", "century", "millennium");

    /** The layouts that write a time from its largest field down, so that the texts sort as the times do. */
    private static final Pattern SORTABLE_LAYOUT = Pattern.compile(
            "(?i)IYYY(\\W?(\"W\")?IW)?|YYYY(\\W?MM(\\W?DD((\\W|\"T\")?HH24(\\W?MI(\\W?SS(\\W?[MU]S)?(\"Z\")?)?)?)?)?)?");

    private static final Map<String, Behaviour> BY_NAME = new HashMap<>();

    static {
        list(ARITHMETIC, RISES, "+,least,greatest,coalesce,ceil,floor,sqrt,cbrt,exp,ln,degrees,radians,trim_scale");
        list(ARITHMETIC, RISES, "asin,atan,sinh,tanh,asinh,make_date,make_time,make_timestamp,make_interval");
        list(ARITHMETIC, RISES, "justify_interval,justify_days,justify_hours");
        list(ARITHMETIC, FALLS, "acos");
        list(ARITHMETIC, DIFFERENCE, "-,age");
        list(ARITHMETIC, risesWith(0), "round,trunc,round seconds,to_timestamp,nullif");
        list(ARITHMETIC, risesWith(1), "date_trunc,date_bin");
        list(ARITHMETIC, risesWith(0, arguments -> arguments.size() == 1), "log");
        list(ARITHMETIC, risesWith(0, Behaviour::hasRisingBuckets), "width_bucket");
        list(ARITHMETIC, (arguments, position) -> signOf(arguments.get(1 - position)), "*");
        list(ARITHMETIC, (arguments, position) -> position == 0 ? signOf(arguments.getLast()) : NONE, "/,div");
        list(ARITHMETIC, UNKNOWN, "abs,power,sin,cos,tan,cot,cosh,atan2");
        // Clocks go back when summer time ends.
        list(ARITHMETIC, UNKNOWN, "to local,to instant");

        list(FORMATTING, risesWith(1, Behaviour::isLeadingField), "extract");
        list(FORMATTING, risesWith(0, Behaviour::isSortableLayout), "zoned to_char");
        list(FORMATTING, risesWith(0, arguments -> signOf(arguments.getLast()) == INCREASING), "left");
        list(FORMATTING, risesWith(0, arguments -> arguments.get(1).equals(Scalars.integer(1))), "substr,substring");
        list(FORMATTING, UNKNOWN, "%,to_char,pg_size_pretty,format,in width,concat,concat_ws,||,with padding,to_hex");
        list(FORMATTING, UNKNOWN, "upper,lower,initcap,right,lpad,rpad,ltrim,rtrim,btrim,split_part,repeat,encode");
        list(FORMATTING, UNKNOWN, "ascii upper,ascii lower,ascii initcap,libc initcap,unicode initcap");
        list(FORMATTING, UNKNOWN, "length,char_length,character_length,octet_length,quote_literal,quote_ident,md5");
        list(FORMATTING, UNKNOWN, "checked name,replace,translate,regexp_replace,regexp_substr,overlay,reverse");
        list(FORMATTING, UNKNOWN, "with offset,offset text,with scale,months part,days part,micros part,interval of");
        list(FORMATTING, UNKNOWN, "array,[],[:],array_to_string,array_sort,array_remove,unnest,generate_series");
        list(FORMATTING, UNKNOWN, "calendar generate_series,set size,json string,json key,json number or time");
        list(
                FORMATTING,
                UNKNOWN,
                "trusted json,json row,row_to_json,array_to_json,jsonb_pretty,jsonb_strip_nulls,->,->>");

        list(UNLISTED, RISES, "and,or,is true,sign");
        // One array is above another if it contains it.
        list(UNLISTED, RISES, "&&");
        list(UNLISTED, risesWith(0), "@>");
        list(UNLISTED, risesWith(1), "<@,equals any");
        list(UNLISTED, FALLS, "not,is false");
        list(UNLISTED, DIFFERENCE, ">,>=");
        list(
                UNLISTED,
                (arguments, position) -> DIFFERENCE.of(arguments, position).reversed(),
                "<,<=");

        list(Role.STATISTIC, UNKNOWN, "count,sum,avg,stddev,stddev_samp,stddev_pop,variance,var_samp,var_pop");
        list(Role.STATISTIC, UNKNOWN, "corr,covar_pop,covar_samp,regr_count,regr_avgx,regr_avgy,regr_r2");
        list(Role.STATISTIC, UNKNOWN, "regr_slope,regr_intercept,regr_sxx,regr_sxy,regr_syy");
        list(Role.GREATEST, RISES, "max,bool_or");
        list(Role.LEAST, RISES, "min,bool_and,every");
        list(Role.QUANTILE, UNKNOWN, "percentile_cont,percentile_disc");
        list(Role.PLACE, UNKNOWN, "row_number,rank,dense_rank,percent_rank,cume_dist,ntile");
        list(Role.OTHER_ROW, UNKNOWN, "lag,lead,first_value,last_value,nth_value");
    }

    /** The monotonicity in one argument, which may depend on the constants among the others. */
    interface Slope {
        Monotonicity of(List<Scalar> arguments, int position);
    }

    static Behaviour of(String name) {
        return BY_NAME.getOrDefault(name, new Behaviour(UNLISTED, UNKNOWN));
    }

    private static void list(Role role, Slope slope, String names) {
        Splitter.on(',').split(names).forEach(name -> BY_NAME.put(name, new Behaviour(role, slope)));
    }

    private static Slope risesWith(int argument) {
        return risesWith(argument, _ -> true);
    }

    private static Slope risesWith(int argument, Predicate<List<Scalar>> condition) {
        return (arguments, position) -> position == argument && condition.test(arguments) ? INCREASING : NONE;
    }

    /** How a product moves with its other factor. */
    private static Monotonicity signOf(Scalar factor) {
        return factor instanceof Constant(Number number, var _)
                ? (number.doubleValue() < 0 ? DECREASING : INCREASING)
                : NONE;
    }

    private static boolean hasRisingBuckets(List<Scalar> arguments) {
        return arguments.size() == 2
                || (arguments.get(1) instanceof Constant(Number first, var _)
                        && arguments.get(2) instanceof Constant(Number last, var _)
                        && first.doubleValue() < last.doubleValue());
    }

    /** The difference of two times has no months, so its days lead. */
    private static boolean isLeadingField(List<Scalar> arguments) {
        String field = TimeFields.field(arguments.getFirst());
        return LEADING_FIELDS.contains(field)
                || (field.equals("day")
                        && arguments.getLast() instanceof Scalar.Call difference
                        && difference.name().equals("-")
                        && !difference.arguments().getFirst().type().is(PgType.INTERVAL));
    }

    private static boolean isSortableLayout(List<Scalar> arguments) {
        return arguments.get(1) instanceof Constant(String layout, var _)
                && SORTABLE_LAYOUT.matcher(layout).matches();
    }
}
