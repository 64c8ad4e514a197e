package io.minitable.vector.block;

/**
 * One column of one block. Booleans (0 or 1), integers, dates (days), times (microseconds) and numerics of up to 18
 * digits (unscaled) are an {@link IntegerColumn}, and floats a {@link FloatColumn}. Every other type is a {@link
 * BytesColumn} of {@link io.minitable.core.Cells cells}, which each block has coded or plain as suits it. A block has wider numerics as
 * integers too, if they all fit.
 */
public sealed interface BlockColumn permits IntegerColumn, FloatColumn, BytesColumn {
    int rowCount();

    Nulls nulls();

    /** The memory that it takes, without any dictionary. */
    long sizeBytes();
}
