mod fixtures;
use fixtures::*;
#[test]
fn reopening_restores_the_state_and_every_height() {
    let chain = Chain { validator_count: 4, transaction_count: 2, payload_bytes: 300 };
    let directory = tempfile::tempdir().unwrap();
    tiercert_storage::initialize(directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    let mut model = tiercert_types::DurableState::default();
    let limits = tiercert_storage::SegmentLimits { max_bytes: 1 << 20, max_frames: 10 };
    for height in 1..10 {
        for batch in chain.build_batches(height) {
            let (mut writer, reader, state) =
                tiercert_storage::open_with_limits(directory.path(), CHAIN_ID, VALIDATOR_INDEX, limits)
                    .unwrap();
            assert_eq!(state, model);
            writer.append(&batch).unwrap();
            writer.sync().unwrap();
            batch.iter().for_each(|record| model.apply(record));
            for height in 1..=model.get_tip_height() {
                assert_eq!(reader.read_final(height).unwrap(), Some(chain.build_final(height)));
            }
        }
    }
}
