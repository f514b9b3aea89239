//! An executable model of design.md: checkpoints and seats for one account, the rule for a start, and the debit cap.
//! A language model wrote it. With no arguments it takes a minute or two. In its output, a name in brackets is no failure.
//!
//!     rustc -O --edition 2021 model.rs && ./model [runs for each size] [first seed]
//!
//! `Payment` and `Validator` are those of format 2's model, without its quotas and mistakes, and with `bar`. Read every
//! `c.has(..)` as false: each switches on a planted mistake. It exits with 1 if the design fails or a mistake goes unnoticed.
//!
//! A hostile key has signed everything. So it is added to every count that an adversary or a safety check makes, and to
//! none that progress needs. Every retired key turns hostile, and the liars are then topped up to beta again.

use self::{Mistake::*, Verdict::*};
use std::collections::{BTreeMap, BTreeSet};

type Id = usize;
type Point = u32;
type Time = u32;
type Round = usize;
/// A set of keys, by their numbers.
type Keys = u64;

const ROUNDS: usize = 8;
/// The longest deadline.
const LIFE: Time = 4;
/// How far ahead of a validator's clock a payment may be dated.
const AHEAD: Time = 1;
/// The payer cheats on the points below this.
const LINE: Point = 7;
/// Revoking cancels lie here.
const FAR: Point = 1000;

macro_rules! mistakes {
    ($($name:ident)*) => {
        #[derive(Clone, Copy, PartialEq, Eq, Debug)]
        enum Mistake { $($name),* }
        const MISTAKES: &[Mistake] = &[$($name),*];
    };
}
mistakes! {
    // Checkpoints.
    OneLogTooFew CutBeforeDeadlines OpenCountsAsDead OldReceiptCountsAgain PruneLooseVotes RowKillsNothing AnyPredecessor
    // Newcomers.
    NoTable TopOmitsVoidYeses NoBar BarOmitsTheDead OpenIsNotTaken NoGeneration CheckpointBeforeVacancy
    // Counting.
    RetiredKeyCounts ByEachVotesDate ReleaseByItsOwnDate AnyOldReceipt LaterVotesOnOld FillALateVacating RosterOmitsEarlierChanges MisledSignRosters
}

#[derive(Clone, Copy)]
struct Config {
    n: usize,
    beta: usize,
    alpha: usize,
    support: usize,
    mistake: Option<Mistake>,
}

impl Config {
    fn new(n: usize, mistake: Option<Mistake>) -> Config {
        let (beta, gamma) = match n {
            6 => (1, 0),
            9 => (1, 1),
            11 => (2, 0),
            _ => panic!(),
        };
        Config { n, beta, alpha: n - beta - gamma, support: 2 * beta + gamma + 1, mistake }
    }
    fn has(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }
}

// ───────────────────────────── 1. Format 2 ─────────────────────────────

#[derive(Clone, Copy, PartialEq, Default, Debug)]
struct Payment {
    id: Id,
    offset: Point,
    end: Point,
    known: Point,
    run: Option<u8>,
    issued_at: Time,
    deadline: Time,
    cancel: bool,
    floor: Point,
    generation: u8,
    /// Not a field: it was first sent after a revoking cancel had a receipt.
    revoked: bool,
}

impl Payment {
    fn covers(&self, x: Point) -> bool {
        self.offset <= x && x < self.end
    }
    fn overlaps(&self, q: &Payment) -> bool {
        self.offset < q.end && q.offset < self.end
    }
    fn rivals(&self, q: &Payment) -> bool {
        let blind = (self.run.is_none() || self.run != q.run) && self.end > q.known && q.end > self.known;
        self.id != q.id && (self.overlaps(q) || blind && !self.cancel && !q.cancel)
    }
}

#[derive(Clone, Copy, PartialEq, Debug)]
enum Verdict {
    No,
    Yes,
}

#[derive(Clone, Default)]
struct Validator {
    taken: BTreeSet<Point>,
    floor: Point,
    top: Point,
    run: Option<u8>,
    fence: Point,
    generation: u8,
    later: Vec<(Payment, Round, Verdict)>,
    /// Only a newcomer has one.
    bar: Point,
}

impl Validator {
    fn round_0(&mut self, p: &Payment, now: Time) -> Option<Verdict> {
        if p.offset < self.floor {
            return None;
        }
        let same = p.run.is_some() && p.run == self.run;
        let passes = (p.offset..p.end).all(|x| !self.taken.contains(&x))
            && now <= p.deadline
            && p.generation >= self.generation
            && (p.cancel || p.known >= if same { self.fence } else { self.top })
            && !self.later.iter().any(|(q, _, v)| q.id == p.id && *v == Yes);
        if !passes {
            return self.part_free(p).then_some(No);
        }
        if p.issued_at > now + AHEAD || !p.cancel && p.known < self.floor {
            return None;
        }
        self.taken.extend(p.offset..p.end);
        if !p.cancel {
            if !same {
                self.fence = self.top
            }
            (self.run, self.top) = (p.run, self.top.max(p.end));
        }
        (self.generation, self.floor) = (self.generation.max(p.generation), self.floor.max(p.floor));
        let floor = self.floor;
        self.later.retain(|(q, ..)| q.end > floor);
        Some(Yes)
    }
    fn later_round(&mut self, p: &Payment, round: Round, proposed: Verdict, shown_own_yes: bool, now: Time) -> Option<Verdict> {
        if p.cancel || p.offset < self.floor || p.issued_at > now + AHEAD || self.later.iter().any(|(q, r, _)| q.id == p.id && *r == round) {
            return None;
        }
        let beaten = self.later.iter().any(|(q, r, v)| *r == round && *v == Yes && q.rivals(p));
        let verdict = if beaten { No } else { proposed };
        if verdict == Yes && (p.known < self.floor.max(self.bar) || !self.part_free(p) && !shown_own_yes) {
            return None;
        }
        self.later.push((*p, round, verdict));
        Some(verdict)
    }
    fn part_free(&self, p: &Payment) -> bool {
        (p.offset..p.end).any(|x| !self.taken.contains(&x))
    }
}

