//! What an operator needs to change the validator set.

use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use futures::StreamExt;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tiercert_types::{
    Epoch, EpochInfo, Hash, Height,
    replication::{Frame, FrameDecoder, StreamRequest},
};

use super::{
    Client, Endpoints, Error, Failure, Served,
    endpoints::check_same_chain,
    transport::{fetch_json, fetch_large_json},
};

/// A status that awaits 8,000 validators with the longest names and addresses has about 3 MB.
const MAX_STATUS_BYTES: usize = 8 << 20;

impl Endpoints {
    /// Returns the unverified `GET /v1/change` of any endpoint. `T` is `tiercert_dkg::CeremonyStatus`.
    pub async fn get_change_status<T: DeserializeOwned>(&self) -> Result<Served<T>, Error> {
        #[derive(Deserialize)]
        struct Answer<T> {
            chain_id: Hash,
            #[serde(flatten)]
            status: T,
        }
        let fetch_status = async |index: usize| {
            let (request, timeout) = (self.list[index].get("/v1/change"), self.get_request_timeout());
            let Answer { chain_id, status } =
                fetch_large_json(request, timeout, MAX_STATUS_BYTES, &AtomicUsize::new(0)).await?;
            check_same_chain(&chain_id, &self.chain_id.unwrap_or(chain_id)).map(|()| status)
        };
        self.request_any(&fetch_status).await
    }

    /// Posts the hex of an encoded `tiercert_dkg::ChunkBatch`.
    pub async fn post_chunks(
        &self,
        endpoint_index: usize,
        batch: &str,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let request = self.list[endpoint_index]
            .post("/v1/replication/chunks")
            .json(&serde_json::json!({"batch": batch}));
        fetch_json(request, timeout).await.map(|IgnoredAny| ())
    }
}

impl Client {
    /// Returns the validators and parameters of `epoch`, verified from the genesis on. Epoch 0 needs the complete genesis.
    pub async fn get_epoch_info(&self, epoch: Epoch) -> Result<Arc<EpochInfo>, Error> {
        if epoch == Epoch::ZERO {
            return Ok(Arc::new(self.get_genesis().into()));
        }
        let fetch_info = async |index: usize| {
            self.fetch_epochs(index, epoch - 1).await?;
            // A stream without blocks has only the starts of the later epochs.
            let request = StreamRequest {
                from_height: Height::MAX,
                to_height: Some(Height::MAX - 1),
                epoch: epoch - 1,
            };
            let (mut stream, mut decoder) =
                (self.endpoints.open_replication_stream(index, request), FrameDecoder::default());
            let describe_absence =
                || Failure::Invalid(format!("the stream lacks the start of epoch {epoch}"));
            loop {
                match decoder.take_frame().map_err(Failure::from_invalid)? {
                    Some(Frame::EpochStart(start)) if start.info.epoch == epoch => {
                        self.get_verifier().add_epoch(&start.to_proof()).map_err(Failure::from_invalid)?;
                        return Ok(start.info.clone());
                    }
                    Some(_) => return Err(describe_absence()),
                    None => {
                        let chunk =
                            tokio::time::timeout(self.endpoints.get_request_timeout(), stream.next()).await;
                        decoder.append(&chunk.ok().flatten().ok_or_else(describe_absence)??);
                    }
                }
            }
        };
        Ok(self.endpoints.request_any(&fetch_info).await?.value)
    }
}
