//! The compact form of a bundle's body, which leaves out what is usual, or is the same as in the payment before.
//!
//! A gateway sends each body to every validator, so these bytes bound what its link can carry. The root is over ids and not
//! over the body, so the form changes no root and no proof.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::allowance::Grant;
use crate::payment::{Format, Payment, Terms};
use crate::reference::Reference;
use crate::timing::MAX_LIFETIME;
use crate::units::Timestamp;

/// Starts a compact body. A plain list starts with its count, which is never zero.
pub(crate) const TAG: u8 = 0;

// Each payment starts with a byte of these flags, which say what it spells out. `shorthand` walks the same layout.
pub(crate) const PAYER_AND_ALLOWANCE: u8 = 1;
pub(crate) const WHOLE_ALLOWANCE: u8 = 1 << 1;
pub(crate) const PAYEE: u8 = 1 << 2;
pub(crate) const RUN: u8 = 1 << 3;
pub(crate) const KNOWN: u8 = 1 << 4;
pub(crate) const DEADLINE: u8 = 1 << 5;
pub(crate) const REFERENCE: u8 = 1 << 6;
pub(crate) const UNUSED: u8 = 1 << 7;

/// `None` unless the payments are all of format 2 and of one network.
pub(crate) fn encode(payments: &[Payment]) -> Option<Bytes> {
    let network = payments.first()?.terms.network;
    let (mut out, mut before) = (Vec::with_capacity(256 * payments.len()), None::<&Terms>);
    put(&mut out, true, &(TAG, payments.len(), network));
    for Payment { terms, signature } in payments {
        if terms.format != Format::Two || terms.network != network {
            return None;
        }
        let Terms { payer, allowance, .. } = terms;
        let has_payer = before.is_none_or(|it| (&it.payer, &it.allowance) != (payer, allowance));
        let flag = |flag: u8, is_set: bool| if is_set { flag } else { 0 };
        let flags = flag(PAYER_AND_ALLOWANCE, has_payer)
            | flag(WHOLE_ALLOWANCE, has_payer && allowance.grant() != Grant::up_to(allowance.limit))
            | flag(PAYEE, before.is_none_or(|it| it.payee != terms.payee))
            | flag(RUN, before.and_then(|it| it.run) != terms.run)
            | flag(KNOWN, terms.known != terms.offset)
            | flag(DEADLINE, terms.deadline != terms.issued_at + MAX_LIFETIME)
            | flag(REFERENCE, !terms.reference.as_bytes().is_empty());
        let has = |flag: u8| flags & flag != 0;
        let delay = terms.issued_at.0.wrapping_sub(before.map_or(0, |it| it.issued_at.0)).cast_signed();
        put(&mut out, true, &(flags, terms.offset, terms.amount, delay, &terms.salt, signature));
        put(&mut out, has_payer, payer);
        put(&mut out, has(WHOLE_ALLOWANCE), allowance);
        put(&mut out, has_payer && !has(WHOLE_ALLOWANCE), &(allowance.limit, &allowance.signature));
        put(&mut out, has(PAYEE), &terms.payee);
        put(&mut out, has(RUN), &terms.run);
        put(&mut out, has(KNOWN), &terms.known);
        put(&mut out, has(DEADLINE), &terms.deadline);
        put(&mut out, has(REFERENCE), &terms.reference);
        before = Some(terms);
    }
    out.shrink_to_fit();
    Some(out.into())
}

/// Decodes what follows [`TAG`]. The caller has bounded the count.
pub(crate) fn decode(bytes: &[u8]) -> Option<Vec<Payment>> {
    let mut input = Input(bytes);
    let (count, network): (u16, _) = input.take()?;
    let mut payments: Vec<Payment> = Vec::with_capacity(count.into());
    for _ in 0..count {
        let before = payments.last().map(|payment| &payment.terms);
        let (flags, offset, amount, delay, salt, signature): (u8, _, _, _, _, _) = input.take()?;
        let has = |flag: u8| flags & flag != 0;
        let issued_at = Timestamp(before.map_or(0, |it| it.issued_at.0).wrapping_add_signed(delay));
        let (payer, allowance) = match (has(PAYER_AND_ALLOWANCE), has(WHOLE_ALLOWANCE), has(UNUSED)) {
            (true, true, false) => input.take()?,
            (true, false, false) => {
                (input.take()?, Grant::up_to(input.take()?).with_signature(input.take()?))
            }
            (false, false, false) => (before?.payer, before?.allowance),
            _ => return None,
        };
        let payee = if has(PAYEE) { input.take()? } else { before?.payee };
        let run = if has(RUN) { input.take()? } else { before.and_then(|it| it.run) };
        let known = if has(KNOWN) { input.take()? } else { offset };
        let deadline = if has(DEADLINE) { input.take()? } else { issued_at + MAX_LIFETIME };
        let reference = if has(REFERENCE) { input.take()? } else { Reference::EMPTY };
        let format = Format::Two;
        let terms = Terms {
            format,
            network,
            payer,
            payee,
            offset,
            amount,
            known,
            issued_at,
            deadline,
            reference,
            run,
            salt,
            allowance,
        };
        payments.push(Payment { terms, signature });
    }
    input.0.is_empty().then_some(payments)
}

#[inline]
pub(crate) fn put(out: &mut Vec<u8>, is_needed: bool, value: &impl Serialize) {
    if is_needed {
        *out = postcard::to_extend(value, std::mem::take(out)).expect("our types always encode");
    }
}

pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline]
    pub fn take<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }

    #[inline]
    pub fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    /// Passes over so many numbers, and then so many bytes.
    #[inline]
    pub fn skip(&mut self, numbers: usize, bytes: usize) -> Option<()> {
        (0..numbers).try_for_each(|_| self.take::<u64>().map(drop))?;
        self.bytes(bytes).map(drop)
    }

    /// Passes over an optional value of so many bytes.
    #[inline]
    pub fn skip_option(&mut self, bytes: usize) -> Option<()> {
        let is_some: bool = self.take()?;
        self.skip(0, if is_some { bytes } else { 0 })
    }

    /// The bytes that `read` passes over.
    #[inline]
    pub fn span(&mut self, read: impl FnOnce(&mut Self) -> Option<()>) -> Option<&'a [u8]> {
        let before = self.0;
        read(self).map(|()| &before[..before.len() - self.0.len()])
    }
}