// ───────────────────────────── 2. Rows, and what is made of them ─────────────────────────────

#[derive(Clone, Copy, PartialEq, Debug)]
enum Fate {
    Confirmed(Round),
    Open,
    Void,
}

/// A checkpoint of the one account.
#[derive(Clone, Default)]
struct Row {
    time: Time,
    /// Its own number, and those of all that it descends from.
    lineage: BTreeSet<usize>,
    settled: Point,
    released: BTreeSet<Point>,
    paid: u32,
    top: Point,
    bar: Point,
    floor: Point,
    generation: u8,
    loose: BTreeMap<Id, (Payment, Fate)>,
    /// Only for the checks: all that `paid` counts.
    counted: BTreeSet<Id>,
}

impl Row {
    fn confirmed(&self) -> impl Iterator<Item = &Payment> {
        self.loose.values().filter(|it| matches!(it.1, Fate::Confirmed(_))).map(|it| &it.0)
    }
    fn is_open(&self, id: Id) -> bool {
        self.loose.get(&id).is_some_and(|it| it.1 == Fate::Open)
    }
    /// Whether the row is a proof of death. It says nothing of an old payment below `settled`, which may be one that it counts.
    fn kills(&self, q: &Payment) -> bool {
        if q.issued_at < self.time && !self.is_open(q.id) {
            return q.end > self.settled && !self.confirmed().any(|p| p.id == q.id);
        }
        q.offset < self.settled || self.confirmed().any(|p| p.rivals(q))
    }
    fn newcomer(&self, c: &Config) -> Validator {
        if c.has(NoTable) {
            return Validator::default();
        }
        let generation = if c.has(NoGeneration) { 0 } else { self.generation };
        let is_taken = |fate: Fate| fate != Fate::Void && !(fate == Fate::Open && c.has(OpenIsNotTaken));
        let loose = self.loose.values().filter(|it| is_taken(it.1)).flat_map(|(p, _)| p.offset..p.end);
        let (taken, bar) = ((0..self.settled).chain(loose).collect(), if c.has(NoBar) { 0 } else { self.bar });
        Validator { taken, floor: self.floor, top: self.top, fence: self.top, generation, bar, ..Default::default() }
    }
}

// ───────────────────────────── 3. The world ─────────────────────────────

struct Key {
    seat: usize,
    state: Validator,
    clock: Time,
    /// The date from which it is vacated.
    until: Time,
    /// Whether a filling has followed.
    retired: bool,
    /// The keys whose vacating binds this validator.
    heeds: Keys,
    /// It votes in no later round on a payment from before this.
    closed_before: Time,
    /// It has cast a vote that the newest roster forbade. It finds that out before it could sign another.
    misled: bool,
}

/// What somebody counts: the honest votes of `logs`, and `liars` for anything.
#[derive(Clone, Copy)]
struct View {
    logs: Keys,
    liars: Keys,
    heeds: Keys,
}

#[derive(Default)]
struct World {
    now: Time,
    payments: Vec<Payment>,
    /// By payment, round and verdict.
    votes: Vec<[[Keys; 2]; ROUNDS]>,
    keys: Vec<Key>,
    hostile: Keys,
    /// Rival checkpoints may be certified, and any may be used.
    rows: Vec<Row>,
    /// The newest that a filling has named.
    filled_from: usize,
    false_floors: bool,
    /// The adversaries do nothing but drag a few rivals through the later rounds.
    narrow: bool,
    /// A newcomer has inherited an open payment, so progress is not promised to this account.
    stranded: bool,
    /// An archive has dropped the votes that this row sums up.
    pruned: Option<Row>,
    /// What a bank has taken, with the newest checkpoint that it holds.
    held: usize,
    confirmed: BTreeSet<Id>,
    dead: BTreeSet<Id>,
    released: BTreeSet<Point>,
    revoked: bool,
    /// Payments that were open at a filling, and have had a receipt only since.
    exposed: BTreeSet<Id>,
    found: BTreeSet<&'static str>,
}

fn members(keys: Keys) -> impl Iterator<Item = usize> {
    (0..64 - keys.leading_zeros() as usize).filter(move |k| keys >> k & 1 == 1)
}

