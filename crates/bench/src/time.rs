//! Conversions between the units of time.

pub(crate) fn convert_to_us(seconds: f64) -> i64 {
    (seconds * 1e6).round() as i64
}

pub(crate) fn convert_to_seconds(microseconds: i64) -> f64 {
    microseconds as f64 / 1e6
}

pub(crate) fn convert_to_ms(microseconds: i64) -> f64 {
    microseconds as f64 / 1e3
}
