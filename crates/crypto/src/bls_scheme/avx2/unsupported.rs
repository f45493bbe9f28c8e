//! The interface of the `avx2` module on other architectures, where no value of [`Avx2`] exists.

use blst::{blst_fp6, blst_fp12};
use blstrs::G1Affine;

#[derive(Clone, Copy)]
pub enum Avx2 {}

impl Avx2 {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn normalize_lines(self, _: &mut [blst_fp6]) {
        match self {}
    }

    pub fn run_miller_loop(self, _: &[(G1Affine, &[blst_fp6])], _: Option<&blst_fp12>) -> blst_fp12 {
        match self {}
    }
}
