//! The lanes on real processes.

use crate::{
    probes::create_unique_transaction,
    support::{TestCluster, assert_retained, fetch_json, send_request, wait_for},
};

#[test]
fn lanes_keep_the_order_of_a_client_while_a_validator_fails_and_catches_up() {
    const TRANSACTION_COUNT: usize = 300;
    let mut cluster = TestCluster::start(4);
    let api_url = cluster.get_api_url(0);
    let first_height = cluster.save_transaction(0, "before").finality.header.height + 1;

    let (url, mut payloads) = (format!("{api_url}/v1/transactions"), Vec::new());
    for number in 0..TRANSACTION_COUNT {
        if number == TRANSACTION_COUNT / 2 {
            cluster.processes.kill(&[3]);
        }
        let transaction = create_unique_transaction(8000);
        wait_for("an accepted transaction", || {
            (send_request(&url, Some(&transaction)).0 == 202).then_some(())
        });
        payloads.push(transaction["payload"].clone());
    }
    let proof = cluster.save_transaction(0, "after");
    cluster.restart(&[3]);
    assert_retained(&cluster.get_api_url(3), &proof);

    let mut included = Vec::new();
    for height in first_height..=proof.finality.header.height {
        let block = fetch_json(&format!("{}/v1/blocks/{height}", cluster.get_api_url(3)));
        let transactions = block["transactions"].as_array().unwrap();
        included.extend(transactions.iter().map(|transaction| transaction["payload"].clone()));
    }
    assert_eq!(included.len(), TRANSACTION_COUNT + 1);
    assert!(included[..TRANSACTION_COUNT] == payloads, "the blocks have another order than the submissions");
}
