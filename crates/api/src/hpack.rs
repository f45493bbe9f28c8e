//! HPACK (RFC 7541) for fields of arbitrary bytes. The decoder of the HTTP/2 library fails on a field that HTTP forbids.

use std::{collections::VecDeque, sync::LazyLock};

use bytes::Bytes;

/// The default of `SETTINGS_HEADER_TABLE_SIZE`, which the server does not change.
const MAX_TABLE_BYTES: usize = 4096;
pub(crate) const FIELD_OVERHEAD_BYTES: usize = 32;
/// Appendix A.
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""),
    (":method", "GET"),
    (":method", "POST"),
    (":path", "/"),
    (":path", "/index.html"),
    (":scheme", "http"),
    (":scheme", "https"),
    (":status", "200"),
    (":status", "204"),
    (":status", "206"),
    (":status", "304"),
    (":status", "400"),
    (":status", "404"),
    (":status", "500"),
    ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"),
    ("accept-language", ""),
    ("accept-ranges", ""),
    ("accept", ""),
    ("access-control-allow-origin", ""),
    ("age", ""),
    ("allow", ""),
    ("authorization", ""),
    ("cache-control", ""),
    ("content-disposition", ""),
    ("content-encoding", ""),
    ("content-language", ""),
    ("content-length", ""),
    ("content-location", ""),
    ("content-range", ""),
    ("content-type", ""),
    ("cookie", ""),
    ("date", ""),
    ("etag", ""),
    ("expect", ""),
    ("expires", ""),
    ("from", ""),
    ("host", ""),
    ("if-match", ""),
    ("if-modified-since", ""),
    ("if-none-match", ""),
    ("if-range", ""),
    ("if-unmodified-since", ""),
    ("last-modified", ""),
    ("link", ""),
    ("location", ""),
    ("max-forwards", ""),
    ("proxy-authenticate", ""),
    ("proxy-authorization", ""),
    ("range", ""),
    ("referer", ""),
    ("refresh", ""),
    ("retry-after", ""),
    ("server", ""),
    ("set-cookie", ""),
    ("strict-transport-security", ""),
    ("transfer-encoding", ""),
    ("user-agent", ""),
    ("vary", ""),
    ("via", ""),
    ("www-authenticate", ""),
];
/// Appendix B, by symbol and without EOS. The code is canonical, so its lengths define it.
const HUFFMAN_CODE_LENGTHS: [u8; 256] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28,
    28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6,
    6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7,
    8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7,
    15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24,
    23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23,
    23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26,
    26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20,
    21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27,
    27, 27, 26,
];

/// By code length, the symbols in the order of their codes.
static HUFFMAN_SYMBOLS: LazyLock<[Vec<u8>; 31]> = LazyLock::new(|| {
    std::array::from_fn(|length| {
        (0..=u8::MAX).filter(|&symbol| HUFFMAN_CODE_LENGTHS[symbol as usize] as usize == length).collect()
    })
});

#[derive(Clone)]
pub(crate) struct Field {
    pub name: Bytes,
    pub value: Bytes,
}

impl Field {
    pub fn get_size(&self) -> usize {
        FIELD_OVERHEAD_BYTES + self.name.len() + self.value.len()
    }

    /// Appends a literal that neither uses nor changes a table.
    pub fn encode_literal(&self, block: &mut Vec<u8>) {
        block.push(0);
        for text in [&self.name, &self.value] {
            block.push(text.len().min(0x7f) as u8);
            if let Some(mut remainder) = text.len().checked_sub(0x7f) {
                while remainder >= 0x80 {
                    block.push(remainder as u8 | 0x80);
                    remainder >>= 7;
                }
                block.push(remainder as u8);
            }
            block.extend_from_slice(text);
        }
    }
}

pub(crate) struct Decoder {
    /// The dynamic table, with the latest field first.
    table: VecDeque<Field>,
    table_bytes: usize,
    max_table_bytes: usize,
}

impl Default for Decoder {
    fn default() -> Self {
        Self { table: VecDeque::new(), table_bytes: 0, max_table_bytes: MAX_TABLE_BYTES }
    }
}

impl Decoder {
    /// Returns `None` if `block` is not valid HPACK. No later block can then be decoded.
    pub fn decode_block(&mut self, mut block: &[u8], mut visit_field: impl FnMut(&Field)) -> Option<()> {
        let input = &mut block;
        while let Some(first_byte) = input.first() {
            match first_byte {
                0x80.. => visit_field(&self.get_field(decode_integer(input, 0x7f)?)?),
                0x40.. => {
                    let field = self.decode_literal(input, 0x3f)?;
                    visit_field(&field);
                    self.table_bytes += field.get_size();
                    self.table.push_front(field);
                }
                0x20.. => {
                    self.max_table_bytes =
                        decode_integer(input, 0x1f).filter(|&size| size <= MAX_TABLE_BYTES)?
                }
                _ => visit_field(&self.decode_literal(input, 0x0f)?),
            }
            while self.table_bytes > self.max_table_bytes {
                self.table_bytes -= self.table.pop_back()?.get_size();
            }
        }
        Some(())
    }

