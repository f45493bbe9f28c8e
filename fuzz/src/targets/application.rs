//! What an application, its operator and its clients provide. The first byte selects the parser.

use bytes::BytesMut;
use ed25519_dalek::SigningKey;
use tiercert_application::{
    ApplicationGenesis,
    abci::{Address, Response, append_frame, messages, take_frame},
};
use tiercert_ledger::{AccountProof, Transfer};
use tiercert_types::{ByteArray, Hash, TransactionResult};

use super::Target;

const CHAIN_ID: Hash = ByteArray([7; 32]);
const GENESIS: &str = r#"{"chain_id": "a", "initial_height": "1", "app_state": {"a": [" \" \\", 1]},
  "consensus_params": {"block": {"max_gas": "-1"}, "evidence": {"max_age_duration": 1}, "abci": {}},
  "validators": [{"power": "1", "pub_key":
    {"type": "tendermint/PubKeyEd25519", "value": "AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE="}}]}"#;

pub struct ApplicationTarget {
    signed_transfer: Vec<u8>,
}

impl ApplicationTarget {
    pub fn new() -> Self {
        let key = SigningKey::from_bytes(&[1; 32]);
        let sender = ByteArray(key.verifying_key().to_bytes());
        Self {
            signed_transfer: Transfer { sender, recipient: CHAIN_ID, amount: 1, nonce: 0 }
                .sign(&CHAIN_ID, &key),
        }
    }
}

impl Target for ApplicationTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let result = messages::ExecTxResult {
            code: 1,
            log: "log".into(),
            events: vec![Default::default()],
            ..Default::default()
        };
        let response = messages::ResponseFinalizeBlock { tx_results: vec![result], ..Default::default() };
        let mut frame = Vec::new();
        append_frame(&mut frame, &messages::Response { value: Some(Response::FinalizeBlock(response)) });
        let contents = [
            frame,
            GENESIS.into(),
            "tcp://127.0.0.1:1".into(),
            serde_json::to_vec(&TransactionResult::default()).unwrap(),
            self.signed_transfer.clone(),
            borsh::to_vec(&(CHAIN_ID, 1_u64, Some((CHAIN_ID, 2_u64, 3_u64)), vec![CHAIN_ID; 256])).unwrap(),
        ];
        (0..).zip(contents).map(|(selector, content)| [vec![selector], content].concat()).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Some((&selector, content)) = input.split_first() else { return false };
        let text = String::from_utf8_lossy(content);
        match selector {
            0 => matches!(take_frame::<messages::Response>(&mut BytesMut::from(content)), Ok(Some(_))),
            1 => ApplicationGenesis::parse(&text)
                .map(|genesis| {
                    assert_eq!(ApplicationGenesis::parse(&text.replace('\n', "\r\n ")).unwrap(), genesis)
                })
                .is_ok(),
            2 => text
                .parse::<Address>()
                .map(|address| assert_eq!(address.to_string().parse(), Ok(address)))
                .is_ok(),
            3 => serde_json::from_slice::<TransactionResult>(content)
                .map(|result| result.compute_hash())
                .is_ok(),
            4 => Transfer::verify_payloads(&[content, content], &CHAIN_ID)[0]
                .map(|_| assert_eq!(content, self.signed_transfer))
                .is_ok(),
            _ => borsh::from_slice::<AccountProof>(content)
                .map(|proof| assert_eq!(proof.verify(&CHAIN_ID, &[0; 32]), None))
                .is_ok(),
        }
    }
}
