//! The statements' lines on disk, by time and by account. It all follows from the journal, so it may be deleted if that is whole.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tallyline_paperwork::Category;
use tallyline_paperwork::statement::{Line, Particulars};
use tallyline_protocol::{
    BankIndex, Format, MAX_ISSUED_AHEAD, MAX_LIFETIME, PaymentId, PublicKey, Timestamp, wire,
};
use tallyline_service::Shutdown;
use tallyline_store::{Direction, Disk, File, Index, Load, TablesError, View};

use super::booking::Bookings;
use crate::books::{Checksum, Entry, Fact, MAX_STRAYS, Rebooking, decode};
use crate::disk::{JournalReader, Place};
use crate::{Error, Result};

/// Each line, under its [`LineKey`].
const LINES: u8 = 0;
/// The same, with the account's key in front. An account's statement is then one scan, and not a search for each line.
const LINES_BY_ACCOUNT: u8 = 1;
/// What one load added to a balance in one minute, under the account's key, the minute and the load. A balance is their sum.
const SUMS: u8 = 2;
/// The [`Checksum`] of what one load added or removed in one minute, under the whole bank's key in [`SUMS`].
const CHECKSUMS: u8 = 3;
/// The checksum of each boundary that has yet to be compared with the lines, under its time.
const UNCHECKED: u8 = 4;
const TABLES: u8 = 5;
const TABLES_WITHOUT_CHECKSUMS: u8 = 3;

/// Stands for all accounts together in [`SUMS`]. No payment can have so weak a key.
const WHOLE_BANK: PublicKey = PublicKey([0; 32]);
/// In [`SUMS`], the minute before any time.
const CARRIED_IN: u64 = 0;
const MINUTE_MICROS: u64 = 60_000_000;
/// About 60 MB.
const LINES_PER_LOAD: usize = 1 << 17;

/// When a line was booked, its payment's id, and its side, the debit first.
type LineKey = [u8; 41];

pub struct Daybook {
    index: Index,
    bank: BankIndex,
    note: Note,
}

/// How much of the journal the tables show.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    place: Place,
    booked_until: Timestamp,
    old_until: Option<Timestamp>,
    unrecorded: Option<(Timestamp, Timestamp)>,
}

/// The rows that one load adds to [`CHECKSUMS`].
#[derive(Default)]
struct Checksums(HashMap<[u8; 48], Checksum>);

/// The lines of one statement.
pub struct Extract {
    pub opening: i128,
    pub closing: i128,
    view: Arc<View>,
    account: Option<PublicKey>,
    /// The keys that are still to be read.
    unread: Range<LineKey>,
    balance: i128,
}

impl Daybook {
    /// Opens the one in `folder`. If that is missing, or is of no use and can be [discarded](Self::discard), it begins a new one.
    pub fn open(
        folder: &Path,
        bank: BankIndex,
        journal: &JournalReader,
        shutdown: &Shutdown,
    ) -> Result<Self> {
        let disk = crate::backup::open_folder(folder, shutdown)?;
        let how = match Index::open(disk.clone(), TABLES) {
            Ok(index) => match wire::decode::<Note>(index.view().note()) {
                Ok(note) if journal.ending_at(note.place)?.is_some() => {
                    return Ok(Self { index, bank, note });
                }
                _ => "it is another journal's".to_owned(),
            },
            Err(error) => error.to_string(),
        };
        if Index::has_rows(&*disk)?
            && let Err(refusal) = check_replaceable(how, journal, shutdown)
        {
            return Self::upgrade(disk, bank, journal, shutdown)?.ok_or(refusal);
        }
        Ok(Self { index: Index::create(disk, TABLES)?, bank, note: Note::default() })
    }

    /// Empties the one in `folder`, which is damaged as `how` says, unless the journal cannot give it again.
    pub fn discard(folder: &Path, how: String, journal: &JournalReader, shutdown: &Shutdown) -> Result<()> {
        check_replaceable(how, journal, shutdown)?;
        Ok(Index::create(crate::backup::open_folder(folder, shutdown)?, TABLES).map(drop)?)
    }

