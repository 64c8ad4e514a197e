package io.minitable.sql.text;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A function's term as its {@link JavaBody}, for callers whose values are objects, such as a gateway's final step. */
public final class TermBody implements JavaBody {
    /** A final step may have thousands of bodies. One whose buffers outgrow this starts again with empty ones, and a pattern may take half. */
    private static final int MAX_KEPT_BYTES = 32 << 10;

    private final Call call;
    private final List<Scalar> operands = new ArrayList<>();
    private @Nullable Term term;
    private @Nullable Arguments row;
    private IntSupplier sizeBytes = () -> 0;

    private TermBody(Call call) {
        this.call = call;
    }

    /** Null if the call has no term. Its result is a text, an array of texts or a whole number. */
    public static @Nullable JavaBody of(Call call) {
        var body = new TermBody(call);
        body.compile();
        return body.term == null || body.sizeBytes.getAsInt() > MAX_KEPT_BYTES / 2 ? null : body;
    }

    private void compile() {
        operands.clear();
        term = Terms.compile(call, this::operand);
    }

    /** A function of JSON looks through the path or the cast that gives its document. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable Term operand(Scalar part, Terms terms) {
        sizeBytes = terms::sizeBytes;
        SqlType type = part.type();
        if (part == call
                || part instanceof Constant
                || (Terms.isJson(type) && (part instanceof Cast || JsonTerms.isPath(part)))) {
            return null;
        }
        Declined.unless(Terms.isHeldAsText(type) || Terms.isWhole(type) || ArrayTerms.holds(type));
        int index = operands.size();
        operands.add(part);
        return terms.strict(out -> {
            Arguments values = requireNonNull(row);
            if (values.isNull(index)) {
                return false;
            } else if (Terms.isWhole(type)) {
                out.set(values.whole(index));
            } else if (Terms.isHeldAsText(type)) {
                out.set(values.text(index));
            } else {
                ArrayTerms.fill(values.list(index), out);
            }
            return true;
        });
    }

    @Override
    public List<Scalar> operandsOf(Scalar same) {
        return List.copyOf(operands);
    }

    @Override
    public @Nullable Object apply(Arguments values) {
        Term result = requireNonNull(term);
        row = values;
        Object value = !result.evaluate()
                ? null
                : call.type().kind().isArray()
                        ? ArrayTerms.texts(result)
                        : Terms.isWhole(call.type()) ? (Object) result.number : result.text();
        if (sizeBytes.getAsInt() > MAX_KEPT_BYTES) {
            compile();
        }
        return value;
    }
}
