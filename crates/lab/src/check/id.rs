//! Payment ids in a history. A hand-written one may use short ids, so any length up to 64 digits will do.

use std::fmt;

/// Up to 64 hex digits, or a short name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Id {
    /// Two digits a byte, and the number of digits.
    Hex([u8; 32], u8),
    /// The text, and its length.
    Name([u8; 32], u8),
}

/// The value of each hex digit, and `NOT_HEX` for any other byte. A table, since branches on random digits miss.
const DIGITS: [u8; 256] = {
    let mut table = [NOT_HEX; 256];
    let mut byte = 0;
    while byte < 256 {
        if let Some(digit) = (byte as u8 as char).to_digit(16) {
            table[byte] = digit as u8;
        }
        byte += 1;
    }
    table
};
const NOT_HEX: u8 = 0x10;

impl Id {
    pub fn parse(text: &str) -> Option<Self> {
        let (text, mut bytes, mut flags) = (text.as_bytes(), [0; 32], 0);
        for (position, byte) in text.iter().take(64).enumerate() {
            let digit = DIGITS[usize::from(*byte)];
            flags |= digit;
            bytes[position / 2] |= digit << (4 - position % 2 * 4);
        }
        if text.len() <= 64 && flags < NOT_HEX {
            return Some(Self::Hex(bytes, text.len() as u8));
        }
        bytes = [0; 32];
        bytes.get_mut(..text.len())?.copy_from_slice(text);
        Some(Self::Name(bytes, text.len() as u8))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Hex(bytes, digits) => f.write_str(&hex::encode(bytes)[..usize::from(digits)]),
            Self::Name(bytes, length) => f.write_str(&String::from_utf8_lossy(&bytes[..usize::from(length)])),
        }
    }
}
