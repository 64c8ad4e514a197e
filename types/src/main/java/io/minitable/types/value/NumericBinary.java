package io.minitable.types.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** The binary form of numeric: base-10,000 digits, with a weight, a sign and a display scale. */
final class NumericBinary {
    private static final int GROUP_DIGITS = 4;
    private static final int BASE = 10_000;
    private static final short NEGATIVE = 0x4000;

    private NumericBinary() {}

    static byte[] encode(BigDecimal number) {
        int scale = Math.max(number.scale(), 0);
        int fractionGroups = Math.ceilDiv(scale, GROUP_DIGITS);
        String digits = number.abs()
                .movePointRight(fractionGroups * GROUP_DIGITS)
                .toBigInteger()
                .toString();
        int groups = number.signum() == 0 ? 0 : Math.ceilDiv(digits.length(), GROUP_DIGITS);
        ByteBuffer out = ByteBuffer.allocate(Short.BYTES * (4 + groups));
        out.putShort((short) groups);
        out.putShort((short) (groups == 0 ? 0 : groups - fractionGroups - 1));
        out.putShort(number.signum() < 0 ? NEGATIVE : 0);
        out.putShort((short) scale);
        for (int later = groups - 1; later >= 0; later--) {
            int end = digits.length() - later * GROUP_DIGITS;
            out.putShort((short) Integer.parseInt(digits, Math.max(0, end - GROUP_DIGITS), end, 10));
        }
        return out.array();
    }

    static BigDecimal decode(ByteBuffer in) {
        int groups = Short.toUnsignedInt(in.getShort());
        int weight = in.getShort();
        short sign = in.getShort();
        int scale = in.getShort();
        if (sign != 0 && sign != NEGATIVE) {
            throw BadInput.notFinite("numeric");
        }
        if (scale < 0 || scale > NumberText.MAX_SCALE) {
            throw BinaryValues.malformed("invalid scale in numeric value");
        }
        StringBuilder digits = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
        for (int i = 0; i < groups; i++) {
            int group = in.getShort();
            if (group < 0 || group >= BASE) {
                throw BinaryValues.malformed("invalid digit in numeric value");
            }
            digits.append(Integer.toString(BASE + group), 1, 1 + GROUP_DIGITS);
        }
        return new BigDecimal(new BigInteger(digits.toString()), (groups - weight - 1) * GROUP_DIGITS)
                .setScale(scale, RoundingMode.DOWN);
    }
}
