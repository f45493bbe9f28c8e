//! The interface of the `ifma` module on other architectures, where no value of [`Ifma`] exists.

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine};
use tiercert_types::{PublicKey, Signature};

use crate::curve::Scalars;

pub const LANE_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub enum Ifma {}

#[derive(Clone)]
pub enum Lines {}

impl Ifma {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn decompress_points(self, _: &[Signature]) -> Vec<Option<G1Affine>> {
        match self {}
    }

    pub fn decode_keys(self, _: &[PublicKey]) -> Vec<Option<G2Affine>> {
        match self {}
    }

    pub fn check_subgroup(self, _: &[G1Affine]) -> Vec<bool> {
        match self {}
    }

    pub fn multiply_rows(self, _: &[G1Affine], _: &Scalars, _: usize) -> Vec<G1Projective> {
        match self {}
    }

    pub fn multiply_in_buckets(self, _: &[G1Affine], _: &Scalars) -> G1Projective {
        match self {}
    }

    pub fn compute_lines(self, _: &G2Affine) -> Lines {
        match self {}
    }

    pub fn run_miller_loop(self, _: &[(G1Affine, &Lines)], _: Option<&blst_fp12>) -> blst_fp12 {
        match self {}
    }

    pub fn exponentiate_finally(self, _: blst_fp12) -> blst_fp12 {
        match self {}
    }

    pub fn multiply_powers(self, _: &[blst_fp12], _: &[usize]) -> blst_fp12 {
        match self {}
    }
}