impl World {
    fn keys_where(&self, test: impl Fn(&Key) -> bool) -> Keys {
        self.keys.iter().enumerate().filter(|(_, key)| test(key)).map(|(k, _)| 1 << k).sum()
    }
    fn sitting(&self) -> Keys {
        self.keys_where(|key| key.until == Time::MAX)
    }
    fn adversary(&self, heeds: Keys) -> View {
        View { logs: !0, liars: self.hostile, heeds }
    }
    /// The rule for counting: those of `keys` that count for a date.
    fn counting(&self, c: &Config, view: View, keys: Keys, date: Time) -> Keys {
        let ended = |k: &usize| view.heeds >> k & 1 == 1 && date >= self.keys[*k].until && !c.has(RetiredKeyCounts);
        members(keys & view.logs | view.liars).filter(|k| !ended(k)).map(|k| 1 << k).sum()
    }
    fn seats(&self, keys: Keys) -> usize {
        members(keys).fold(0u64, |seats, k| seats | 1 << self.keys[k].seat).count_ones() as usize
    }
    fn is_kept(&self, c: &Config, p: &Payment) -> bool {
        self.pruned.as_ref().map_or(true, |row| p.issued_at >= row.time || p.end > row.settled && !c.has(PruneLooseVotes))
    }
    fn kept(&self, c: &Config, p: &Payment, round: Round, verdict: Verdict) -> Keys {
        if self.is_kept(c, p) { self.votes[p.id][round][verdict as usize] } else { 0 }
    }
    /// A yes for a rival counts as a no.
    fn count(&self, c: &Config, view: View, q: &Payment, round: Round, verdict: Verdict, date: Time) -> usize {
        let mut keys = self.counting(c, view, self.kept(c, q, round, verdict), date);
        for p in self.payments.iter().filter(|p| verdict == No && p.rivals(q)) {
            keys |= self.counting(c, view, self.kept(c, p, round, Yes), if c.has(ByEachVotesDate) { p.issued_at } else { date });
        }
        self.seats(keys)
    }
    fn receipt(&self, c: &Config, view: View, q: &Payment) -> Option<Round> {
        (0..ROUNDS).find(|&r| !q.cancel && self.count(c, view, q, r, Yes, q.issued_at) >= c.alpha)
    }
    /// For whoever holds `row`, a death or a release is dated no earlier than that.
    fn is_dead(&self, c: &Config, view: View, row: &Row, q: &Payment) -> bool {
        let by_row = row.kills(q) && (q.issued_at < row.time || !c.has(RowKillsNothing));
        let by_votes = || (0..ROUNDS).any(|r| self.count(c, view, q, r, No, q.issued_at.max(row.time)) >= c.alpha);
        !q.cancel && (by_row || (q.issued_at >= row.time || row.is_open(q.id)) && by_votes())
    }
    fn is_released(&self, c: &Config, view: View, row: &Row, void: &[Payment], x: Point) -> bool {
        let on_x = || void.iter().filter(|p| p.covers(x));
        on_x().any(|latest| {
            let keys = on_x().filter(|p| p.issued_at <= latest.issued_at).fold(0, |keys, p| keys | self.kept(c, p, 0, Yes));
            let date = if c.has(ReleaseByItsOwnDate) { latest.issued_at } else { latest.issued_at.max(row.time) };
            self.seats(self.counting(c, view, keys, date)) >= c.alpha
        })
    }

    fn add(&mut self, p: Payment) -> Payment {
        self.payments.push(Payment { id: self.payments.len(), ..p });
        self.votes.push(Default::default());
        self.payments[self.payments.len() - 1]
    }
    fn send(&mut self, c: &Config, to: Keys, p: &Payment, round: Round, verdict: Verdict) {
        for k in members(to & !self.hostile) {
            let vote = if round == 0 {
                let key = &mut self.keys[k];
                key.state.round_0(p, key.clock)
            } else {
                let supported = self.count(c, self.adversary(self.keys[k].heeds), p, round - 1, verdict, p.issued_at) >= c.support;
                if !supported || p.issued_at < self.keys[k].closed_before && !c.has(LaterVotesOnOld) {
                    continue;
                }
                let shown = self.payments.iter().any(|q| q.overlaps(p) && self.kept(c, q, 0, Yes) >> k & 1 == 1);
                let is_sound = self.count(c, self.adversary(!0), p, round - 1, verdict, p.issued_at) >= c.support;
                let is_allowed = is_sound && p.issued_at >= self.rows[self.filled_from].time;
                let key = &mut self.keys[k];
                let vote = key.state.later_round(p, round, verdict, shown, key.clock);
                key.misled |= vote.is_some() && !is_allowed && !c.has(MisledSignRosters) && !c.has(LaterVotesOnOld) && !c.has(FillALateVacating);
                vote
            };
            if let Some(vote) = vote {
                self.votes[p.id][round][vote as usize] |= 1 << k
            }
        }
    }
    fn set_clocks(&mut self, keys: Keys, time: Time) {
        self.now = self.now.max(time);
        members(keys).for_each(|k| self.keys[k].clock = self.keys[k].clock.max(time));
    }

