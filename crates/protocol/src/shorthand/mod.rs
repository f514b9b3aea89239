//! Bodies in fewer bytes, for one ordered link whose two ends both remember what has passed.
//!
//! A short body has the layout of a [compact](crate::compact) one, with two differences. A payee that the link has carried lately is
//! named by two bytes of its key. And a deadline with a request's reference has its numbers and its nonce packed, where the
//! reference spells them out. All else is copied unread, so every body comes back byte for byte, however oddly it was encoded.

use std::io::Write as _;

use crate::bundle::Body;
use crate::compact::{
    DEADLINE, Input, KNOWN, PAYEE, PAYER_AND_ALLOWANCE, REFERENCE, RUN, TAG, UNUSED, WHOLE_ALLOWANCE, put,
};
use crate::request::{BASE32, NONCE};

/// A flag of the short form only: the payee is the one that the link remembers under the next two bytes.
const REMEMBERED: u8 = UNUSED;
/// In place of a stem's length: the deadline and the reference follow as they were.
const VERBATIM: u8 = u8::MAX;

const KEY: usize = 32;
const SIGNATURE: usize = 64;
const SALT: usize = 16;
const RUN_BYTES: usize = 16;
const PACKED_NONCE: usize = (5 * NONCE).div_ceil(8);

/// One end's memory of the link. Both ends must be given the same bodies in the same order.
pub struct Shorthand {
    /// By the last two bytes of the key: the length of the account's encoding, and the encoding.
    payees: Vec<[u8; 36]>,
}

/// A deadline and a request's reference, taken apart.
struct Request<'a> {
    deadline: u64,
    stem: &'a [u8],
    expires_at: u64,
    lifetime_s: u32,
    nonce: u128,
}

/// Walks a body, and copies to `out` whatever is not taken out of it.
struct Copying<'a> {
    input: Input<'a>,
    /// Starts at the first byte that has been passed over and not yet copied.
    uncopied: &'a [u8],
    out: Vec<u8>,
    /// The last packed request's, from which the next counts.
    deadline: u64,
}

impl Default for Shorthand {
    fn default() -> Self {
        Self { payees: vec![[0; 36]; 1 << 16] }
    }
}

impl Shorthand {
    /// The short form of a body. `None` if that is malformed, and the two ends then no longer agree.
    pub fn shorten(&mut self, body: &Body) -> Option<Body> {
        Copying::each_payment(body, 0, |text, flags| {
            if *flags & PAYEE != 0 {
                let payee = text.take_out(|input| input.span(|input| input.skip(1, KEY)))?;
                if self.note(payee) {
                    *flags |= REMEMBERED;
                }
                text.out.extend_from_slice(if *flags & REMEMBERED == 0 {
                    payee
                } else {
                    &payee[payee.len() - 2..]
                });
            }
            text.pass_the_rest(*flags, Copying::pack_request)
        })
    }

    /// Undoes [`Self::shorten`]. A link that has lost step may give another body, so the caller compares a checksum.
    pub fn expand(&mut self, short: &Body) -> Option<Body> {
        Copying::each_payment(short, short.0.len() / 3, |text, flags| {
            if *flags & REMEMBERED != 0 {
                let [length, payee @ ..] = &self.payees[slot(text.take_out(|input| input.bytes(2))?)];
                text.out.extend_from_slice(&payee[..usize::from(*length)]);
                *flags &= !REMEMBERED;
            } else if *flags & PAYEE != 0 {
                self.note(text.input.span(|input| input.skip(1, KEY))?);
            }
            text.pass_the_rest(*flags, Copying::unpack_request)
        })
    }

    /// Remembers a payee, and says whether it was remembered already.
    fn note(&mut self, payee: &[u8]) -> bool {
        let [length, held @ ..] = &mut self.payees[slot(payee)];
        let is_held = held[..usize::from(*length)] == *payee;
        if !is_held && let Some(held) = held.get_mut(..payee.len()) {
            held.copy_from_slice(payee);
            *length = payee.len() as u8;
        }
        is_held
    }
}

fn slot(payee: &[u8]) -> usize {
    u16::from_le_bytes(*payee.last_chunk().expect("it has two bytes at least")).into()
}

impl<'a> Copying<'a> {
    /// Calls `rest` where each payment's payee would start, with flags that it may change. Only a compact body has any to walk.
    fn each_payment(
        body: &'a Body,
        growth: usize,
        mut rest: impl FnMut(&mut Self, &mut u8) -> Option<()>,
    ) -> Option<Body> {
        let Some(list) = body.0.strip_prefix(&[TAG]) else { return Some(body.clone()) };
        let out = Vec::with_capacity(body.0.len() + growth);
        let mut text = Self { input: Input(list), uncopied: &body.0, out, deadline: 0 };
        let (count, _network): (u16, [u8; 4]) = text.input.take()?;
        for _ in 0..count {
            let flags_at = text.out.len() + text.uncopied.len() - text.input.0.len();
            let (mut flags, input): (u8, _) = (text.input.take()?, &mut text.input);
            input.skip(3, SALT + SIGNATURE)?;
            if flags & PAYER_AND_ALLOWANCE != 0 {
                input.skip(1, KEY)?;
                if flags & WHOLE_ALLOWANCE != 0 {
                    input.skip(2, 0)?;
                    input.skip_option(KEY)?;
                    input.skip(1, 0)?;
                }
                input.skip(1, SIGNATURE)?;
            }
            rest(&mut text, &mut flags)?;
            text.copy();
            text.out[flags_at] = flags;
        }
        (text.input.0.is_empty() && count > 0).then(|| Body(text.out.into()))
    }

