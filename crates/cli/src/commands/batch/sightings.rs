//! Which files this wallet has seen each bill in, and since when. It decides whether a payment can be a file's own.
//!
//! A payment does not say which file it was made from, and a file's dates come from another clock. So a run notes its bills before
//! it signs any. The notes never let anything be paid, and a wallet without them goes by the file's dates.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::Path;

use sha2::{Digest, Sha256};
use tallyline_paperwork::Batch;
use tallyline_protocol::{Account, Reference, Timestamp};

/// A note is a bill's [`Name`], that of the file that had it, and the wallet's date in big-endian bytes. A damaged one names nothing.
const NOTE_BYTES: u64 = 40;
type Name = [u8; 16];

fn name(parts: &[&[u8]]) -> Name {
    let hash = parts.iter().fold(Sha256::new(), |hash, part| hash.chain_update(part)).finalize();
    *hash.first_chunk().expect("a hash is longer")
}

fn bill(payee: Account, reference: &Reference) -> Name {
    name(&[payee.to_string().as_bytes(), &reference.appearance()])
}

#[derive(Clone, Copy, Default)]
struct Seen {
    /// From when the wallet is known to have had this row.
    since: Option<Timestamp>,
    is_in_another_file: bool,
}

pub struct Sightings<'a> {
    file: File,
    batch: &'a Batch,
    /// One for each row.
    seen: Vec<Seen>,
    new_since: Option<Timestamp>,
    /// The bills that were paid before `new_since`, but were rows of a file that was run with it.
    carried: HashSet<Name>,
}

impl<'a> Sightings<'a> {
    /// The caller must have opened the wallet in this folder, which keeps other runs out.
    pub fn open(folder: &Path, batch: &'a Batch, new_since: Option<Timestamp>) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(folder.join("sightings"))?;
        File::open(folder)?.sync_all()?;
        let rows = HashMap::<_, _>::from_iter(batch.transfers.iter().enumerate().filter_map(|(at, row)| {
            let edition = name(&[batch.edition(row)?.as_bytes()]);
            Some((bill(row.payee, &row.reference), (at, edition)))
        }));
        let (mut seen, mut carried) = (vec![Seen::default(); batch.transfers.len()], HashSet::new());
        let (mut notes, option) = (BufReader::new(&file), new_since.map(Self::option));
        for _ in 0..file.metadata()?.len() / NOTE_BYTES {
            let (mut bill, mut source, mut date) = (Name::default(), Name::default(), [0; 8]);
            [&mut bill[..], &mut source, &mut date].into_iter().try_for_each(|it| notes.read_exact(it))?;
            let date = Timestamp(u64::from_be_bytes(date));
            match rows.get(&bill) {
                _ if Some(source) == option => _ = carried.insert(bill),
                _ if source == Self::option(date) => {}
                Some(&(at, edition)) if edition == source => {
                    seen[at].since = Some(seen[at].since.map_or(date, |it| it.min(date)));
                }
                Some(&(at, _)) => seen[at].is_in_another_file = true,
                None => {}
            }
        }
        Ok(Self { file, batch, seen, new_since, carried })
    }

    /// What stands for the file in the note of a carried bill, whose date is `new_since`.
    fn option(new_since: Timestamp) -> Name {
        u128::from(new_since.0).to_be_bytes()
    }

    /// Whether a payment of this date, with the payee and reference of this row, counts as the row's.
    pub fn is_own(&self, at: usize, issued_at: Timestamp) -> bool {
        let Seen { since, is_in_another_file } = self.seen[at];
        since.is_some_and(|since| since <= issued_at)
            || (!is_in_another_file && self.batch.transfers[at].not_before <= issued_at)
    }

    /// Whether a run with the same `--new-since` had this bill as a paid row. That option then does not excuse its payment.
    pub fn is_carried(&self, payee: Account, reference: &Reference) -> bool {
        !self.carried.is_empty() && self.carried.contains(&bill(payee, reference))
    }

