package io.minitable.vector.block;

/** Values that seldom repeat. They are stored as {@link SymbolStrings} if the layout's width says so, and otherwise as {@link PagedStrings}. */
public final class PlainColumn implements BytesColumn {
    static final int WIDTH_OF_SYMBOLS = 1;

    public sealed interface Stored permits PagedStrings, SymbolStrings, GeneratedCells {
        Reader reader();
    }

    private final ColumnLayout layout;
    private final Stored stored;

    PlainColumn(ColumnLayout layout) {
        this(
                layout,
                layout.width() == WIDTH_OF_SYMBOLS ? new SymbolStrings(layout.values()) : new PagedStrings(layout));
    }

    PlainColumn(ColumnLayout layout, Stored stored) {
        this.layout = layout;
        this.stored = stored;
    }

    public static PlainColumn of(ByteValues values, boolean compressed) {
        return new PlainColumn(ColumnLayout.of(encode(values, compressed)));
    }

    static byte[] encode(ByteValues values, boolean compressed) {
        byte[] asSymbols = compressed ? SymbolStrings.encode(values) : null;
        return asSymbols != null ? asSymbols : PagedStrings.encode(values, compressed);
    }

    public Stored stored() {
        return stored;
    }

    @Override
    public Reader reader() {
        return stored.reader();
    }

    @Override
    public int rowCount() {
        return layout.rowCount();
    }

    @Override
    public Nulls nulls() {
        return layout.nulls();
    }

    @Override
    public long sizeBytes() {
        return layout.sizeBytes();
    }
}
