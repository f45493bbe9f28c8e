//! A directory and a floor file belong to one node, whatever its index in an epoch is.

use std::fs;

use tiercert_storage::{Error, Owner, open};
use tiercert_types::{ByteArray, DurableState, Height, Record, View};

use crate::{
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    test_log::*,
};

const VALIDATORS: [Owner; 3] = [
    Owner::GenesisValidator(VALIDATOR_INDEX),
    Owner::Joiner(ByteArray([1; 16])),
    Owner::Joiner(ByteArray([2; 16])),
];

#[test]
fn directory_and_floor_file_of_a_validator_are_refused_for_every_other_owner() {
    for owner in VALIDATORS {
        let parent = tempfile::tempdir().unwrap();
        let [path, floor_path] = ["data", "floor"].map(|name| parent.path().join(name));
        let (mut writer, ..) = open(&path, CHAIN_ID, owner).unwrap();
        writer.attach_floor_file(floor_path.clone()).unwrap();
        writer.append(&[Record::Floor(View(3))]).and_then(|()| writer.sync()).unwrap();
        drop(writer);
        let floor_bytes = fs::read(&floor_path).unwrap();
        for other in VALIDATORS.into_iter().chain([Owner::Follower]).filter(|&other| other != owner) {
            let result = open(&path, CHAIN_ID, other);
            assert!(matches!(result, Err(Error::WrongValidator { found, .. }) if found == owner));
            let (mut writer, ..) = open(&parent.path().join(other.to_string()), CHAIN_ID, other).unwrap();
            let result = writer.attach_floor_file(floor_path.clone());
            assert!(matches!(result, Err(Error::WrongFloorFileOwner { found, .. }) if found == owner));
        }
        assert_eq!(fs::read(&floor_path).unwrap(), floor_bytes);
        assert_eq!(
            open(&path, CHAIN_ID, owner).unwrap().2,
            DurableState { floor: View(3), ..Default::default() }
        );
    }
}

#[test]
fn validator_takes_over_the_history_of_a_follower_with_a_lost_vote_log() {
    for owner in VALIDATORS {
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, ..) = open(directory.path(), CHAIN_ID, Owner::Follower).unwrap();
        writer.append(&[Record::Floor(View(1)), Record::Final(CHAIN.build_final(1))]).unwrap();
        writer.start_segment().unwrap();
        writer.append(&[Record::Final(CHAIN.build_final(2))]).unwrap();
        drop(writer);
        assert!(!open(directory.path(), CHAIN_ID, Owner::Follower).unwrap().2.is_lost);
        for _ in 0..2 {
            let (_, reader, state) = open(directory.path(), CHAIN_ID, owner).unwrap();
            assert_eq!((state.is_lost, state.get_tip_height()), (true, Height(2)));
            assert_eq!(find_damaged_heights(&reader), []);
        }
        let result = open(directory.path(), CHAIN_ID, Owner::Follower);
        assert!(matches!(result, Err(Error::WrongValidator { .. })));
    }
}
