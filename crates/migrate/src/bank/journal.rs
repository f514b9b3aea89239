//! The journal of a bank of format 1. Only what decides a balance has a name here, and the rest is decoded to be passed over.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Deserialize;
use tallyline_protocol::{
    Account, Amount, BankIndex, NetworkId, Offset, PaymentId, PublicKey, Range, Timestamp, ValidatorSet, wire,
};
use tallyline_store::{MirroredLog, Options, RealDisk};

#[derive(Clone, Debug, Deserialize)]
#[allow(dead_code, reason = "a field must be decoded to reach the next")]
pub(super) enum News {
    /// A confirmed payment to one of the bank's accounts was credited.
    Paid {
        issued_at: Timestamp,
        id: PaymentId,
        from: BankIndex,
        to: PublicKey,
        amount: Amount,
    },
    Void(PublicKey, Range, Box<ValidatorSet>),
    /// A confirmed payment to this account came when it could not be credited at once.
    Doubtful(PublicKey, Misdirected),
    /// The operator gave an order, which then waited.
    Ordered(Order),
    Signed(Marker),
    Found(Vec<(Marker, Proved)>),
    /// So many of the orders that waited took effect.
    CarriedOut(usize),
    Complete,
    Kept(PublicKey, Misdirected, u64),
    /// The bank's pay-back of this payment was confirmed.
    PaidBack(Misdirected),
}

#[derive(Clone, Debug, Deserialize)]
pub(super) enum Order {
    Open(PublicKey),
    Deposit(PublicKey, String, Amount),
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) struct Misdirected {
    pub _payer: Account,
    pub issued_at: Timestamp,
    pub id: PaymentId,
    pub amount: Amount,
}

/// One of the cancels by which the bank had validators order its decisions.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) struct Marker {
    pub offset: Offset,
    pub purpose: Purpose,
    pub _rest: ([u8; 32], Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub(super) enum Purpose {
    Start,
    Orders,
    Back,
    /// The operator gave up on lost markers. Any earlier payment may have gone back under one of those.
    Skip,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) enum Proved {
    Signed,
    Unrivalled,
    Confirmed(Timestamp),
    Dead,
}

/// Both copies. Either makes good what the other lacks.
pub(super) struct Journal(MirroredLog);

impl Journal {
    pub fn open([one, other]: [PathBuf; 2], owner: (NetworkId, BankIndex)) -> Result<Self> {
        let (one, other) = (RealDisk::open(one)?, RealDisk::open(other)?);
        let options = Options { segment_bytes: 16 << 20 };
        Ok(Self(MirroredLog::open([Arc::new(one), Arc::new(other)], options, &wire::encode(&owner))?))
    }

    /// Record 0 names the owner, and is no entry.
    pub fn entries(&self) -> u64 {
        self.0.next() - 1
    }

    pub fn read(&self, entry: u64) -> Result<Vec<News>> {
        let number = entry + 1;
        let (_tag, news): ([u8; 16], _) = wire::decode(&self.0.read(number)?.payload)
            .with_context(|| format!("record {number} is not of format 1"))?;
        Ok(news)
    }
}