    /// An honest archive that hears only `quorum` ends the transfers from the row's time on. Returns those that did not end.
    fn finish(&mut self, c: &Config, quorum: Keys, row: &Row) -> Vec<Payment> {
        let view = View { logs: quorum, liars: 0, heeds: !0 };
        let open = |w: &World| -> Vec<Payment> {
            let is_open = |q: &&Payment| !q.cancel && q.issued_at >= row.time && w.receipt(c, view, q).is_none() && !w.is_dead(c, view, row, q);
            w.payments.iter().filter(is_open).copied().collect()
        };
        for wait in [0, LIFE + AHEAD + 1] {
            let waiting = open(self);
            self.set_clocks(quorum, self.now + if waiting.is_empty() { 0 } else { wait });
            waiting.iter().for_each(|q| self.send(c, quorum, q, 0, Yes));
        }
        for round in 1..ROUNDS {
            let mut backed: Vec<Payment> = vec![];
            for q in open(self) {
                let [noes, yeses] = [No, Yes].map(|v| self.count(c, view, &q, round - 1, v, q.issued_at));
                let verdict = if yeses >= noes && !backed.iter().any(|p| p.rivals(&q)) { Yes } else { No };
                if [noes, yeses][verdict as usize] >= c.support {
                    self.send(c, quorum, &q, round, verdict);
                    backed.extend((verdict == Yes).then_some(q));
                }
            }
        }
        open(self)
    }

    fn descends(&self, row: &Row) -> bool {
        self.filled_from == 0 || row.lineage.contains(&self.filled_from)
    }
    /// Whether retired keys count for its date.
    fn is_exposed(&self, p: &Payment) -> bool {
        self.keys.iter().any(|key| key.retired && p.issued_at < key.until)
    }
    /// The rule for a checkpoint. A lying proposer picks the predecessor, the logs, and what liars' logs show.
    fn checkpoint(&mut self, c: &Config, r: &mut Random) {
        let from: Vec<&Row> = self.rows.iter().filter(|row| self.descends(row) || c.has(AnyPredecessor)).collect();
        let before = from[if r.one_in(2) { from.len() - 1 } else { r.below(from.len()) }].clone();
        let needed = c.alpha - c.has(OneLogTooFew) as usize;
        if (self.sitting().count_ones() as usize) < needed {
            return;
        }
        let whole = if r.one_in(3) { self.sitting() } else { r.pick(self.sitting(), needed) };
        let time = (self.now + 1 + AHEAD).saturating_sub(r.below(4) as Time).max(before.time);
        self.set_clocks(whole, time + if c.has(CutBeforeDeadlines) { 0 } else { LIFE });
        let logs = whole | if r.one_in(2) { r.next() } else { 0 };

        let mut row = Row { time, ..before.clone() };
        let mut void = vec![];
        row.lineage.insert(self.rows.len());
        for p in self.payments.clone().iter().filter(|p| p.issued_at < time) {
            let is_new = p.issued_at >= before.time || c.has(OldReceiptCountsAgain);
            // Liars show a vote, or hide it. Only the judge below tries retired keys on an open payment.
            let liars = if r.one_in(2) || before.is_open(p.id) && self.is_exposed(p) { 0 } else { self.hostile };
            let view = View { logs: logs & !self.hostile, liars, heeds: !0 };
            let yeses = self.counting(c, view, self.votes[p.id][0][Yes as usize], p.issued_at);
            let fate = if !is_new && !before.is_open(p.id) {
                // A late record can add a void yes, and nothing else.
                if !(p.cancel || before.kills(p)) {
                    continue;
                }
                Fate::Void
            } else if let Some(round) = self.receipt(c, view, p) {
                row.paid += p.end - p.offset;
                row.counted.insert(p.id);
                row.bar = row.bar.max(if round > 0 { p.end } else { 0 });
                Fate::Confirmed(round)
            } else {
                // A whole log with no yes is a no.
                let implied = is_new && (whole & !yeses).count_ones() as usize >= needed;
                let at_once = p.cancel || implied || self.count(c, view, p, 0, No, p.issued_at.max(before.time)) >= c.alpha;
                let is_void = at_once || self.is_dead(c, view, &before, p) || c.has(OpenCountsAsDead);
                if !at_once && !(is_void && c.has(BarOmitsTheDead)) {
                    row.bar = row.bar.max(p.end)
                }
                if is_void { Fate::Void } else { Fate::Open }
            };
            void.extend((fate == Fate::Void).then_some(*p));
            if yeses == 0 && fate == Fate::Void && !before.is_open(p.id) {
                continue;
            }
            (row.generation, row.floor) = (row.generation.max(p.generation), row.floor.max(p.floor));
            if p.offset < FAR {
                row.top = row.top.max(if fate == Fate::Void && c.has(TopOmitsVoidYeses) { 0 } else { p.end });
                row.loose.insert(p.id, (*p, fate));
            }
        }
        let view = View { logs: logs & !self.hostile, liars: if r.one_in(2) { 0 } else { self.hostile }, heeds: !0 };
        row.released.extend((before.settled..LINE).filter(|&x| self.is_released(c, view, &before, &void, x)));
        while row.released.contains(&row.settled) || row.confirmed().any(|p| p.covers(row.settled)) {
            row.settled += 1
        }
        let (settled, floor) = (row.settled, row.floor);
        row.loose.retain(|_, (p, fate)| p.end > settled || *fate == Fate::Open || matches!(fate, Fate::Confirmed(1..)) && p.end > floor);
        self.released.extend(&row.released);
        self.confirmed.extend(&row.counted);
        self.rows.push(row);
    }

