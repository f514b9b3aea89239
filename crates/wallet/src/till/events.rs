//! Reading an archive's server-sent events, however the network cuts them up. It believes only receipts.

use std::num::NonZeroUsize;
use std::sync::Arc;

use sse_core::{SseDecoder, SseEvent};
use tallyline_protocol::{Account, Network, ProofFile};
use tallyline_service::api::archive::{Incoming, MAX_CURSOR_BYTES};
use tallyline_service::api::client::CallError;

use crate::{Fate, Paid};

const MAX_EVENT_BYTES: NonZeroUsize = NonZeroUsize::new(4 << 20).unwrap();

/// One stream of an account's incoming payments.
#[derive(Debug)]
pub struct Events {
    network: Arc<Network>,
    account: Account,
    decoder: SseDecoder,
}

impl Events {
    /// The start of a stream of payments to `account`.
    pub fn new(network: Arc<Network>, account: Account) -> Self {
        Self { network, account, decoder: SseDecoder::with_limit(MAX_EVENT_BYTES) }
    }

    /// Takes the stream's next bytes, and yields each payment that they complete, with the cursor after it.
    /// An error means that the archive lies, and ends the stream.
    pub fn handle_bytes(
        &mut self,
        mut bytes: &[u8],
    ) -> impl Iterator<Item = Result<(String, Paid), CallError>> {
        std::iter::from_fn(move || {
            loop {
                match self.decoder.next(&mut bytes)? {
                    Ok(SseEvent::Message(event)) => return Some(self.verify(event.data.as_bytes())),
                    Ok(SseEvent::Retry(_)) => {}
                    Err(error) => return Some(Err(CallError::Malformed(error.to_string()))),
                }
            }
        })
    }

    fn verify(&self, data: &[u8]) -> Result<(String, Paid), CallError> {
        let Incoming { id, cursor, proof } =
            serde_json::from_slice(data).map_err(|error| CallError::Malformed(error.to_string()))?;
        if cursor.len() > MAX_CURSOR_BYTES {
            return Err(CallError::Malformed("its cursor is too long".to_owned()));
        }
        let proof = ProofFile::decode(&self.network, &proof.0).ok();
        match proof.and_then(|proof| Fate::verify(&self.network, id, proof)) {
            Some(Fate::Paid(paid)) if paid.receipt.payment().terms.payee == self.account => {
                Ok((cursor, paid))
            }
            _ => Err(CallError::Malformed(format!("it has no receipt that shows {id} paid to this account"))),
        }
    }
}
