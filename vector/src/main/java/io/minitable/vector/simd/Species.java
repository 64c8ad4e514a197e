package io.minitable.vector.simd;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** The processor's widest vectors. */
final class Species {
    static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    /**
     * Whether moving lanes together under a mask takes a few instructions, as with AVX2 and AVX-512. Elsewhere the JVM does it
     * with objects, far more slowly than a plain loop.
     */
    static final boolean COMPRESSES =
            LONGS.length() >= 4 && System.getProperty("os.arch", "").matches("amd64|x86_64");

    private Species() {}
}
