//! Numbers and names as text.

use tiercert_types::development::CombineMode;

/// Returns the mode as a scenario spells it.
pub fn get_mode_name(mode: CombineMode) -> &'static str {
    match mode {
        CombineMode::Batch => "batch",
        CombineMode::Individual => "individual",
        CombineMode::Serial => "serial",
        CombineMode::NaiveRetry => "naive_retry",
    }
}

/// Separates thousands with commas.
pub fn format_count(count: impl ToString) -> String {
    let mut text = count.to_string();
    let first_digit_index = usize::from(text.starts_with('-'));
    for index in (first_digit_index + 1..=text.len().saturating_sub(3)).rev().step_by(3) {
        text.insert(index, ',');
    }
    text
}

pub fn format_machine_count(count: usize) -> String {
    if count == 1 { "one machine".into() } else { format!("{} machines", format_count(count)) }
}

/// Keeps three significant digits, and at most four decimals.
pub fn format_number(value: f64) -> String {
    if value.abs() >= 99.95 {
        return format_count(value.round() as i64);
    }
    let decimal_count = (2.0 - value.abs().log10().floor()).clamp(1.0, 4.0) as usize;
    format!("{value:.decimal_count$}").trim_end_matches('0').trim_end_matches('.').into()
}

pub fn format_latency(latency_ms: f64) -> String {
    match latency_ms {
        f64::INFINITY => "timeout".into(),
        10_000.0.. => format!("{} s", format_number(latency_ms / 1e3)),
        _ => format!("{} ms", format_number(latency_ms)),
    }
}

/// Formats the least and the greatest of `values`, once if they print alike.
pub fn format_range(values: impl IntoIterator<Item = f64>, format_value: fn(f64) -> String) -> String {
    let values: Vec<f64> = values.into_iter().collect();
    match [f64::min, f64::max].map(|select| values.iter().copied().reduce(select).map(format_value)) {
        [Some(least), Some(greatest)] if least != greatest => format!("{least} to {greatest}"),
        [least, _] => least.unwrap_or("–".into()),
    }
}

pub fn format_percent(fraction: f64) -> String {
    format_number((fraction * 1e3).round() / 10.0) + "%"
}

pub fn format_ratio(dividend: f64, divisor: f64) -> String {
    let ratio = dividend / divisor;
    if ratio.is_finite() && divisor.is_finite() { format!("{ratio:.2}×") } else { "–".into() }
}

/// Replaces the characters that XML cannot hold.
pub fn replace_control_characters(text: &str) -> String {
    text.replace(
        |character: char| character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}'),
        " ",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_three_digits_and_separate_thousands() {
        let values = [0.0, 0.01234, 2.5, 10.0, 99.97, 1000.0, -123.0, -1_234_567.0];
        assert_eq!(
            values.map(format_number),
            ["0", "0.0123", "2.5", "10", "100", "1,000", "-123", "-1,234,567"]
        );
        assert_eq!([412.3, 61_250.0, f64::INFINITY].map(format_latency), ["412 ms", "61.2 s", "timeout"]);
    }
}
