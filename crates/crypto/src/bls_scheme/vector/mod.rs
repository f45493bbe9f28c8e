//! What the `ifma` and `avx2` modules share.

#[cfg(test)]
pub mod test_inputs;

use std::sync::LazyLock;

/// The modulus p of the base field.
pub const MODULUS: [u64; 6] = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];

/// `TIERCERT_DISABLE_IFMA` disables all vector arithmetic, that with AVX2 too. It is unset by default, as it only costs
/// time. Set it to run on `blst` alone.
pub fn is_vector_arithmetic_enabled() -> bool {
    static IS_ENABLED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("TIERCERT_DISABLE_IFMA").is_none_or(|value| value.is_empty()));
    *IS_ENABLED
}

/// Reports a skip on standard error itself, because the test harness hides what `eprintln!` prints.
#[cfg(test)]
pub fn report_skip<T>(instructions: &str) -> Option<T> {
    use std::{io::Write, thread};
    let cause = format!("the processor lacks {instructions}, or TIERCERT_DISABLE_IFMA is set");
    writeln!(std::io::stderr().lock(), "SKIPPED {}: {cause}", thread::current().name().unwrap()).unwrap();
    None
}

#[test]
fn a_skipped_comparison_is_reported() {
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    let output = command.env("TIERCERT_DISABLE_IFMA", "1").arg("matches_blst").output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    let skip_count = stderr.matches("SKIPPED bls_scheme::").count();
    assert!(skip_count > 0 && stdout.contains(&format!("ok. {skip_count} passed")), "{stdout}{stderr}");
}
