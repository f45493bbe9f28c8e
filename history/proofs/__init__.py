"""A verifier for docs/encodings.md that shares no code or library with the product."""
