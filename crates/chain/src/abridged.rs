//! An entry on its way to the witness, without the votes that follow from its bodies.
//!
//! Nearly every bundle gets a yes in round 0 for all its payments, and then its casts are a function of its body. They are a fifth
//! of the bytes on the line to the witness, which is the first line to fill up. See journal/validators/the-slowest-validator.md.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Body, Network, Payment, Round, wire};

use crate::payload::FORMAT_TAG;
use crate::{Cast, Entry, Kept, Salt, Yes};

/// An entry with stretches cut out of its payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abridged {
    rest: Entry,
    omissions: Vec<Omission>,
    salt: Salt,
    /// Of the whole payload, in case the two programs differ in what they make of a body.
    checksum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Omission {
    /// How many bytes lie between the omission before and this one.
    after_bytes: usize,
    /// The position of the body whose yeses belong here.
    body: usize,
}

impl Abridged {
    /// `None` if nothing can be left out.
    pub(crate) fn new(entry: &Entry, salt: Salt) -> Option<Self> {
        let (_, mut unread): (usize, _) =
            postcard::take_from_bytes(entry.payload.strip_prefix(&FORMAT_TAG)?).ok()?;
        let (mut kept, mut omissions, mut uncopied) = (Vec::new(), Vec::new(), &entry.payload[..]);
        for (position, (stamp, body)) in entry.head.stamps.iter().zip(&entry.bodies).enumerate() {
            let (casts, after): (Vec<Cast>, _) = postcard::take_from_bytes(unread).ok()?;
            if stamp.ballot.round() == Round::FIRST && casts.len() == body.claimed_count() {
                let after_bytes = uncopied.len() - unread.len();
                kept.extend_from_slice(&uncopied[..after_bytes]);
                omissions.push(Omission { after_bytes, body: position });
                uncopied = after;
            }
            unread = after;
        }
        (!omissions.is_empty()).then(|| {
            kept.extend_from_slice(uncopied);
            let rest = Entry { payload: kept.into(), ..entry.clone() };
            Self { rest, omissions, salt, checksum: crc32fast::hash(&entry.payload) }
        })
    }

    /// The entry, byte for byte, or `None`.
    pub(crate) fn restore(&self, network: &Network) -> Option<Entry> {
        let (mut parts, mut kept) = (Vec::new(), self.rest.payload.clone());
        for &Omission { after_bytes, body } in &self.omissions {
            parts.push((after_bytes <= kept.len()).then(|| kept.split_to(after_bytes))?);
            parts.push(self.yeses(network, self.rest.bodies.get(body)?)?);
        }
        parts.push(kept);
        let payload = Bytes::from(parts.concat());
        (crc32fast::hash(&payload) == self.checksum).then(|| Entry { payload, ..self.rest.clone() })
    }

    /// The same entry with each body changed.
    pub(crate) fn with_bodies(&self, change: impl FnMut(&Body) -> Option<Body>) -> Option<Self> {
        let bodies = self.rest.bodies.iter().map(change).collect::<Option<_>>()?;
        Some(Self { rest: Entry { bodies, ..self.rest.clone() }, ..self.clone() })
    }

    pub(crate) fn checksum_of_bodies(&self) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        self.rest.bodies.iter().for_each(|body| hasher.update(&body.0));
        hasher.finalize()
    }

    fn yeses(&self, network: &Network, body: &Body) -> Option<Bytes> {
        let payments = body.payments().ok()?;
        let terms = || payments.iter().map(|payment| &payment.terms);
        let names =
            Payment::ids(network, &payments).into_iter().zip(self.salt.keys(terms().map(|it| &it.payer)));
        let cast = |((id, account), terms)| Cast { id, account, vote: Kept::Yes(Yes::new(terms)) };
        Some(wire::encode(&Vec::from_iter(names.zip(terms()).map(cast))))
    }
}