    /// Passes over what follows the payee. `request` takes a deadline and a reference, if both are there.
    fn pass_the_rest(&mut self, flags: u8, request: impl FnOnce(&mut Self) -> Option<()>) -> Option<()> {
        let has = |flag: u8| flags & flag != 0;
        if has(RUN) {
            self.input.skip_option(RUN_BYTES)?;
        }
        self.input.skip(has(KNOWN).into(), 0)?;
        match (has(DEADLINE), has(REFERENCE)) {
            (true, true) => request(self),
            (false, true) => self.input.take::<&[u8]>().map(drop),
            (has_deadline, false) => self.input.skip(has_deadline.into(), 0),
        }
    }

    fn pack_request(&mut self) -> Option<()> {
        let verbatim = self.take_out(|input| input.span(|input| input.take::<(u64, &[u8])>().map(drop)))?;
        let Some(Request { deadline, stem, expires_at, lifetime_s, nonce }) = Request::read(verbatim) else {
            self.out.push(VERBATIM);
            self.out.extend_from_slice(verbatim);
            return Some(());
        };
        let later = deadline.wrapping_sub(std::mem::replace(&mut self.deadline, deadline)).cast_signed();
        // The deadline is nearly always the expiry, which the lifetime's lowest bit says.
        let differs = expires_at != deadline;
        put(&mut self.out, true, &(stem.len() as u8, later, u64::from(lifetime_s) << 1 | u64::from(differs)));
        put(&mut self.out, differs, &expires_at.wrapping_sub(deadline).cast_signed());
        self.out.extend_from_slice(stem);
        self.out.extend_from_slice(&nonce.to_le_bytes()[..PACKED_NONCE]);
        Some(())
    }

    fn unpack_request(&mut self) -> Option<()> {
        let stem_bytes: u8 = self.take_out(Input::take)?;
        if stem_bytes == VERBATIM {
            return self.input.take::<(u64, &[u8])>().map(drop);
        }
        let before = self.deadline;
        let request = self.take_out(|input| {
            let (later, lifetime): (i64, u64) = input.take()?;
            let deadline = before.wrapping_add_signed(later);
            let expires_at = deadline.wrapping_add_signed(if lifetime & 1 == 1 { input.take()? } else { 0 });
            let (stem, mut nonce) = (input.bytes(stem_bytes.into())?, [0; 16]);
            nonce[..PACKED_NONCE].copy_from_slice(input.bytes(PACKED_NONCE)?);
            let (lifetime_s, nonce) = ((lifetime >> 1) as u32, u128::from_le_bytes(nonce));
            Some(Request { deadline, stem, expires_at, lifetime_s, nonce })
        })?;
        self.deadline = request.deadline;
        request.write(&mut self.out);
        Some(())
    }

    /// Reads something that is not to be copied.
    fn take_out<T>(&mut self, read: impl FnOnce(&mut Input<'a>) -> Option<T>) -> Option<T> {
        self.copy();
        let value = read(&mut self.input)?;
        self.uncopied = self.input.0;
        Some(value)
    }

    fn copy(&mut self) {
        self.out.extend_from_slice(&self.uncopied[..self.uncopied.len() - self.input.0.len()]);
        self.uncopied = self.input.0;
    }
}

impl<'a> Request<'a> {
    /// `None` unless [`Self::write`] would give these very bytes.
    fn read(encoded: &'a [u8]) -> Option<Self> {
        let mut input = Input(encoded);
        let (deadline, length): (u64, u8) = input.take()?;
        let deadline_bytes = (u64::BITS - deadline.leading_zeros()).div_ceil(7) as usize;
        if length >= 0x80 || encoded.len() != deadline_bytes + 1 + usize::from(length) {
            return None;
        }
        let (text, letters) = input.0.split_last_chunk::<NONCE>()?;
        let mut parts = text.strip_suffix(b".")?.rsplitn(3, |&byte| byte == b'.');
        let (lifetime_s, expires_at) = (number(parts.next()?)?.try_into().ok()?, number(parts.next()?)?);
        let nonce = letters.iter().try_fold(0, |nonce: u128, &letter| {
            let value = VALUES[usize::from(letter)];
            (value < 32).then_some(nonce << 5 | u128::from(value))
        })?;
        Some(Self { deadline, stem: parts.next()?, expires_at, lifetime_s, nonce })
    }

    fn write(&self, out: &mut Vec<u8>) {
        put(out, true, &(self.deadline, 0u8));
        let start = out.len();
        out.extend_from_slice(self.stem);
        write!(out, ".{}.{}.", self.expires_at, self.lifetime_s).expect("a vector takes every byte");
        out.extend((0..NONCE).rev().map(|place| BASE32[(self.nonce >> (5 * place)) as usize % 32]));
        out[start - 1] = (out.len() - start) as u8;
    }
}

/// Each letter's place in [`BASE32`], and 32 for any other byte.
const VALUES: [u8; 256] = {
    let (mut values, mut value) = ([32; 256], 0);
    while value < 32 {
        values[BASE32[value] as usize] = value as u8;
        value += 1;
    }
    values
};

/// A positive number, if this is its only spelling.
fn number(digits: &[u8]) -> Option<u64> {
    let is_plain = matches!(digits.first()?, b'1'..=b'9') && digits.len() <= u64::MAX.ilog10() as usize;
    (is_plain && digits.iter().all(u8::is_ascii_digit))
        .then(|| digits.iter().fold(0, |number, digit| 10 * number + u64::from(digit - b'0')))
}

#[cfg(test)]
mod tests;