    /// Saves that the wallet has the file `now`, and that the payments of these dates count for their rows.
    pub fn note(&mut self, now: Timestamp, paid_at: impl Fn(usize) -> Option<Timestamp>) -> io::Result<()> {
        let whole = self.file.metadata()?.len() / NOTE_BYTES * NOTE_BYTES;
        self.file.seek(SeekFrom::Start(whole))?;
        let mut notes = BufWriter::new(&self.file);
        for (at, (row, seen)) in self.batch.transfers.iter().zip(&mut self.seen).enumerate() {
            let (since, bill) =
                (paid_at(at).map_or(now, |it| it.min(now)), || bill(row.payee, &row.reference));
            let mut write = |source: Name, date: Timestamp| {
                notes.write_all(&[&bill()[..], &source, &date.0.to_be_bytes()].concat())
            };
            if seen.since.is_none_or(|it| since < it)
                && let Some(edition) = self.batch.edition(row)
            {
                write(name(&[edition.as_bytes()]), since)?;
                seen.since = Some(since);
            }
            if let Some(new_since) = self.new_since.filter(|&it| paid_at(at).is_some_and(|paid| paid < it))
                && self.carried.insert(bill())
            {
                write(Self::option(new_since), new_since)?;
            }
        }
        notes.flush()?;
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use tallyline_paperwork::{Directory, dates};
    use tallyline_protocol::Currency;
    use tallyline_protocol::sample::Sample;

    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

    fn at(seconds: i64) -> Timestamp {
        Timestamp(NOW.0.strict_add_signed(seconds * 1_000_000))
    }

    fn read(file: &str) -> Batch {
        let (sample, euro) = (Sample::new(1, 6), Currency { code: "EUR".to_owned(), decimals: 2 });
        let file = file.replace("BOB", &sample.account(1).to_string());
        Batch::read(file.as_bytes(), &euro, &Directory::default(), sample.account(0), NOW, None).unwrap()
    }

    fn export(message: &str, made_at: &str) -> Batch {
        read(&format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.001.001.09'><CstmrCdtTrfInitn>
             <GrpHdr><MsgId>{message}</MsgId><CreDtTm>{made_at}</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
             <PmtInf><PmtInfId>P</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>1999-01-01</Dt></ReqdExctnDt>
             <DbtrAcct><Id><IBAN>DE99</IBAN></Id></DbtrAcct><CdtTrfTxInf><PmtId><EndToEndId>17</EndToEndId></PmtId>
             <Amt><InstdAmt Ccy='EUR'>0.07</InstdAmt></Amt><CdtrAcct><Id><Othr><Id>BOB</Id></Othr></Id></CdtrAcct>
             </CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>"
        ))
    }

    #[test]
    fn a_payment_counts_for_the_file_that_made_it_and_no_later_one_whatever_their_clock_says() {
        let sheet = |day| read(&format!("address;amount_minor;reference;pay_date\nBOB;7;017;{day}\n"));
        let mut pairs =
            vec![(sheet("2026-11-01"), sheet("2026-12-01")), (export("1", "soon"), export("2", "soon"))];
        for skew_s in [-400 * 86_400_i64, -12 * 3600, -60, 0, 20, 40, 60, 14 * 3600, 400 * 86_400] {
            for zone in ["Z", "", "+09:00"] {
                let time = |seconds: i64| dates::exact(at(skew_s + seconds)).replace('Z', zone);
                for (message, later_s) in [("2", 3), ("1", 3), ("2", 0)] {
                    pairs.push((export("1", &time(0)), export(message, &time(later_s))));
                }
            }
        }
        for (first, second) in &pairs {
            let folder = tempfile::tempdir().unwrap();
            let open = |batch| Sightings::open(folder.path(), batch, None).unwrap();
            // An earlier run was killed while it wrote.
            std::fs::write(folder.path().join("sightings"), [7; 53]).unwrap();
            open(first).note(NOW, |_| None).unwrap();
            assert!(open(first).is_own(0, at(1)), "{first:?}");
            assert!(!open(second).is_own(0, at(1)), "{second:?}");
            // A wallet from a backup learns of the payment only after it has begun the second file.
            open(second).note(at(5), |_| None).unwrap();
            assert!(!open(second).is_own(0, at(1)), "{second:?}");
            // The user says that they are the same bills.
            open(second).note(at(6), |_| Some(at(1))).unwrap();
            assert!(open(first).is_own(0, at(1)) && open(second).is_own(0, at(1)), "{second:?}");
        }
    }

    #[test]
    fn a_payment_of_another_device_or_an_earlier_release_counts_unless_it_is_older_than_the_file_says() {
        for (made_s, is_own) in [(-86_400, true), (0, true), (3, false), (60, false), (86_400, false)] {
            let local = dates::iso(at(made_s));
            for time in [&local[..], &local[.."2027-01-15T08:00:00".len()]] {
                let (folder, batch) = (tempfile::tempdir().unwrap(), export("1", time));
                assert_eq!(
                    Sightings::open(folder.path(), &batch, None).unwrap().is_own(0, at(1)),
                    is_own,
                    "{time}"
                );
            }
        }
    }
}