    /// Takes over one of the release that kept no checksums, if that is what `disk` holds. It is one load, so a crash changes nothing.
    fn upgrade(
        disk: Arc<dyn Disk>,
        bank: BankIndex,
        journal: &JournalReader,
        shutdown: &Shutdown,
    ) -> Result<Option<Self>> {
        let Ok(mut index) = Index::open(disk, TABLES_WITHOUT_CHECKSUMS) else { return Ok(None) };
        let (place, booked_until): (Place, _) = decode(index.view().note())?;
        if journal.ending_at(place)?.is_none() {
            return Ok(None);
        }
        let mut note = Note { place, booked_until, ..Note::default() };
        for entries in (0..place.entries).take_while(|_| !shutdown.is_triggered()) {
            for fact in journal.read_unless_lost(entries)?.unwrap_or_default() {
                if let Fact::Confirmed(Entry { format: Format::One, timestamp, .. }) = fact {
                    note.old_until = note.old_until.max(Some(timestamp));
                }
            }
        }
        let mut checksums = Checksums::default();
        each_line(
            &index.view(),
            None,
            first_key_at(Timestamp::ZERO)..first_key_at(Timestamp(u64::MAX)),
            |line| {
                checksums.count(&line, place);
                !shutdown.is_triggered()
            },
        )?;
        if shutdown.is_triggered() {
            return Err(Error::Stopping);
        }
        index.add_tables(TABLES - TABLES_WITHOUT_CHECKSUMS);
        let mut load = index.load()?;
        checksums.add_to(&mut load)?;
        load.commit(&wire::encode(&note))?;
        Ok(Some(Self { index, bank, note }))
    }

    /// See [`Index::files`].
    pub fn files(&self) -> Result<Vec<(String, Arc<dyn File>)>> {
        Ok(self.index.files()?)
    }

    /// No line can be added before this time.
    pub fn booked_until(&self) -> Timestamp {
        self.note.booked_until
    }

    /// Takes the rest of the journal, unless `shutdown` comes first. See [`Bookings::handle_fact`] for `is_old`.
    pub fn catch_up(
        &mut self,
        journal: &JournalReader,
        is_old: impl Fn(&PublicKey, PaymentId) -> bool,
        shutdown: &Shutdown,
    ) -> Result<()> {
        while !journal.ends_at(self.note.place) {
            let Note { mut place, booked_until, old_until, unrecorded } = self.note;
            let mut bookings = Bookings { booked_until, old_until, unrecorded, ..Bookings::default() };
            while !journal.ends_at(place) && bookings.lines.len() + bookings.carried_in.len() < LINES_PER_LOAD
            {
                if shutdown.is_triggered() {
                    return Err(Error::Stopping);
                }
                let facts;
                (facts, place) = journal.read(place)?;
                for fact in &facts {
                    if !self.is_a_repeated_move(fact, &bookings)? {
                        bookings.handle_fact(self.bank, fact, &is_old);
                    }
                }
            }
            let Bookings { booked_until, old_until, unrecorded, .. } = bookings;
            self.load(&bookings, Note { place, booked_until, old_until, unrecorded })?;
        }
        Ok(())
    }

    /// Whether it moves a line from where the tables, with `bookings` on top, no longer have it.
    fn is_a_repeated_move(&self, fact: &Fact, bookings: &Bookings) -> Result<bool> {
        let Fact::Rebooked(rebooking) = fact else { return Ok(false) };
        let [line, _] = rebooking.lines();
        Ok(!bookings.lines.contains(&line)
            && (bookings.removed.contains(&line) || self.index.view().get(LINES, &key_of(&line))?.is_none()))
    }

    /// The statement of one account, or of them all, for a period that has been booked.
    pub fn extract(&self, account: Option<PublicKey>, period: &Range<Timestamp>) -> Result<Extract> {
        assert!(period.end <= self.booked_until(), "a statement never changes");
        let view = self.index.view();
        let (opening, closing) =
            (balance(&view, account, period.start)?, balance(&view, account, period.end)?);
        let unread = first_key_at(period.start)..first_key_at(period.end);
        Ok(Extract { opening, closing, view, account, unread, balance: opening })
    }

    /// That of all the lines before `time`.
    pub fn checksum(&self, time: Timestamp) -> Result<Checksum> {
        let (view, minute, mut checksum) = (self.index.view(), minute_of(time), Checksum::default());
        let (first, last) = (sum_key(WHOLE_BANK, 0, 0), sum_key(WHOLE_BANK, minute - 1, u64::MAX));
        for row in view.scan(CHECKSUMS, &first[..]..=&last[..], Direction::Ascending) {
            checksum ^= decode(&row?.1)?;
        }
        each_line(&view, None, first_key_at(start_of(minute))..first_key_at(time), |line| {
            checksum ^= Checksum::of(&line);
            true
        })?;
        Ok(checksum)
    }

    /// Whether another journal may have given a boundary at `time` with no order, and with some line on its other side.
    pub fn is_in_doubt(&self, time: Timestamp) -> Result<bool> {
        // Two timestamps of one payment differ by no more than the time in which it can get a first vote.
        let is_near = |line: &Line| {
            time.since(line.booked_at).max(line.booked_at.since(time)) <= MAX_LIFETIME + MAX_ISSUED_AHEAD
        };
        Ok(self.note.unrecorded.is_some_and(|(from, until)| from < time && time < until)
            && self.lines_near(time, 1)?.iter().any(is_near))
    }