    fn vacated(&self) -> Keys {
        self.keys_where(|key| key.until < Time::MAX && !key.retired)
    }
    fn live_liars(&self) -> usize {
        (self.hostile & self.keys_where(|key| !key.retired)).count_ones() as usize
    }
    /// A roster states all earlier changes too.
    fn tell(&mut self, c: &Config, validators: Keys, news: Keys) {
        let (all, closed) = (self.keys_where(|key| key.until < Time::MAX), self.rows[self.filled_from].time);
        for k in members(validators) {
            let key = &mut self.keys[k];
            key.heeds |= if c.has(RosterOmitsEarlierChanges) { news } else { all };
            key.closed_before = closed;
        }
    }
    fn vacate(&mut self, c: &Config, r: &mut Random) {
        let room = self.sitting().count_ones() as usize - c.alpha;
        if self.vacated() != 0 || room == 0 {
            return;
        }
        let (liars, count) = (self.sitting() & self.hostile, 1 + r.below(room));
        let among = if liars != 0 && r.one_in(2) { liars } else { self.sitting() };
        let old = r.pick(among, count);
        members(old).for_each(|k| self.keys[k].until = self.now + AHEAD + 1);
        // Just alpha validators hold it in time, and liars say that they do. The others never hear of it.
        let told = r.pick(self.keys_where(|key| !key.retired && !key.misled) & !self.hostile, c.alpha - self.live_liars());
        let others = if r.one_in(4) { r.next() & self.keys_where(|key| key.misled) } else { 0 };
        self.tell(c, if c.has(FillALateVacating) { 0 } else { told | others }, old);
    }
    fn fill(&mut self, c: &Config, r: &mut Random) {
        let old = self.vacated();
        let oldest = members(old).next().filter(|_| !c.has(CheckpointBeforeVacancy)).map_or(0, |k| self.keys[k].until);
        let fit: Vec<usize> = (1..self.rows.len()).filter(|&i| self.rows[i].time >= oldest && self.descends(&self.rows[i])).collect();
        let able = self.keys_where(|key| !key.retired && !key.misled && (key.heeds & old == old || c.has(FillALateVacating))) & !self.hostile;
        let needed = c.alpha - self.live_liars();
        if fit.is_empty() || (able.count_ones() as usize) < needed {
            return;
        }
        self.filled_from = fit[r.below(fit.len())];
        let row = self.rows[self.filled_from].clone();
        self.tell(c, r.pick(able, needed), old);
        if self.rows[self.held].time <= row.time {
            self.held = self.filled_from
        }
        members(old).for_each(|k| self.keys[k].retired = true);
        self.hostile |= old;
        let (heeds, clock) = (self.keys_where(|key| key.retired), row.time + LIFE);
        for seat in 0..c.n {
            // A seat may stay empty until a later filling.
            if self.keys.iter().all(|key| key.seat != seat || key.retired) && !r.one_in(8) {
                self.keys.push(Key { seat, state: row.newcomer(c), clock, until: Time::MAX, retired: false, heeds, closed_before: row.time, misled: false });
                self.stranded |= row.loose.values().any(|it| it.1 == Fate::Open);
            }
        }
        if !r.one_in(4) {
            self.hostile |= r.pick(self.sitting() & !self.hostile, c.beta - self.live_liars())
        }
    }

    /// A cheating payer and a lying archive send what they like to whom they like.
    fn meddle(&mut self, c: &Config, r: &mut Random) {
        let alive = self.keys_where(|key| !key.retired) & !self.hostile;
        self.set_clocks(if r.one_in(2) { alive } else { alive & r.next() }, self.now + r.below(2) as Time);
        let (revoked, first) = (self.revoked, self.payments.len());
        let unasked = |w: &World, q: &Payment, round: Round| {
            alive & !w.payments.iter().filter(|p| p.rivals(q)).fold(0, |keys, p| keys | w.votes[p.id][round][Yes as usize])
        };
        if self.narrow {
            let (offset, issued_at) = (r.below(3) as Point, self.now);
            if first == 0 || !r.one_in(3) {
                self.add(Payment { offset, end: offset + 1, issued_at, deadline: issued_at + LIFE, cancel: r.one_in(8), ..Default::default() });
            }
            let count = self.payments.len();
            let (q, last) = (self.payments[count - 1 - r.below(count.min(2)) * r.below(2)], r.below(4));
            for round in 0..=last {
                let size = if round == last && r.one_in(2) { c.n } else { c.support - c.beta };
                let among = if r.one_in(3) { alive } else { unasked(self, &q, round) };
                self.send(c, r.pick(among, size), &q, round, Yes);
            }
            if r.one_in(2) {
                self.set_clocks(alive, self.now + LIFE + 1);
                for round in r.below(2) * last..ROUNDS - 2 {
                    [No, Yes].into_iter().for_each(|verdict| self.send(c, alive, &q, round, verdict));
                }
            }
            return;
        }
        for _ in 0..1 + r.below(2) {
            let offset = r.below((2 + first).min(LINE as usize)) as Point;
            let known = if r.one_in(3) { r.below(offset as usize + 1) as Point } else { offset };
            let issued_at = if r.one_in(5) { r.below(self.now as usize + 1) as Time } else { self.now + r.below(2) as Time };
            let (end, deadline) = (LINE.min(offset + 1 + r.one_in(4) as Point), issued_at + LIFE);
            let floor = if self.false_floors && r.one_in(3) { r.below(known as usize + 1) as Point } else { 0 };
            let generation = (revoked && r.one_in(2)) as u8;
            let (run, cancel) = (r.one_in(3).then_some(r.below(2) as u8), r.one_in(4));
            let p = Payment { id: 0, offset, end, known, run, issued_at, deadline, cancel, floor, generation, revoked: revoked && generation == 0 };
            self.add(if r.one_in(20) { Payment { offset: FAR, end: FAR + 1, cancel: true, generation: 1, ..p } } else { p });
        }
        // They push one payment through the rounds, with as few votes as will do.
        if r.one_in(2) {
            let (q, last) = (self.payments[if r.one_in(4) { r.below(first + 1) } else { first }], r.below(4));
            for round in 0..=last {
                let size = if r.one_in(4) { c.n } else if round == last { c.alpha - c.beta } else { c.support - c.beta };
                let (among, verdict) = (if r.one_in(4) { alive } else { unasked(self, &q, round) }, if r.one_in(6) { No } else { Yes });
                self.send(c, r.pick(among, size), &q, round, verdict);
            }
            if r.one_in(2) {
                return;
            }
        }
        for step in 0..r.below(12) {
            let from = if step < 2 || !r.one_in(3) { first } else { 0 };
            let q = self.payments[from + r.below(self.payments.len() - from)];
            let (round, verdict) = (if step < 2 { 0 } else { r.below(4) }, if r.one_in(2) { Yes } else { No });
            // Sizes near the thresholds do the harm.
            let size = [c.alpha - c.beta, c.support - c.beta, c.n - c.alpha, c.n, r.below(c.n)][r.below(5)];
            let among = if r.one_in(2) { unasked(self, &q, round) } else { alive };
            self.send(c, r.pick(among, size), &q, round, verdict);
        }
    }

