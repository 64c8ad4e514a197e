package io.minitable.sql.function;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Functions of texts whose code is in a module above this one, which provides them. */
public interface ProvidedFunctions {
    Supplier<ProvidedFunctions> PROVIDED = Suppliers.memoize(
            () -> ServiceLoader.load(ProvidedFunctions.class, ProvidedFunctions.class.getClassLoader())
                    .findFirst()
                    .orElseThrow());

    @Nullable
    String apply(String name, List<String> arguments);
}
