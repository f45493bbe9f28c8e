//! Inputs of several parts. Unlike a length prefix, a separator survives insertions, deletions and crossovers.

const SEPARATOR: &[u8] = b"\xfe--\xfd";

pub fn split_chunks(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memmem::find_iter(input, SEPARATOR).chain([input.len()]);
    ends.scan(0, |start, end| Some(&input[std::mem::replace(start, end + SEPARATOR.len())..end]))
}

pub fn join_chunks(chunks: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    Vec::from_iter(chunks).join(SEPARATOR)
}
