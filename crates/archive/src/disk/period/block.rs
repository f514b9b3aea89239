//! A block: some consecutive entries of a period, which can be read with nothing else at hand.
//!
//! ```text
//! block  = a frame with the Head, the frame of each entry that is no record, and a frame with each strand
//! strand = [Packed]      a few consecutive records of one validator
//! ```
//!
//! A record loses all that follows from the one before it or from its stamps, and names each bundle by its place in the head. Its signature
//! stays, since receipts and evidence need it. Reading a record hashes only its strand, up to that record. Damage to a strand or to an entry costs only that.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::io;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Ballot, BundleRoot, Digest, Gap, MAX_SEAL_STAMPS, NetworkId, Record, Seal, SealHash, SealHeader,
    Sequence, Signature, Stamp, Term, Timestamp, ValidatorIndex, wire,
};

use crate::address::Address;
use crate::disk::Entry;
use crate::disk::frame::{self, HEADER_BYTES, Source};

/// A strand ends once it has so many records and stamps. That is about eight records on an ordinary day, and takes 20 µs to hash. The next
/// begins with 55 bytes more.
const STRAND_HASHES: usize = 96;

#[derive(Serialize, Deserialize)]
struct Head {
    /// Seals are hashed with it.
    network: NetworkId,
    first: Address,
    /// For each entry, 0 or else its strand's position plus one, and how many addresses it takes.
    entries: Vec<(u16, u32)>,
    /// The length of each strand's frame.
    strands: Vec<u32>,
    roots: Vec<BundleRoot>,
}

#[derive(Serialize, Deserialize)]
enum Packed {
    /// It follows the record before, so many microseconds later, with no gap and with a yes for everything in each stamp.
    Plain(u64, Steps, Signature),
    /// The same with other ballots.
    Choosy(u64, Steps, Signature, Vec<Ballot>),
    /// Any other record. The header has no root of its stamps, and the ballots are left out if each is a yes for everything.
    First(Link, Steps, Signature, Vec<Ballot>),
}

type Link = (ValidatorIndex, Term, Sequence, Timestamp, SealHash, Option<Gap>);

/// For each stamp, how far its bundle is in the head from that of the strand's last stamp. Validators get bundles in nearly one order.
type Steps = Vec<i32>;

/// An entry of a file that is being packed.
pub(super) struct Original {
    pub address: Address,
    pub bytes: Vec<u8>,
    pub record: Option<Record>,
}

/// A block's head as it is read, with the strands that have been needed so far.
pub(super) struct Block {
    network: NetworkId,
    roots: Vec<BundleRoot>,
    /// By address.
    places: Vec<(Address, Place)>,
    end: Address,
    strands: Vec<Strand>,
}

#[derive(Clone, Copy)]
enum Place {
    /// The offset of its own frame.
    Alone(u64),
    /// A strand, and a position in that.
    Packed(u16, u32),
}

struct Strand {
    offset: u64,
    first: Address,
    is_whole: Cell<bool>,
    unpacking: RefCell<Option<Unpacking>>,
}

/// A strand that has been read, and its first records.
struct Unpacking {
    rest: std::vec::IntoIter<Packed>,
    last_root: i32,
    records: Vec<Record>,
}

#[derive(Default)]
struct StrandWriter {
    first: Address,
    packed: Vec<Packed>,
    last: Option<SealHeader>,
    last_root: i32,
    hashes: usize,
}

impl Original {
    pub fn end(&self) -> Address {
        Address(self.address.0 + (HEADER_BYTES + self.bytes.len()) as u64)
    }
}

/// So that no entry's frame passes for a head's or a strand's.
fn key_of_head(block: Address) -> Address {
    Address(block.0 | 1 << 63)
}

fn key_of_strand(first: Address) -> Address {
    Address(first.0 | 1 << 62)
}

/// The header that follows `last`, but for its stamps.
fn after(last: &SealHeader, delay: u64, network: NetworkId) -> SealHeader {
    let timestamp = Timestamp(last.timestamp.0.wrapping_add(delay));
    SealHeader {
        sequence: last.sequence.next(),
        timestamp,
        previous: last.hash_in(network),
        gap: None,
        ..*last
    }
}