    /// A bank takes every proof that anybody could make, by the rules for whoever holds a checkpoint.
    fn judge(&mut self, c: &Config) {
        let (view, row) = (self.adversary(!0), self.rows[self.held].clone());
        for p in self.payments.clone() {
            self.revoked |= p.offset == FAR && p.issued_at >= row.time && self.count(c, view, &p, 0, Yes, p.issued_at) >= c.alpha;
            let is_wanted = p.issued_at >= row.time || row.is_open(p.id) || c.has(AnyOldReceipt);
            if is_wanted && !self.confirmed.contains(&p.id) && self.receipt(c, view, &p).is_some() {
                if row.is_open(p.id) && self.is_exposed(&p) { &mut self.exposed } else { &mut self.confirmed }.insert(p.id);
            }
            if self.is_dead(c, view, &row, &p) {
                self.dead.insert(p.id);
            }
        }
        let void: Vec<Payment> = self.payments.iter().filter(|p| p.cancel || self.dead.contains(&p.id)).copied().collect();
        let released: Vec<Point> = (row.settled..LINE).filter(|&x| self.is_released(c, view, &row, &void, x)).collect();
        self.released.extend(released);

        let paid: Vec<Payment> = self.confirmed.iter().map(|&id| self.payments[id]).collect();
        for p in &paid {
            self.found.extend(paid.iter().any(|q| q.rivals(p)).then_some("spent twice"));
            self.found.extend(self.dead.contains(&p.id).then_some("confirmed and dead"));
            self.found.extend((p.offset..p.end).any(|x| self.released.contains(&x)).then_some("spent and released"));
            self.found.extend(p.revoked.then_some("paid under a revoked allowance"));
            let omits = |row: &Row| p.issued_at < row.time && !row.counted.contains(&p.id) && !row.is_open(p.id);
            self.found.extend(self.rows.iter().any(omits).then_some("a checkpoint omits a final payment"));
        }
        for row in &self.rows {
            let sum: u32 = row.counted.iter().map(|&id| self.payments[id].end - self.payments[id].offset).sum();
            self.found.extend((sum != row.paid).then_some("counted twice"));
        }
        // The design's stated limit: retired keys can still forge the receipt of an open payment. It must not reach a later one.
        let since = self.rows[self.filled_from].time;
        let hits = |p: &Payment| paid.iter().any(|q| q.rivals(p) && q.issued_at >= since);
        self.found.extend(self.exposed.iter().any(|&id| hits(&self.payments[id])).then_some("an open payment beats a new one"));
    }

