package io.minitable.types.value;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import io.minitable.core.SqlState;
import java.math.BigInteger;
import java.net.Inet4Address;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An {@code inet} or a {@code cidr}. In a query it is a {@linkplain #encoded text} that is equal and sorts as the value does, so no engine needs
 * to know the type.
 *
 * @param width 32 bits or 128
 * @param maskLength how many of the first bits name the network
 */
public record Network(BigInteger address, int width, int maskLength) {
    private static final int IPV4_BITS = 32;
    private static final int IPV6_BITS = 128;
    private static final int HEADER_BYTES = 4;
    private static final Pattern WRITTEN = Pattern.compile(
            "(?:(\\d{1,3}(?:\\.\\d{1,3}){0,3})|([\\p{XDigit}.]{0,45}:[\\p{XDigit}:.]{0,45}))(?:/(\\d{1,3}))?");

    /** A {@code cidr} may leave out its last bytes, as in {@code 10.1/16}, and an {@code inet} those beyond its mask. */
    public static Network parse(PgType type, String text) {
        Matcher parts = WRITTEN.matcher(text);
        if (!parts.matches()) {
            throw BadInput.syntax(type.sqlName(), text);
        }
        int givenMask = parts.group(3) == null ? -1 : Integer.parseInt(parts.group(3));
        Network network = (parts.group(1) == null
                        ? ofVersion6(parts.group(2), givenMask)
                        : ofVersion4(type, parts.group(1), givenMask))
                .filter(read -> read.maskLength <= read.width)
                .orElseThrow(() -> BadInput.syntax(type.sqlName(), text));
        if (type == PgType.CIDR && !network.equals(network.network())) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.error(
                    "invalid cidr value: \"" + text + "\" has bits set to the right of its mask");
        }
        return network;
    }

    private static Optional<Network> ofVersion4(PgType type, String dotted, int givenMask) {
        int[] octets = Splitter.on('.')
                .splitToStream(dotted)
                .mapToInt(Integer::parseInt)
                .toArray();
        int writtenBits = Byte.SIZE * octets.length;
        int classBits =
                octets[0] >= 240 ? IPV4_BITS : octets[0] >= 224 ? 8 : octets[0] >= 192 ? 24 : octets[0] >= 128 ? 16 : 8;
        int mask = givenMask >= 0
                ? givenMask
                : type == PgType.INET ? IPV4_BITS : dotted.equals("224") ? 4 : Math.max(classBits, writtenBits);
        long address = IntStream.of(octets).asLongStream().reduce(0, (high, octet) -> (high << Byte.SIZE) | octet)
                << (IPV4_BITS - writtenBits);
        return Optional.of(new Network(BigInteger.valueOf(address), IPV4_BITS, mask))
                .filter(_ -> IntStream.of(octets).allMatch(octet -> octet <= 0xFF)
                        && (type == PgType.CIDR || mask / Byte.SIZE <= octets.length));
    }

    private static Optional<Network> ofVersion6(String text, int givenMask) {
        return Optional.of(text)
                .filter(InetAddresses::isInetAddress)
                .map(InetAddresses::forString)
                .map(parsed -> {
                    // Java takes ::ffff:1.2.3.4 for the address inside it.
                    BigInteger mapping = BigInteger.valueOf(parsed instanceof Inet4Address ? 0xFFFFL << IPV4_BITS : 0);
                    return new Network(
                            InetAddresses.toBigInteger(parsed).or(mapping),
                            IPV6_BITS,
                            givenMask < 0 ? IPV6_BITS : givenMask);
                });
    }

    /** Its family, its network's bits, a mark that sorts before any further bit, and its address: {@code 400001010!0a000001} for 10.0.0.1/8. */
    public String encoded() {
        return family() + digits(2, width).substring(0, maskLength) + "!" + digits(16, width / 4);
    }

    public static Network decode(String encoded) {
        int mark = encoded.indexOf('!');
        return new Network(
                new BigInteger(encoded.substring(mark + 1), 16),
                encoded.startsWith("4") ? IPV4_BITS : IPV6_BITS,
                mark - 1);
    }

    private String digits(int radix, int count) {
        return Strings.padStart(address.toString(radix), count, '0');
    }

    byte[] toBinary(PgType type) {
        byte[] header = {
            (byte) (width == IPV4_BITS ? 2 : 3),
            (byte) maskLength,
            (byte) (type == PgType.CIDR ? 1 : 0),
            (byte) (width / Byte.SIZE)
        };
        return Bytes.concat(header, HexFormat.of().parseHex(digits(16, width / 4)));
    }

    static Optional<Network> ofBinary(byte[] bytes) {
        int width = (bytes.length - HEADER_BYTES) * Byte.SIZE;
        return (width == IPV4_BITS || width == IPV6_BITS) && Byte.toUnsignedInt(bytes[1]) <= width
                ? Optional.of(new Network(
                        new BigInteger(1, bytes, HEADER_BYTES, bytes.length - HEADER_BYTES),
                        width,
                        Byte.toUnsignedInt(bytes[1])))
                : Optional.empty();
    }

    public int family() {
        return width == IPV4_BITS ? 4 : 6;
    }

    private BigInteger hostBits() {
        return BigInteger.ONE.shiftLeft(width - maskLength).subtract(BigInteger.ONE);
    }

    public Network network() {
        return new Network(address.andNot(hostBits()), width, maskLength);
    }

    public Network broadcast() {
        return new Network(address.or(hostBits()), width, maskLength);
    }

    public Network netmask() {
        return new Network(
                BigInteger.ONE.shiftLeft(width).subtract(BigInteger.ONE).andNot(hostBits()), width, width);
    }

    /** -1 stands for all the bits. */
    public Network withMaskLength(int length) {
        if (length < -1 || length > width) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("invalid mask length: " + length);
        }
        return new Network(address, width, length < 0 ? width : length);
    }

    /** Whether the other is this network, or lies inside it. */
    public boolean contains(Network other) {
        return width == other.width
                && maskLength <= other.maskLength
                && other.withMaskLength(maskLength).network().equals(network());
    }

    /** The address without its mask. */
    public String host() {
        if (width == IPV4_BITS) {
            return InetAddresses.fromInteger(address.intValue()).getHostAddress();
        }
        boolean isMapped = address.shiftRight(IPV4_BITS).equals(BigInteger.valueOf(0xFFFF));
        return isMapped || (address.bitLength() > Short.SIZE && address.bitLength() <= IPV4_BITS)
                ? (isMapped ? "::ffff:" : "::")
                        + InetAddresses.fromInteger(address.intValue()).getHostAddress()
                : InetAddresses.toAddrString(InetAddresses.fromIPv6BigInteger(address));
    }

    /** As it is sent to a client, which for a single {@code inet} is without the mask. */
    public String format(PgType type) {
        return type == PgType.INET && maskLength == width ? host() : toString();
    }

    /** As a cast to text gives it. */
    @Override
    public String toString() {
        return host() + "/" + maskLength;
    }
}