/// The block at the address `block`, or `None` unless every entry reads back from it.
pub(super) fn pack(network: NetworkId, block: Address, entries: &[Original]) -> Option<Vec<u8>> {
    let first = entries.first().map_or(block, |entry| entry.address);
    let mut head = Head { network, first, entries: Vec::new(), strands: Vec::new(), roots: Vec::new() };
    let (mut logs, mut roots, mut strands, mut rest) =
        (HashMap::default(), HashMap::default(), Vec::<StrandWriter>::new(), Vec::new());
    for entry @ Original { address, bytes, record } in entries {
        let length = (entry.end().0 - address.0) as u32;
        let Some(record) = record else {
            frame::push(&mut rest, *address, bytes);
            head.entries.push((0, length));
            continue;
        };
        let strand = logs.entry(record.seal.header.validator).or_insert(0);
        if *strand == 0 || strands[*strand - 1].hashes >= STRAND_HASHES {
            strands.push(StrandWriter { first: *address, ..StrandWriter::default() });
            *strand = strands.len();
        }
        let strand = *strand;
        head.entries.push((strand.try_into().ok()?, length));
        strands[strand - 1].add(network, record, |root| {
            *roots.entry(root).or_insert_with(|| {
                head.roots.push(root);
                head.roots.len() as i32 - 1
            })
        });
    }
    for StrandWriter { first, packed, .. } in strands {
        let bytes = wire::encode(&packed);
        frame::push(&mut rest, key_of_strand(first), &bytes);
        head.strands.push((HEADER_BYTES + bytes.len()) as u32);
    }
    let mut out = Vec::new();
    frame::push(&mut out, key_of_head(block), &wire::encode(&head));
    out.append(&mut rest);
    reads_back(&out, block, entries).then_some(out)
}

/// A record's stamps were hashed when it was taken, so it is enough that they are the same.
fn reads_back(packed: &[u8], block: Address, entries: &[Original]) -> bool {
    let Ok(Some(block)) = Block::read(packed, 0, block) else { return false };
    let is_same = |entry: &Original| match (block.place(entry.address), &entry.record) {
        (Some((_, next)), _) if next != entry.end() => false,
        (Some((Place::Alone(offset), _)), None) => {
            packed.frame(offset, entry.address).is_ok_and(|bytes| bytes.as_ref() == Some(&entry.bytes))
        }
        (Some((Place::Packed(strand, position), _)), Some(record)) => {
            let is_same = block.record(
                packed,
                (strand, position),
                |_| record.seal.header.stamps,
                |read| read == record,
            );
            matches!(is_same, Ok(Some(true)))
        }
        _ => false,
    };
    entries.iter().all(is_same)
}

impl StrandWriter {
    fn add(&mut self, network: NetworkId, record: &Record, mut place_of: impl FnMut(BundleRoot) -> i32) {
        let Record { seal: Seal { header, signature }, stamps } = record;
        let step = |stamp: &Stamp| {
            let place = place_of(stamp.bundle);
            place - std::mem::replace(&mut self.last_root, place)
        };
        let steps = stamps.iter().map(step).collect();
        self.hashes += 1 + stamps.len();
        let is_plain = stamps.iter().all(|stamp| stamp.ballot == Ballot::default());
        let ballots = stamps.iter().filter(|_| !is_plain).map(|stamp| stamp.ballot.clone()).collect();
        let delay = self.last.replace(*header).and_then(|last| {
            let delay = header.timestamp.0.wrapping_sub(last.timestamp.0);
            (SealHeader { stamps: header.stamps, ..after(&last, delay, network) } == *header).then_some(delay)
        });
        let SealHeader { validator, term, sequence, timestamp, previous, gap, .. } = *header;
        self.packed.push(match delay {
            Some(delay) if is_plain => Packed::Plain(delay, steps, *signature),
            Some(delay) => Packed::Choosy(delay, steps, *signature, ballots),
            None => Packed::First(
                (validator, term, sequence, timestamp, previous, gap),
                steps,
                *signature,
                ballots,
            ),
        });
    }
}

impl Block {
    /// The block with this address, which lies at `offset`. `None` if its head is damaged.
    pub fn read(source: &(impl Source + ?Sized), offset: u64, block: Address) -> io::Result<Option<Self>> {
        let Some(bytes) = source.frame(offset, key_of_head(block))? else { return Ok(None) };
        let Ok(Head { network, first, entries, strands, roots }) = wire::decode(&bytes) else {
            return Ok(None);
        };
        let (mut address, mut offset) = (first, offset + (HEADER_BYTES + bytes.len()) as u64);
        let (mut places, mut firsts) = (Vec::with_capacity(entries.len()), vec![(first, 0); strands.len()]);
        for (strand, length) in entries {
            let place = if let Some(strand) = strand.checked_sub(1) {
                let Some((first, count)) = firsts.get_mut(usize::from(strand)) else { return Ok(None) };
                *first = if *count == 0 { address } else { *first };
                *count += 1;
                Place::Packed(strand, *count - 1)
            } else {
                offset += u64::from(length);
                Place::Alone(offset - u64::from(length))
            };
            places.push((address, place));
            address.0 = address.0.saturating_add(length.into());
        }
        let strand = |(length, (first, _))| {
            offset += u64::from(length);
            Strand {
                offset: offset - u64::from(length),
                first,
                is_whole: Cell::new(false),
                unpacking: RefCell::new(None),
            }
        };
        let strands = strands.into_iter().zip(firsts).map(strand).collect();
        Ok(Some(Self { network, roots, places, end: address, strands }))
    }

