//! Reading an archive's server-sent events, however the network cuts them up. It believes only receipts.

use std::sync::Arc;

use tallyline_protocol::{Account, Network, ProofFile};
use tallyline_service::api::archive::{Incoming, MAX_CURSOR_BYTES};
use tallyline_service::api::client::CallError;

use crate::{Fate, Paid};

const MAX_LINE_BYTES: usize = 4 << 20;

/// One stream of an account's incoming payments.
#[derive(Debug)]
pub struct Events {
    network: Arc<Network>,
    account: Account,
    line: Vec<u8>,
}

impl Events {
    /// The start of a stream of payments to `account`.
    pub fn new(network: Arc<Network>, account: Account) -> Self {
        Self { network, account, line: Vec::new() }
    }

    /// Takes the stream's next bytes, and yields each payment that they complete, with the cursor after it.
    /// An error means that the archive lies, and ends the stream.
    pub fn handle_bytes(&mut self, bytes: &[u8]) -> impl Iterator<Item = Result<(String, Paid), CallError>> {
        bytes.split_inclusive(|&byte| byte == b'\n').filter_map(|piece| {
            self.line.extend_from_slice(piece);
            if self.line.len() > MAX_LINE_BYTES {
                return Some(Err(CallError::Malformed("an event is too long".to_owned())));
            }
            let line = piece.ends_with(b"\n").then(|| std::mem::take(&mut self.line))?;
            // Each event's data is one line of JSON, which repeats the event's id.
            line.strip_prefix(b"data:").map(|data| self.verify(data))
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