    /// Just a quorum answers, and the archive has pruned. Every transfer must end, no money be stuck, and a new bill be paid.
    fn recover(&mut self, c: &Config, r: &mut Random) -> bool {
        let honest = self.sitting() & !self.hostile;
        let row = self.rows.iter().filter(|row| self.descends(row)).max_by_key(|row| row.time).unwrap().clone();
        if self.false_floors || self.stranded || row.loose.values().any(|it| it.1 == Fate::Open) || (honest.count_ones() as usize) < c.alpha {
            return false;
        }
        let quorum = r.pick(honest, c.alpha);
        self.pruned = Some(row.clone());
        let left = self.finish(c, quorum, &row);
        // The design's stated limit: newcomers are silent on a transfer that ignores an old split vote.
        let (ended, is_barred) = (left.is_empty(), left.iter().any(|q| q.known < row.bar && self.keys.len() > c.n));
        self.found.extend((!ended).then_some(if is_barred { "(a transfer under a bar did not end)" } else { "a payment never ends" }));
        self.set_clocks(quorum, self.now + 1);
        let view = View { logs: quorum, liars: 0, heeds: !0 };
        let fresh = Payment { issued_at: self.now, deadline: self.now, generation: 1, ..Default::default() };
        let is_paid = |w: &World, p: &Payment| row.counted.contains(&p.id) || p.issued_at >= row.time && w.receipt(c, view, p).is_some();
        for x in row.settled..LINE {
            if ended && !row.released.contains(&x) && !self.payments.iter().any(|p| p.covers(x) && is_paid(self, p)) {
                let cancel = self.add(Payment { offset: x, end: x + 1, known: x, cancel: true, ..fresh });
                self.send(c, quorum, &cancel, 0, Yes);
                let void: Vec<Payment> = self.payments.iter().filter(|p| p.cancel || self.is_dead(c, view, &row, p)).copied().collect();
                self.found.extend((!self.is_released(c, view, &row, &void, x)).then_some("money is stuck"));
            }
        }
        let bill = self.add(Payment { offset: LINE, end: LINE + 1, known: LINE, ..fresh });
        self.send(c, quorum, &bill, 0, Yes);
        self.found.extend((self.receipt(c, view, &bill) != Some(0)).then_some("a new bill is not paid"));
        self.pruned = None;
        true
    }
}

/// What one run found, and what it came to try.
fn run(c: &Config, seed: u64) -> BTreeSet<&'static str> {
    let r = &mut Random(seed);
    let key = |seat| Key { seat, state: Validator::default(), clock: 0, until: Time::MAX, retired: false, heeds: 0, closed_before: 0, misled: false };
    let mut w = World { keys: (0..c.n).map(key).collect(), rows: vec![Row::default()], ..Default::default() };
    (w.false_floors, w.narrow) = (r.one_in(5), r.one_in(2));
    w.hostile = r.pick(w.sitting(), c.beta);
    for _ in 0..1 + r.below(4) {
        // Sometimes many seats turn over while the account is quiet.
        let quiet = r.one_in(4);
        for turn in 0..if quiet { 1 + r.below(c.n) } else { 1 } {
            for stage in 0..4 {
                if (!quiet || turn == 0 && stage == 0) && !r.one_in(3) {
                    w.meddle(c, r);
                    w.judge(c);
                }
                match stage {
                    0 => w.vacate(c, r),
                    1 | 2 if stage == 2 || r.one_in(3) => {
                        if r.one_in(2) {
                            let row = w.rows[w.filled_from].clone();
                            w.finish(c, w.keys_where(|key| !key.retired) & !w.hostile, &row);
                            w.judge(c);
                        }
                        w.set_clocks(0, w.now + r.below(3) as Time);
                        w.checkpoint(c, r);
                        if r.one_in(2) && w.rows[w.rows.len() - 1].time >= w.rows[w.held].time {
                            w.held = w.rows.len() - 1
                        }
                    }
                    3 => w.fill(c, r),
                    _ => {}
                }
            }
            w.judge(c);
            if w.keys.len() > 56 {
                break;
            }
        }
        if w.keys.len() > 56 || !w.found.is_empty() {
            break;
        }
    }
    for _ in 0..r.below(3) {
        w.meddle(c, r);
        w.judge(c);
    }
    let recovered = w.found.is_empty() && w.recover(c, r);
    w.judge(c);
    let tried = [
        (w.keys.len() > c.n, "(a seat was filled)"),
        (w.keys[..c.n].iter().all(|key| key.retired), "(every founder was replaced)"),
        (recovered, "(progress was checked)"),
        (w.stranded, "(a newcomer inherited an open payment)"),
        (!w.exposed.is_empty(), "(an open payment got a receipt after a filling)"),
    ];
    w.found.extend(tried.iter().filter(|it| it.0).map(|it| it.1));
    w.found
}

// ───────────────────────────── 4. A start, with three or five archives ─────────────────────────────

/// Tries every mix of archives that heard a newer seal, lie and answer. Returns the forks while an honest majority had
/// heard, the forks while only an honest minority had, and the ordinary starts that hang though a majority answers.
fn starts(archives: u32, needed: u32) -> [u32; 3] {
    let (all, majority, mut bad) = (1u32 << archives, archives / 2 + 1, [0; 3]);
    for (heard, lie, answer) in (0..all * all * all).map(|i| (i % all, i / all % all, i / all / all)) {
        let knowing = heard & !lie;
        let signs = answer.count_ones() >= needed && knowing & answer == 0;
        match knowing.count_ones() {
            0 => bad[2] += (heard == 0 && answer.count_ones() >= majority && !signs) as u32,
            k => bad[(k < majority) as usize] += signs as u32,
        }
    }
    bad
}

// ───────────────────────────── 5. The debit cap, with 150 validators, in steps of a second ─────────────────────────────

const RATE: u64 = 100;
const BUCKET: u64 = 10 * RATE;
const CAP: u64 = 50_000;
/// From exposure passing the cap until all but 30 honest validators refuse.
const REACTION: u64 = 5;