    /// What the journal needs next for a statement up to `end` to agree with all that have been given. Ask until that is nothing.
    pub fn needs(&mut self, end: Timestamp) -> Result<Vec<Fact>> {
        let mut unchecked = Vec::<(_, Checksum)>::new();
        for row in self.index.view().scan(UNCHECKED, &[0; 8][..]..=&[0xff; 8][..], Direction::Ascending) {
            let (time, checksum) = row?;
            unchecked.push((Timestamp(u64::from_be_bytes(decode(&time)?)), decode(&checksum)?));
        }
        let end = unchecked.last().map_or(end, |last| end.max(last.0));
        if self.booked_until() < end {
            return Ok(vec![Fact::BookedUntil(end)]);
        }
        let (mut checked, mut moves) = (Vec::new(), Vec::new());
        for (time, mut difference) in unchecked {
            difference ^= self.checksum(time)?;
            if difference != Checksum::default()
                && let Some(lines) = difference.lines_among(&self.lines_near(time, MAX_STRAYS)?)
                && !self.may_be_unlisted(&lines, time)?
            {
                moves.extend(lines.into_iter().map(|line| Fact::Rebooked(Rebooking::across(time, line))));
                break;
            }
            checked.push((time.0.to_be_bytes(), None::<[u8; 0]>));
        }
        if !checked.is_empty() {
            let mut load = self.index.load()?;
            add(&mut load, UNCHECKED, checked.into_iter())?;
            load.commit(&wire::encode(&self.note))?;
        }
        Ok(moves)
    }

    /// Whether a statement that ended at `time` may have lacked a payment of format 1, which would look like a move of one of these.
    ///
    /// Opening orders of an earlier release do not say what they leave out, so such a payment has a line only in a journal that
    /// took it before its first statement. The deposit that stands for it has the same checksum.
    fn may_be_unlisted(&self, lines: &[Line], time: Timestamp) -> Result<bool> {
        let Some(until) = self.note.old_until.filter(|&until| until < time) else { return Ok(false) };
        let (view, mut has_twin) = (self.index.view(), false);
        for line in lines.iter().filter(|it| it.booked_at <= until || it.payment.kind == Category::Deposit) {
            let keys = first_key_at(Timestamp::ZERO)..first_key_at(Timestamp(until.0 + 1));
            each_line(&view, Some(line.parties().0.key), keys, |old| {
                has_twin |= Checksum::of(&old) == Checksum::of(line);
                !has_twin
            })?;
        }
        Ok(has_twin)
    }

    fn lines_near(&self, time: Timestamp, most: usize) -> Result<Vec<Line>> {
        let [first, middle, last] = [Timestamp::ZERO, time, Timestamp(u64::MAX)].map(first_key_at);
        let (view, mut lines) = (self.index.view(), Vec::new());
        for (from, to, direction) in
            [(first, middle, Direction::Descending), (middle, last, Direction::Ascending)]
        {
            for row in view.scan(LINES, &from[..]..=&to[..], direction).take(most) {
                let (key, value) = row?;
                lines.push(line_of(&key, &value)?);
            }
        }
        lines.sort_by_key(|line| line.booked_at.0.abs_diff(time.0));
        lines.truncate(most);
        Ok(lines)
    }

    fn load(&mut self, bookings: &Bookings, note: Note) -> Result<()> {
        let Bookings { lines, removed, boundaries, carried_in, .. } = bookings;
        let lines = || lines.iter().map(|line| (line, 1)).chain(removed.iter().map(|line| (line, -1)));
        let rows: Vec<_> = lines()
            .map(|(line, sign)| (key_of(line), (sign > 0).then(|| wire::encode(&line.payment))))
            .collect();
        let accounts = lines().map(|(line, _)| line.parties().0.key);
        let changes = lines()
            .map(|(line, sign)| (line.parties().0.key, minute_of(line.booked_at), sign * line.change()));
        let mut checksums = Checksums::default();
        lines().for_each(|(line, _)| checksums.count(line, note.place));
        let boundaries: HashMap<_, _> =
            boundaries.iter().map(|(time, sum)| (time.0.to_be_bytes(), Some(wire::encode(sum)))).collect();
        let mut sums = HashMap::<_, i128>::default();
        for (account, minute, change) in changes.chain(carried_in.iter().map(|it| (it.0, CARRIED_IN, it.1))) {
            for account in [account, WHOLE_BANK] {
                *sums.entry(sum_key(account, minute, note.place.entries)).or_default() += change;
            }
        }
        let mut load = self.index.load()?;
        add(&mut load, LINES, rows.iter().map(|(key, value)| (key, value.as_ref())))?;
        let by_account =
            accounts.zip(&rows).map(|(account, (key, value))| (within(Some(account), key), value.as_ref()));
        add(&mut load, LINES_BY_ACCOUNT, by_account)?;
        add(&mut load, SUMS, sums.into_iter().map(|(key, sum)| (key, Some(sum.to_be_bytes()))))?;
        checksums.add_to(&mut load)?;
        add(&mut load, UNCHECKED, boundaries.into_iter())?;
        load.commit(&wire::encode(&note))?;
        self.note = note;
        Ok(())
    }
}

