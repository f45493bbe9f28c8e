//! The epoch for which `epoch propose` writes a change.

use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use serde_json::{Value, json};

use super::{chain::Chain, pruning::serve_answers};

/// A proxy of a node in epoch 1 first answers as that node did around the handover.
#[test]
fn proposal_during_a_handover_is_for_the_next_epoch() {
    let mut chain = Chain::start();
    chain.change_members(&[0, 1, 2, 3], "--set max_delay_ms=160");
    let ready_change = json!({
        "change_id": "ab".repeat(32), "sequence": 1, "step": "ready", "waiting_for": [], "missing_count": 0,
        "missing_proposer_count": 0, "faults": [],
    });
    // The node is about to end epoch 0, or has begun epoch 1 and not evaluated it.
    for (status_epoch, change) in [(0, ready_change), (1, Value::Null)] {
        let request_count = AtomicUsize::new(0);
        let url = serve_answers(chain.get_url(0), move |path, body| {
            let Ok(mut answer) = serde_json::from_slice::<Value>(body) else { return 200 };
            match path {
                "/v1/status" => answer["epoch"] = status_epoch.into(),
                "/v1/change" if request_count.fetch_add(1, Relaxed) < 2 => {
                    (answer["epoch"], answer["change"]) = (0.into(), change.clone())
                }
                _ => return 200,
            }
            *body = answer.to_string().into();
            200
        });
        let file = format!("proposal-{status_epoch}.json");
        chain.workspace.run(&format!("epoch propose --out {file} --genesis genesis.json --endpoint {url}"));
        let proposal: Value =
            serde_json::from_slice(&fs::read(chain.workspace.get_path(&file)).unwrap()).unwrap();
        assert_eq!(proposal["epoch"], 1, "with epoch {status_epoch} in /v1/status");
    }
}
