//! The OpenAPI document against the server's real responses.

use std::{collections::BTreeSet, sync::Arc};

use serde_json::{Value, json};
use tiercert_dkg::{Ceremony, Checkpoint};
use tiercert_types::{CeremonyBlock, Epoch, Height};

use crate::{
    client::build_request,
    replication::FrameStream,
    validator::{Validator, build_transactions},
};

/// Returns the errors of `instance` against `schema`, whose references point into `document`.
fn validate_instance(document: &Value, schema: &Value, instance: &Value) -> Vec<String> {
    assert!(schema.is_object(), "the schema for {instance} is missing");
    let root = json!({"allOf": [schema], "components": document["components"]});
    let validator = jsonschema::validator_for(&root).unwrap();
    validator.iter_errors(instance).map(|error| error.to_string()).collect()
}

struct OneCheckpoint;

impl tiercert_api::CeremonyStore for OneCheckpoint {
    fn load_checkpoint(&self, _: Epoch) -> Option<Vec<u8>> {
        Some(vec![1])
    }

    fn load_block(&self, _: Height) -> Option<CeremonyBlock> {
        Some(CeremonyBlock {
            header: Default::default(),
            metadata: "metadata".into(),
            system_data: "data".into(),
        })
    }
}

#[tokio::test]
async fn every_documented_response_matches_a_real_one() {
    let mut validator = Validator::start();
    validator.ledger.attach_ceremony_store(Arc::new(OneCheckpoint));
    let transactions = build_transactions(3, 8);
    let id = validator.save_block(None, &transactions).block.transaction_ids[1].to_string();
    validator.enter_next_epoch();
    let (genesis, checkpoint) = (&*validator.chain.genesis, Checkpoint::new(Epoch::ZERO, Height(1)));
    validator
        .ledger
        .set_change_status(&Ceremony::new(genesis, Arc::new(genesis.into()), checkpoint).get_status());
    let document: Value = validator.get("/v1/openapi.json").await.parse(200);
    let mut operation_count = 0;
    for (template, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let path = template.replace("{height}", "1").replace("{epoch}", "1").replace("{id}", &id);
            let path = path.replace("{from_height}/{to_height}", "1/1");
            let mut queries = vec![String::new()];
            for parameter in operation["parameters"].as_array().into_iter().flatten() {
                assert!(parameter["schema"].is_object(), "{parameter}");
                let value = match (parameter["in"].as_str().unwrap(), parameter["name"].as_str().unwrap()) {
                    ("query", "wait") if method == "get" => json!(true),
                    ("query", "wait" | "level") => json!("saved"),
                    ("query", "format") => json!("json"),
                    ("query", "result") => json!(false),
                    ("query", "chain_id") => json!(validator.chain.genesis.chain_id),
                    ("query", _) => json!(1),
                    _ => continue,
                };
                assert_eq!(validate_instance(&document, &parameter["schema"], &value), [""; 0]);
                queries.push(format!("?{}={value}", parameter["name"]).replace('"', ""));
            }
            let body = match path.as_str() {
                "/v1/transactions" => json!(transactions[1]),
                "/v1/transactions/batch" => {
                    json!([transactions[1], {"payload": "", "expires_at_ms": u64::MAX}])
                }
                "/v1/replication/nonces" => json!({"nonce": id}),
                "/v1/replication/chunks" => json!({"batch": "00".repeat(12)}),
                _ => json!({"delay_ms": 1}),
            };
            if let Some(schema) = operation.pointer("/requestBody/content/application~1json/schema") {
                assert_eq!(validate_instance(&document, schema, &body), [""; 0]);
            }
            let mut statuses = BTreeSet::new();
            for query in queries {
                let request =
                    build_request(&method.to_uppercase(), &format!("{path}{query}"), body.to_string());
                if operation["responses"]["200"]["content"]["text/event-stream"].is_object() {
                    validator
                        .open_stream(request)
                        .await
                        .expect_height(if query.contains("from_height") { 1 } else { 2 })
                        .await;
                    statuses.insert("200".to_owned());
                    continue;
                }
                if operation["responses"]["200"]["content"]["application/octet-stream"].is_object()
                    && !path.ends_with("/stream")
                {
                    statuses.insert(validator.send(request).await.status.to_string());
                    continue;
                }
                if operation["responses"]["200"]["content"]["application/octet-stream"].is_object() {
                    let query =
                        format!("from_height=1{}", query.replace("?from_height=1", "").replace('?', "&"));
                    assert!(FrameStream::open(&validator, &query).await.read_frame().await.is_some());
                    statuses.insert("200".to_owned());
                    continue;
                }
                let reply = validator.send(request).await;
                let content_type = reply.headers["content-type"].to_str().unwrap().split(';').next().unwrap();
                let schema =
                    &operation["responses"][reply.status.to_string()]["content"][content_type]["schema"];
                let instance = serde_json::from_str(&reply.text).unwrap_or(json!(reply.text));
                assert_eq!(validate_instance(&document, schema, &instance), [""; 0], "{path}{query}");
                statuses.insert(reply.status.to_string());
            }
            let oversized = build_request(
                &method.to_uppercase(),
                &path,
                vec![0; if path.ends_with("/batch") { 1_100_000 } else { 200_000 }],
            );
            let schema = &operation["responses"]["default"]["content"]["application/json"]["schema"];
            assert_eq!(
                validate_instance(&document, schema, &validator.send(oversized).await.parse(413)),
                [""; 0]
            );
            statuses.insert("default".to_owned());
            operation_count += 1;
            assert_eq!(
                statuses,
                operation["responses"].as_object().unwrap().keys().cloned().collect(),
                "{path}"
            );
        }
    }
    assert_eq!(operation_count, 27);
}

#[tokio::test]
async fn the_schemas_reject_a_malformed_finality_object() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(1);
    let document: Value = validator.get("/v1/openapi.json").await.parse(200);
    let mut finality: Value = validator.get("/v1/finality/1").await.parse(200);
    finality["header"].as_object_mut().unwrap().remove("slot");
    finality["preliminary"]["signature"] = finality["block_hash"].clone();
    let schema = json!({"$ref": "#/components/schemas/Finality"});
    assert_eq!(validate_instance(&document, &schema, &finality).len(), 2);
}
