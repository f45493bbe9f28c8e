//! Proofs of possession, which rule out vote keys that are chosen as a function of other validators' keys.

use std::{collections::HashMap, ops::Range, slice};

use tiercert_types::{PublicKey, Signature};

use crate::{
    Error,
    curve::{decode_key, decode_signature},
    equation::{Equation, verify_equations},
    message::{Domain, hash_message},
    parallel::map_ranges,
};

const BATCH_SIZE: usize = 32;

pub(crate) fn check_distinct<'a>(vote_keys: impl Iterator<Item = &'a PublicKey>) -> Result<(), Error> {
    let mut indices = HashMap::new();
    for (index, key) in vote_keys.enumerate() {
        if let Some(first_index) = indices.insert(key, index) {
            return Err(Error::DuplicateVoteKey(first_index, index));
        }
    }
    Ok(())
}

/// Verifies a roster of `(vote_key, proof_of_possession)` on all cores. It also rejects a key that is the
/// identity, outside the subgroup or repeated. The error names an index in `roster`.
pub fn verify_possession(roster: &[(PublicKey, Signature)]) -> Result<(), Error> {
    check_distinct(roster.iter().map(|(key, _)| key))?;
    let verify_range = |range: Range<usize>| {
        let end = range.end;
        range
            .step_by(BATCH_SIZE)
            .try_for_each(|start| verify_batch(roster, start..end.min(start + BATCH_SIZE)))
    };
    map_ranges(roster.len(), verify_range).into_iter().collect()
}

/// Returns the index of the first of `key_sets` with a key that is no point of the subgroup, or the identity. It uses all
/// cores.
pub fn find_invalid_keys(key_sets: &[&[PublicKey]]) -> Option<usize> {
    let search_range = |mut range: Range<usize>| {
        range.find(|&index| key_sets[index].iter().any(|key| decode_key(key).is_none()))
    };
    map_ranges(key_sets.len(), search_range).into_iter().flatten().next()
}

fn verify_batch(roster: &[(PublicKey, Signature)], indices: Range<usize>) -> Result<(), Error> {
    let build_equation = |index: usize| {
        let (key, proof) = &roster[index];
        Ok(Equation {
            key: decode_key(key).ok_or(Error::InvalidVoteKey(index))?,
            signature: decode_signature(proof).ok_or(Error::InvalidPossession(index))?,
            message: hash_message(Domain::Possession, &key.0),
        })
    };
    let equations = indices.clone().map(build_equation).collect::<Result<Vec<_>, Error>>()?;
    if verify_equations(&equations) {
        return Ok(());
    }
    indices.zip(&equations).try_for_each(|(index, equation)| {
        verify_equations(slice::from_ref(equation)).then_some(()).ok_or(Error::InvalidPossession(index))
    })
}
