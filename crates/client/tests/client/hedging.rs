//! The delay of a submission's hedge follows the latency of the latest proof.

use std::time::Duration;

use tiercert_client::{
    Level, Options,
    testing::{Behavior, build_chain, build_transaction},
};

use crate::{get_options, start_endpoints};

#[tokio::test]
async fn submission_is_hedged_only_if_it_is_slower_than_the_previous_one() {
    let (slow, transaction) = (Behavior::Delayed(Duration::from_millis(1700)), build_transaction(1, 0));
    let options = Options { hedge_delay: Duration::from_millis(1500), ..get_options() };
    let (client, [first, second]) = start_endpoints(&build_chain(1), [slow, Behavior::Silent], options);
    let submit = async || client.try_submit_and_wait(&transaction, Level::Full).await.unwrap().endpoint_index;
    assert_eq!(submit().await, 0);
    second.set_behavior(Behavior::Honest);
    assert_eq!(submit().await, 0);
    first.set_behavior(Behavior::Silent);
    assert_eq!(submit().await, 1);
}
