//! The JSON schemas of the types that are written as hex.

use std::borrow::Cow;

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

use crate::{Bitmap, ByteArray};

fn build_hex_schema(description: String, pattern: String) -> RefOr<Schema> {
    ObjectBuilder::new()
        .schema_type(Type::String)
        .description(Some(description))
        .pattern(Some(pattern))
        .into()
}

impl<const N: usize> PartialSchema for ByteArray<N> {
    fn schema() -> RefOr<Schema> {
        build_hex_schema(format!("{N} bytes in hex."), format!("^[0-9a-f]{{{}}}$", 2 * N))
    }
}

impl<const N: usize> ToSchema for ByteArray<N> {
    fn name() -> Cow<'static, str> {
        format!("Bytes{N}").into()
    }
}

impl PartialSchema for Bitmap {
    fn schema() -> RefOr<Schema> {
        let description =
            "A set of validators in hex: validator i is bit i % 8 (least significant first) of byte i / 8.";
        build_hex_schema(description.to_owned(), "^([0-9a-f]{2})+$".to_owned())
    }
}

impl ToSchema for Bitmap {}