/// A lying bank gets just enough yeses for support, and a lying archive confirms them later. Returns the loss beyond the cap.
fn rogue_bank(has_buckets: bool, counts_pending: bool, seed: u64) -> u64 {
    let (r, mut buckets) = (&mut Random(seed), vec![if has_buckets { BUCKET } else { 1 << 40 }; 121]);
    let (mut exposure, mut noticed, patient) = (0, None, r.one_in(2));
    for second in 0..3600 {
        if noticed.is_none() && counts_pending && exposure > CAP {
            noticed = Some(second - 1)
        }
        if noticed.is_some_and(|at| second > at + REACTION) {
            buckets.truncate(30)
        }
        // A patient one stops at the cap, and lets the buckets fill.
        let limit = if patient && second < 1800 { CAP } else { u64::MAX };
        while buckets.len() >= 31 {
            buckets.sort_unstable_by(|a, b| b.cmp(a));
            let amount = (buckets[30] / (2 + r.below(8) as u64)).max(buckets[30].min(1)).min(limit - exposure);
            if amount == 0 {
                break;
            }
            buckets[..31].iter_mut().for_each(|it| *it -= amount);
            exposure += amount;
        }
        buckets.iter_mut().for_each(|it| *it = (*it + RATE).min(BUCKET));
    }
    exposure - CAP
}

/// A rich customer pays out and back, or splits its votes and has the points released, as fast as its bank lets it.
/// The others use half of the rate. Returns the seconds in which a validator refused them.
fn greedy_customer(has_pace: bool, paces_releases: bool, splits: bool) -> u64 {
    let (mut bucket, mut ahead, mut refused) = (BUCKET, BUCKET / 100, 0);
    for _ in 0..3600 {
        let is_paced = has_pace && (paces_releases || !splits);
        // A validator gives each point one yes, so a split costs it no more than a payment does.
        let spent = if is_paced { ahead } else { 2 * ahead.max(RATE) }.min(bucket);
        bucket -= spent;
        ahead = if is_paced { (ahead - spent + RATE / 100).min(BUCKET / 100) } else { ahead };
        refused += (bucket < RATE / 2) as u64;
        bucket = (bucket.saturating_sub(RATE / 2) + RATE).min(BUCKET);
    }
    refused
}

// ───────────────────────────── 6. The checks ─────────────────────────────

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        z ^ z >> 31
    }
    fn below(&mut self, n: usize) -> usize {
        (self.next() % n as u64) as usize
    }
    fn one_in(&mut self, n: usize) -> bool {
        self.below(n) == 0
    }
    /// That many of the keys, or all of them.
    fn pick(&mut self, mut keys: Keys, count: usize) -> Keys {
        while keys.count_ones() as usize > count {
            keys ^= 1 << members(keys).nth(self.below(keys.count_ones() as usize)).unwrap()
        }
        keys
    }
}

fn is_failure(it: &&str) -> bool {
    !it.starts_with('(')
}

fn main() {
    let [runs, start]: [u64; 2] = [(1, 100_000), (2, 0)].map(|(i, default)| std::env::args().nth(i).map_or(default, |it| it.parse().unwrap()));
    let mut ok = true;
    for n in [6, 9, 11] {
        let (c, mut counts, mut first) = (Config::new(n, None), BTreeMap::new(), None);
        for seed in start..start + runs {
            let found = run(&c, seed);
            first = first.or(found.iter().any(is_failure).then_some(seed));
            found.into_iter().for_each(|it| *counts.entry(it).or_insert(0) += 1);
        }
        println!("n = {n}, {runs} runs, first failure {first:?}: {counts:#?}");
        ok &= first.is_none();
    }
    for &mistake in MISTAKES {
        let tries = (0..1_000_000).flat_map(|seed| [6, 9, 11].map(|n| (n, seed)));
        let caught = tries.map(|(n, seed)| (n, seed, run(&Config::new(n, Some(mistake)), seed).into_iter().find(is_failure))).find(|it| it.2.is_some());
        match caught {
            Some((n, seed, what)) => println!("{mistake:?}: {} (n = {n}, seed {seed})", what.unwrap()),
            None => println!("{mistake:?}: NOT CAUGHT"),
        }
        ok &= caught.is_some();
    }

    for a in [3, 5] {
        let [every, majority, fewer] = [a, a / 2 + 1, a / 2].map(|needed| starts(a, needed));
        println!("{a} archives, [forks heard by a majority, by a minority, hangs]: every {every:?}, majority {majority:?}, one fewer {fewer:?}");
        ok &= majority[0] == 0 && majority[2] == 0 && every[2] > 0 && fewer[0] > 0;
    }

    let bound = 121 * (BUCKET + RATE * REACTION) / 31;
    let worst = |buckets, pending| (0..8).map(|seed| rogue_bank(buckets, pending, seed)).max().unwrap();
    let losses = [worst(true, true), worst(false, true), worst(true, false)];
    println!("loss beyond the cap, bound {bound}: [design, no buckets, pending not counted] {losses:?}");
    let refused = |pace, releases| greedy_customer(pace, releases, false) + greedy_customer(pace, releases, true);
    let refusals = [refused(true, true), refused(false, true), refused(true, false)];
    println!("seconds refused: [design, no pace, releases not paced] {refusals:?}");
    ok &= losses[0] <= bound && losses[1] > bound && losses[2] > bound && refusals[0] == 0 && refusals[1] > 0 && refusals[2] > 0;
    std::process::exit(!ok as i32)
}
