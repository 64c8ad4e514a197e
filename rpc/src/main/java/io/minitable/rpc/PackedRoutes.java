package io.minitable.rpc;

import com.google.protobuf.ByteString;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.TabletRoute;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A page of routes that is encoded once for many clients. Neighbouring tablets name the same few servers, so it deflates well. */
public final class PackedRoutes {
    private PackedRoutes() {}

    public static ByteString pack(List<TabletRoute> routes) {
        ByteString.Output packed = ByteString.newOutput();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream out = new DeflaterOutputStream(packed, deflater)) {
            LocateResponse.newBuilder().addAllRoutes(routes).build().writeTo(out);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return packed.toByteString();
    }

    public static List<TabletRoute> unpack(ByteString packed) {
        try (InputStream in = new InflaterInputStream(packed.newInput())) {
            return LocateResponse.parseFrom(in).getRoutesList();
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