pub(super) fn check_replaceable(how: String, journal: &JournalReader, shutdown: &Shutdown) -> Result<()> {
    journal.check_whole(shutdown).map_err(|why| match why {
        Error::Stopping => why,
        _ => Error::IrreplaceableStatements(how, Box::new(why)),
    })
}

impl Checksums {
    fn count(&mut self, line: &Line, load: Place) {
        *self.0.entry(sum_key(WHOLE_BANK, minute_of(line.booked_at), load.entries)).or_default() ^=
            Checksum::of(line);
    }

    fn add_to(self, load: &mut Load) -> Result<(), TablesError> {
        add(load, CHECKSUMS, self.0.into_iter().map(|(key, sum)| (key, Some(wire::encode(&sum)))))
    }
}

impl Extract {
    /// The next lines, or none at the end.
    pub fn read(&mut self, most: usize) -> Result<Vec<Line>> {
        let mut lines = Vec::new();
        let unread = self.unread.clone();
        self.unread.start = unread.end;
        each_line(&self.view, self.account, unread, |line| {
            if lines.len() == most {
                self.unread.start = key_of(&line);
                return false;
            }
            lines.push(line);
            true
        })?;
        self.balance += lines.iter().map(Line::change).sum::<i128>();
        assert!(!self.unread.is_empty() || self.balance == self.closing, "a statement adds up");
        Ok(lines)
    }
}

/// What was booked before `time`.
fn balance(view: &View, account: Option<PublicKey>, time: Timestamp) -> Result<i128> {
    let (owner, minute, mut balance) = (account.unwrap_or(WHOLE_BANK), minute_of(time), 0);
    let (first, last) = (sum_key(owner, CARRIED_IN, 0), sum_key(owner, minute - 1, u64::MAX));
    for row in view.scan(SUMS, &first[..]..=&last[..], Direction::Ascending) {
        balance += i128::from_be_bytes(decode(&row?.1)?);
    }
    each_line(view, account, first_key_at(start_of(minute))..first_key_at(time), |line| {
        balance += line.change();
        true
    })?;
    Ok(balance)
}

/// Gives `take` each line, for as long as it says yes.
fn each_line(
    view: &View,
    account: Option<PublicKey>,
    keys: Range<LineKey>,
    mut take: impl FnMut(Line) -> bool,
) -> Result<()> {
    let table = if account.is_some() { LINES_BY_ACCOUNT } else { LINES };
    let (start, end) = (within(account, &keys.start), within(account, &keys.end));
    for row in view.scan(table, &start[..]..=&end[..], Direction::Ascending) {
        let (key, value) = row?;
        if key == end || !take(line_of(&key, &value)?) {
            break;
        }
    }
    Ok(())
}

fn line_of(key: &[u8], value: &[u8]) -> Result<Line> {
    let own: &LineKey = key.last_chunk().expect("it is a line's");
    let booked_at = Timestamp(u64::from_be_bytes(*own.first_chunk().expect("it begins with a time")));
    Ok(Line { booked_at, is_debit: own[40] == 0, payment: decode::<Particulars>(value)? })
}

/// A row with no value is removed.
fn add<K: AsRef<[u8]> + Ord>(
    load: &mut Load,
    table: u8,
    rows: impl Iterator<Item = (K, Option<impl AsRef<[u8]>>)>,
) -> Result<(), TablesError> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    load.add(table, rows.into_iter().map(Ok))
}

fn key_of(line: &Line) -> LineKey {
    let mut key = first_key_at(line.booked_at);
    key[8..40].copy_from_slice(&line.payment.id.0);
    key[40] = u8::from(!line.is_debit);
    key
}

fn first_key_at(time: Timestamp) -> LineKey {
    let mut key = [0; _];
    key[..8].copy_from_slice(&time.0.to_be_bytes());
    key
}

fn within(account: Option<PublicKey>, key: &LineKey) -> Vec<u8> {
    [account.as_ref().map_or(&[][..], |account| &account.0), key].concat()
}

fn sum_key(account: PublicKey, minute: u64, load: u64) -> [u8; 48] {
    let mut key = [0; _];
    key[..32].copy_from_slice(&account.0);
    key[32..].copy_from_slice([minute, load].map(u64::to_be_bytes).as_flattened());
    key
}

fn minute_of(time: Timestamp) -> u64 {
    CARRIED_IN + 1 + time.0 / MINUTE_MICROS
}

fn start_of(minute: u64) -> Timestamp {
    Timestamp((minute - CARRIED_IN - 1) * MINUTE_MICROS)
}
