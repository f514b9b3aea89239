//! What `--save-cut` writes: a cut, and what an audit of the next period must know of all that lies under it.
//!
//! Nobody signs the second part, and an omission from it could not be noticed. Its checksum shows only that it is as an audit of this very
//! cut wrote it. It has ids, dates and votes, which a closed network shows to strangers too, and no terms.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Digest, Domain, LossNotice, Network, NetworkId, PaymentId, Seal, Timestamp, wire};

use crate::cut::{Cut, Hole};
use crate::error::Error;
use crate::json;
use crate::log::Seen;

/// A cut that has been audited, from which the next audit can go on.
#[derive(Clone, Debug)]
pub struct AuditedCut {
    pub(crate) cut: Cut,
    pub(crate) confirmed: u64,
    /// Each payment that has a yes, has not been counted, and may yet be confirmed.
    pub(crate) undecided: HashMap<PaymentId, (Issued, Arc<Seen>)>,
}

/// A payment's date, unless it is of format 1, and so has no deadline.
pub(crate) type Issued = Option<Timestamp>;

/// The payments of a bundle have the same votes, which are written once.
type Groups<S> = Vec<(S, Vec<(PaymentId, Issued)>)>;

/// A file that holds a cut. Statements' cuts and those of earlier releases have nothing else.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedCut {
    network: NetworkId,
    heads: Vec<Option<Seal>>,
    #[serde(default)]
    losses: Vec<LossNotice>,
    #[serde(default)]
    holes: Vec<Hole>,
    #[serde(default)]
    audited: Option<Audited>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    until: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
struct Audited {
    confirmed: u64,
    /// Encoded [`Groups`], in base64.
    undecided: String,
    checksum: Digest,
}

impl AuditedCut {
    /// The cut before anything was sealed.
    pub fn beginning(network: &Network) -> Self {
        Self { cut: Cut::empty(network), confirmed: 0, undecided: HashMap::default() }
    }

    /// The cut itself.
    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    /// How many payments have been counted as confirmed up to it, in all periods.
    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// How many payments it hands on to the next period.
    pub fn undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Writes it, durably.
    pub fn save(&self, network: &Network, path: &Path) -> Result<(), Error> {
        let mut groups = BTreeMap::new();
        for (&id, (issued, seen)) in BTreeMap::from_iter(&self.undecided) {
            groups.entry(wire::encode(&**seen)).or_insert((&**seen, Vec::new())).1.push((id, *issued));
        }
        let groups: Groups<&Seen> = groups.into_values().collect();
        let (confirmed, undecided) = (self.confirmed, BASE64_STANDARD.encode(wire::encode(&groups)));
        let checksum = checksum(network, &self.cut, confirmed, &undecided);
        let Cut { network, heads, losses, holes } = self.cut.clone();
        let audited = Some(Audited { confirmed, undecided, checksum });
        json::write(path, &SavedCut { network, heads, losses, holes, audited, until: None })
    }
}

impl SavedCut {
    /// Reads a file. What it holds is not yet checked.
    pub fn read(path: &Path) -> Result<Self, Error> {
        json::read(path)
    }

    /// A cut that stands for a cut-off which could not be settled as such.
    pub fn proposed(Cut { network, heads, losses, holes }: Cut, until: Option<Timestamp>) -> Self {
        Self { network, heads, losses, holes, audited: None, until }
    }

    /// The cut-off that it stands for, if it was [proposed](Self::proposed).
    pub fn until(&self) -> Option<Timestamp> {
        self.until
    }

    /// The cut alone.
    pub fn cut(&self) -> Cut {
        let (heads, losses, holes) = (self.heads.clone(), self.losses.clone(), self.holes.clone());
        Cut { network: self.network, heads, losses, holes }
    }

    /// Checks the cut. There is `None` if the file has nothing else, or if the rest has been changed.
    pub fn audited(&self, network: &Network) -> Result<Option<AuditedCut>, Error> {
        let cut = self.cut();
        cut.verify(network)?;
        let is_intact = |it: &&Audited| it.checksum == checksum(network, &cut, it.confirmed, &it.undecided);
        let Some(Audited { confirmed, undecided, .. }) = self.audited.as_ref().filter(is_intact) else {
            return Ok(None);
        };
        let groups = BASE64_STANDARD.decode(undecided).ok().and_then(|it| wire::decode(&it).ok());
        let fits = |groups: &Groups<Seen>| groups.iter().all(|(seen, _)| seen.fits(network.quorum()));
        Ok(groups.filter(fits).map(|groups| {
            let payments = groups.into_iter().flat_map(|(seen, payments)| {
                let seen = Arc::new(seen);
                payments.into_iter().map(move |(id, issued)| (id, (issued, seen.clone())))
            });
            AuditedCut { cut, confirmed: *confirmed, undecided: payments.collect() }
        }))
    }
}

fn checksum(network: &Network, cut: &Cut, confirmed: u64, undecided: &str) -> Digest {
    let losses = Vec::from_iter(cut.losses.iter().map(|notice| notice.lost.hash(network)));
    Domain::Audit.hash(&(
        "audited",
        cut.hashes(network),
        losses,
        cut.hole_hashes(network),
        confirmed,
        undecided,
    ))
}