    /// The entry that begins at `address`, and the address after it.
    pub fn entry(
        &self,
        source: &(impl Source + ?Sized),
        address: Address,
    ) -> io::Result<Option<(Entry<'static>, Address)>> {
        let Some((place, next)) = self.place(address) else { return Ok(None) };
        let entry = match place {
            Place::Alone(offset) => source.frame(offset, address)?.and_then(|bytes| Entry::decode(&bytes)),
            Place::Packed(strand, position) => {
                let entry = |record: &Record| Entry::Record(Cow::Owned(record.clone()));
                self.record(source, (strand, position), SealHeader::stamps_root, entry)?
            }
        };
        Ok(entry.map(|entry| (entry, next)))
    }

    /// The address after the entry at `address`, if its checksum holds. It hashes nothing.
    pub fn end_of(&self, source: &(impl Source + ?Sized), address: Address) -> io::Result<Option<Address>> {
        let Some((place, next)) = self.place(address) else { return Ok(None) };
        let is_whole = match place {
            Place::Alone(offset) => source.frame(offset, address)?.is_some(),
            Place::Packed(strand, _) => {
                let Strand { offset, first, is_whole, .. } = &self.strands[usize::from(strand)];
                is_whole.set(is_whole.get() || source.frame(*offset, key_of_strand(*first))?.is_some());
                is_whole.get()
            }
        };
        Ok(is_whole.then_some(next))
    }

    /// The bytes of the entry at `address`, just as they were written, if it is whole and no record.
    pub fn bytes_of(&self, source: &(impl Source + ?Sized), address: Address) -> io::Result<Option<Vec<u8>>> {
        let Some((Place::Alone(offset), _)) = self.place(address) else { return Ok(None) };
        source.frame(offset, address)
    }

    /// The first entry that begins after `address`.
    pub fn next_after(&self, address: Address) -> Option<Address> {
        self.places.get(self.places.partition_point(|&(at, _)| at <= address)).map(|&(at, _)| at)
    }

    fn place(&self, address: Address) -> Option<(Place, Address)> {
        let index = self.places.binary_search_by_key(&address, |&(at, _)| at).ok()?;
        Some((self.places[index].1, self.places.get(index + 1).map_or(self.end, |&(next, _)| next)))
    }

    fn record<T>(
        &self,
        source: &(impl Source + ?Sized),
        (strand, position): (u16, u32),
        root_of: impl Fn(&[Stamp]) -> Digest,
        look: impl FnOnce(&Record) -> T,
    ) -> io::Result<Option<T>> {
        let Strand { offset, first, unpacking, .. } = &self.strands[usize::from(strand)];
        let mut unpacking = unpacking.borrow_mut();
        if unpacking.is_none() {
            let packed =
                source.frame(*offset, key_of_strand(*first))?.and_then(|it| wire::decode::<Vec<_>>(&it).ok());
            *unpacking =
                packed.map(|it| Unpacking { rest: it.into_iter(), last_root: 0, records: Vec::new() });
        }
        while let Some(read) = unpacking.as_mut().filter(|it| it.records.len() <= position as usize) {
            match self.unpack_next(read, &root_of) {
                Some(record) => read.records.push(record),
                None => *unpacking = None,
            }
        }
        Ok(unpacking.as_ref().map(|read| look(&read.records[position as usize])))
    }

    fn unpack_next(&self, strand: &mut Unpacking, root_of: impl Fn(&[Stamp]) -> Digest) -> Option<Record> {
        let next = |delay| Some(after(&strand.records.last()?.seal.header, delay, self.network));
        let (header, steps, signature, ballots) = match strand.rest.next()? {
            Packed::Plain(delay, steps, signature) => (next(delay)?, steps, signature, Vec::new()),
            Packed::Choosy(delay, steps, signature, ballots) => (next(delay)?, steps, signature, ballots),
            Packed::First(
                (validator, term, sequence, timestamp, previous, gap),
                steps,
                signature,
                ballots,
            ) => {
                let stamps = Digest([0; 32]);
                (
                    SealHeader { validator, term, sequence, timestamp, previous, stamps, gap },
                    steps,
                    signature,
                    ballots,
                )
            }
        };
        let (mut ballots, mut stamps) = (ballots.into_iter(), Vec::with_capacity(steps.len()));
        for step in steps.into_iter().take(MAX_SEAL_STAMPS) {
            strand.last_root = strand.last_root.checked_add(step)?;
            let bundle = *self.roots.get(usize::try_from(strand.last_root).ok()?)?;
            stamps.push(Stamp { bundle, ballot: ballots.next().unwrap_or_default() });
        }
        Some(Record {
            seal: Seal { header: SealHeader { stamps: root_of(&stamps), ..header }, signature },
            stamps,
        })
    }
}
