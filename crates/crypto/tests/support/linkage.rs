//! Whether a test executable can reach the vector arithmetic.

/// Returns the name of the variable that disables the vector arithmetic, without putting it into the executable.
pub fn get_ifma_variable() -> String {
    std::hint::black_box("tiercert_disable_ifma").to_uppercase()
}

/// Every use of the vector arithmetic begins with a look at that variable, and the linker drops unreachable code
/// together with its constants.
pub fn is_ifma_linked() -> bool {
    let (executable, name) = (std::fs::read(std::env::current_exe().unwrap()).unwrap(), get_ifma_variable());
    executable.windows(name.len()).any(|window| window == name.as_bytes())
}
