//! Changes of addresses, by `set-address` and by rosters.

use super::chain::Chain;

const MEMBERS: [usize; 4] = [0, 1, 2, 3];

/// Moves each member to the peer address of the node `offset` further.
fn set_addresses(chain: &Chain, offset: usize) {
    for (node, index) in MEMBERS.into_iter().flat_map(|node| MEMBERS.map(|index| (node, index))) {
        let address = chain.get_peer_address(index + offset);
        chain.workspace.run(&format!(
            "set-address --config node-{node}/config.toml --index {index} --address {address}"
        ));
    }
}

fn list_addresses_in_roster(chain: &mut Chain, offset: usize) {
    for node in MEMBERS {
        let (region, address) = (node % 3, chain.get_peer_address(node + offset));
        chain
            .workspace
            .run(&format!("keygen --keep-keys --dir node-{node} --region {region} --address {address}"));
    }
    chain.change_members(&MEMBERS, "");
}

fn reset_listeners(chain: &Chain) {
    for node in MEMBERS {
        let [first, second] = [0, 4].map(|offset| chain.get_peer_address(node + offset));
        chain.edit_file(node, "config.toml", |text| text.replace(&second, &first));
    }
}

fn restart_members(chain: &mut Chain) {
    chain.kill_nodes(&MEMBERS);
    chain.spawn_nodes(&MEMBERS);
    chain.wait_for_members();
}

#[test]
fn correction_of_epoch_0_outlasts_a_handover_and_ends_for_good_with_another_listed_address() {
    let mut chain = Chain::start();
    set_addresses(&chain, 4);
    restart_members(&mut chain);
    list_addresses_in_roster(&mut chain, 0);
    restart_members(&mut chain);

    list_addresses_in_roster(&mut chain, 4);
    list_addresses_in_roster(&mut chain, 0);
    reset_listeners(&chain);
    restart_members(&mut chain);
    let address = chain.get_peer_address(8);
    let arguments = format!("set-address --config node-0/config.toml --index 1 --address {address}");
    let output = chain.workspace.run(&arguments);
    assert!(output.contains(&format!("in place of {}", chain.get_peer_address(1))), "{output}");

    // Only the floor file shows that the restored data directory is of an earlier epoch.
    chain.kill_nodes(&[0]);
    chain.run_program("rm node-0/data/0000000003.epoch");
    chain.workspace.spawn(&arguments).assert_exit(2, "pass --epoch 2");
}

#[test]
fn validators_move_back_by_a_roster_that_lists_their_corrected_addresses() {
    let mut chain = Chain::start();
    set_addresses(&chain, 4);
    restart_members(&mut chain);
    list_addresses_in_roster(&mut chain, 0);
    reset_listeners(&chain);
    restart_members(&mut chain);
}

#[test]
fn validators_reach_each_other_at_their_previous_addresses_while_the_listed_ones_are_closed() {
    let mut chain = Chain::start();
    list_addresses_in_roster(&mut chain, 4);
    chain.change_members(&MEMBERS, "--set max_delay_ms=160");
    restart_members(&mut chain);
    assert!(MEMBERS.iter().any(|&node| chain.read_log(node).contains("answers at its previous address")));
}

#[test]
fn stopped_validator_that_has_missed_a_change_needs_the_epoch() {
    let mut chain = Chain::start();
    chain.kill_nodes(&[3]);
    let arguments =
        format!("set-address --config node-3/config.toml --index 1 --address {}", chain.get_peer_address(4));
    chain.change_members(&[3, 2, 1, 0], "--set min_attestations=3");
    chain.workspace.spawn(&arguments).assert_exit(2, "a peer is in epoch 1");
    assert!(!chain.get_path(3, "genesis.json.addresses").exists());

    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.kill_nodes(&[3]);
    let output = chain.workspace.run(&arguments);
    assert!(output.contains(&format!("in place of {}", chain.get_peer_address(2))), "{output}");
}