    fn get_field(&self, index: usize) -> Option<Field> {
        match STATIC_TABLE.get(index.checked_sub(1)?) {
            Some(&(name, value)) => Some(Field { name: name.into(), value: value.into() }),
            None => self.table.get(index - 1 - STATIC_TABLE.len()).cloned(),
        }
    }

    fn decode_literal(&self, input: &mut &[u8], prefix_mask: u8) -> Option<Field> {
        let name = match decode_integer(input, prefix_mask)? {
            0 => decode_string(input)?,
            index => self.get_field(index)?.name,
        };
        Some(Field { name, value: decode_string(input)? })
    }
}

fn decode_integer(input: &mut &[u8], prefix_mask: u8) -> Option<usize> {
    let mut value = usize::from(input.split_off_first()? & prefix_mask);
    if value < prefix_mask.into() {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = input.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    None
}

fn decode_string(input: &mut &[u8]) -> Option<Bytes> {
    let is_huffman_coded = input.first()? & 0x80 != 0;
    let length = decode_integer(input, 0x7f)?;
    let bytes = input.split_off(..length)?;
    if is_huffman_coded { decode_huffman(bytes) } else { Some(Bytes::copy_from_slice(bytes)) }
}

fn decode_huffman(bytes: &[u8]) -> Option<Bytes> {
    let (symbols_by_length, mut text) = (&*HUFFMAN_SYMBOLS, Vec::with_capacity(bytes.len() * 8 / 5));
    // `offset` is the value of the latest `bit_count` bits, less the first code of that length.
    let (mut offset, mut bit_count) = (0, 0);
    for bit in bytes.iter().flat_map(|byte| (0..8).rev().map(move |shift| byte >> shift & 1)) {
        (offset, bit_count) = (2 * offset + usize::from(bit), bit_count + 1);
        let symbols = symbols_by_length.get(bit_count)?;
        match symbols.get(offset) {
            Some(&symbol) => {
                text.push(symbol);
                (offset, bit_count) = (0, 0);
            }
            None => offset -= symbols.len(),
        }
    }
    let max_padding_bits = bytes.last().map_or(0, |byte| byte.trailing_ones().min(7));
    (bit_count <= max_padding_bits as usize).then(|| text.into_boxed_slice().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_fields(decoder: &mut Decoder, block: &[u8]) -> Option<String> {
        let mut text = String::new();
        decoder.decode_block(block, |Field { name, value }| {
            text += &format!("{}={};", name.escape_ascii(), value.escape_ascii())
        })?;
        Some(text)
    }

    /// RFC 7541, appendix C.4.
    #[test]
    fn example_requests_are_decoded() {
        let mut decoder = Decoder::default();
        for (block, expected_fields, expected_table_bytes) in [
            ("828684418cf1e3c2e5f23a6ba0ab90f4ff", "http;:path=/;:authority=www.example.com;", 57),
            (
                "828684be5886a8eb10649cbf",
                "http;:path=/;:authority=www.example.com;cache-control=no-cache;",
                110,
            ),
            (
                "828785bf408825a849e95ba97d7f8925a849e95bb8e8b4bf",
                "https;:path=/index.html;:authority=www.example.com;custom-key=custom-value;",
                164,
            ),
        ] {
            let fields = decode_fields(&mut decoder, &const_hex::decode(block).unwrap());
            assert_eq!(fields, Some(format!(":method=GET;:scheme={expected_fields}")));
            assert_eq!(decoder.table_bytes, expected_table_bytes);
        }
    }

    #[test]
    fn invalid_blocks_are_rejected() {
        for (name, block) in [
            ("index 0", "80"),
            ("index beyond the table", "be"),
            ("index of an evicted field", "3f034001610040016200bf"),
            ("table of 4,097 bytes", "3fe21f"),
            ("integer overflow", "ffffffffffffffffffffff01"),
            ("truncated string", "040261"),
            ("padding of zeros", "048118"),
            ("padding of 8 bits", "0481ff"),
            ("EOS", "0484ffffffff"),
        ] {
            assert_eq!(
                decode_fields(&mut Decoder::default(), &const_hex::decode(block).unwrap()),
                None,
                "{name}"
            );
        }
    }

    #[test]
    fn literals_of_every_length_encoding_are_decoded() {
        for length in [0, 126, 127, 128, 254, 255, 16_510, 16_511] {
            let (value, mut block) = ("v".repeat(length), Vec::new());
            Field { name: "n".into(), value: value.clone().into() }.encode_literal(&mut block);
            assert_eq!(decode_fields(&mut Decoder::default(), &block), Some(format!("n={value};")));
        }
    }
}
