//! A checksum that is the same for all data, so that a mutated log gets past every check of integrity.
//!
//! A mutation of a stored checksum still reads as damage.

/// It is not 0, so that unwritten space is not valid.
pub const CHECKSUM: u32 = 0xc5c5_c5c5;

pub fn hash(_bytes: &[u8]) -> u32 {
    CHECKSUM
}

#[derive(Default)]
pub struct Hasher;

impl Hasher {
    pub fn new_with_initial(_seed: u32) -> Self {
        Self
    }

    pub fn update(&mut self, _bytes: &[u8]) {}

    pub fn finalize(self) -> u32 {
        CHECKSUM
    }
}
