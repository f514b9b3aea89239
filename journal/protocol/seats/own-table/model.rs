//! An executable model of design.md, for one account. A language model wrote it.
//!
//!     rustc -O --edition 2021 model.rs && ./model [runs for each size] [first seed]
//!
//! The figures in design.md are from `./model 2000000`, which takes two minutes on five cores.
//!
//! `Payment` and `Validator` are those of format 2's model, without quotas, and with doubts. Read every `c.has(..)` as
//! false: each switches on a planted mistake. It exits with 1 if the design fails or a mistake goes unnoticed.
//! In its output, a name in brackets is no failure.
//!
//! Votes are kept by seat, since no proof is counted differently. A liar has signed everything, so it is added to every
//! count that an adversary or a safety check makes. It also keeps an honest table, for the times when it chooses to help.

use self::{Mistake::*, Verdict::*};
use std::collections::{BTreeMap, BTreeSet};

type Id = usize;
type Point = u32;
type Time = u32;
type Round = usize;
type Seats = u32;
type Votes = Vec<[[Seats; 2]; ROUNDS]>;

const ROUNDS: usize = 12;
/// Adversaries stay below this round, which leaves room to end what they began.
const HOSTILE_ROUNDS: usize = 5;
/// The longest deadline.
const LIFE: Time = 4;
/// How far ahead of a validator's clock a payment may be dated.
const AHEAD: Time = 1;
/// The payer cheats on the points below this.
const LINE: Point = 5;
/// Revoking cancels and forgeries lie here.
const FAR: Point = 1000;

macro_rules! mistakes {
    ($($name:ident)*) => {
        #[derive(Clone, Copy, PartialEq, Eq, Debug)]
        enum Mistake { $($name),* }
        const MISTAKES: &[Mistake] = &[$($name),*];
    };
}
mistakes! {
    // The option that lost: merge the others' tables, taking what beta + 1 have, or what any has.
    MergeByThreshold MergeByUnion
    // The old table and the window.
    NoOldTable NoReplay HandOverWithATail IgnoreTheTail OneLogTooFew WindowStartsLate WindowEndsEarly TrustForgeries
    // What is made of a doubtful payment.
    OpenIsNotTaken ConfirmedIsNotTaken DeadIsTaken CancelIsTaken CancelRaisesTop CancelIsForgotten DeadRaisesNoTop KeepsTheRun NoGeneration
    NoDoubtIfOpen NoDoubtIfConfirmed NoDoubtIfDead DoubtEndsARoundEarly DoubtSparesRivals DoubtSparesItself DoubtsAreNotInherited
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
        let (beta, gamma) = if n == 11 { (2, 0) } else { (1, (n - 6) / 3) };
        Config { n, beta, alpha: n - beta - gamma, support: 2 * beta + gamma + 1, mistake }
    }
    fn has(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }
    fn all(&self) -> Seats {
        (1 << self.n) - 1
    }
}

// ───────────────────────────── 1. The validator ─────────────────────────────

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
    /// Its allowance is forged, so only liars' logs have it.
    forged: bool,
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
    /// An earlier holder may have voted on these, up to these rounds.
    doubts: Vec<(Payment, Round)>,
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
            && (p.cancel || !self.doubts.iter().any(|(q, _)| q.overlaps(p)))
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
        self.doubts.retain(|(q, _)| q.end > floor);
        Some(Yes)
    }
    fn later_round(&mut self, c: &Config, p: &Payment, round: Round, proposed: Verdict, shown_own_yes: bool, now: Time) -> Option<Verdict> {
        if let Some(it) = self.later.iter().find(|(q, r, _)| q.id == p.id && *r == round) {
            return Some(it.2);
        }
        if p.cancel || p.offset < self.floor || p.issued_at > now + AHEAD {
            return None;
        }
        let beaten = self.later.iter().any(|(q, r, v)| *r == round && *v == Yes && q.rivals(p));
        let verdict = if beaten { No } else { proposed };
        let is_itself = self.doubts.iter().any(|(q, _)| q.id == p.id) && !c.has(DoubtSparesItself);
        let has_rival = self.doubts.iter().any(|(q, last)| round <= *last && q.rivals(p)) && !c.has(DoubtSparesRivals);
        if is_itself || verdict == Yes && has_rival {
            return None;
        }
        if verdict == Yes && (p.known < self.floor || !self.part_free(p) && !shown_own_yes) {
            return None;
        }
        self.later.push((*p, round, verdict));
        Some(verdict)
    }
    fn part_free(&self, p: &Payment) -> bool {
        (p.offset..p.end).any(|x| !self.taken.contains(&x))
    }

    /// The rule for a doubtful payment. `ending` is what a proof shows, and for a cancel a yes means that it is released.
    fn cover(&mut self, c: &Config, p: &Payment, ending: Option<(Verdict, Round)>) {
        if !c.has(NoGeneration) {
            self.generation = self.generation.max(p.generation)
        }
        let verdict = ending.map(|it| it.0);
        if !p.cancel && !(verdict == Some(No) && c.has(DeadRaisesNoTop)) || c.has(CancelRaisesTop) {
            self.top = self.top.max(p.end);
            if !c.has(KeepsTheRun) {
                self.fence = self.top
            }
        }
        let (takes, last) = match ending {
            Some((Yes, round)) => (!c.has(ConfirmedIsNotTaken), (round > 0 && !c.has(NoDoubtIfConfirmed)).then_some(round)),
            _ if p.cancel => (c.has(CancelIsTaken), (!c.has(CancelIsForgotten)).then_some(0)),
            Some((No, round)) => (c.has(DeadIsTaken), (round > 0 && !c.has(NoDoubtIfDead)).then_some(round)),
            None => (!c.has(OpenIsNotTaken), (!c.has(NoDoubtIfOpen)).then_some(Round::MAX)),
        };
        if takes {
            self.taken.extend(p.offset..p.end)
        }
        self.doubts.extend(last.map(|last| (*p, last.saturating_sub(c.has(DoubtEndsARoundEarly) as usize))));
    }
}

/// The option that lost: whatever at least `k` tables have.
fn merge(tables: &[Validator], k: usize) -> Validator {
    let kth = |of: &dyn Fn(&Validator) -> u32| {
        let mut values: Vec<u32> = tables.iter().map(of).collect();
        values.sort_unstable();
        values[values.len() - k]
    };
    let (top, mut later) = (kth(&|t| t.top), vec![]);
    for vote in tables.iter().flat_map(|t| &t.later) {
        if kth(&|t| t.later.contains(vote) as u32) == 1 && !later.contains(vote) {
            later.push(*vote)
        }
    }
    let taken = (0..LINE).chain([FAR]).filter(|x| kth(&|t| t.taken.contains(x) as u32) == 1).collect();
    Validator { taken, top, fence: top, floor: kth(&|t| t.floor), generation: kth(&|t| t.generation as u32) as u8, later, ..Default::default() }
}

// ───────────────────────────── 2. The world ─────────────────────────────

#[derive(Clone, Default)]
struct Seat {
    table: Validator,
    clock: Time,
    /// Its last saved table, and what that and the archived log make.
    saved: Validator,
    archived: Validator,
    archived_at: Time,
    /// Its votes since then: payment, round, verdict and time.
    tail: Vec<(Id, Round, Verdict, Time)>,
    /// Its archived yeses and later votes, with their times.
    log: Vec<(Id, Time)>,
    /// Its log may lack votes up to this time.
    lost_until: Option<Time>,
    holders: usize,
}

#[derive(Default)]
struct World {
    now: Time,
    payments: Vec<Payment>,
    /// All honest votes, and those that were not lost with a tail.
    votes: Votes,
    kept: Votes,
    seats: Vec<Seat>,
    liars: Seats,
    empty: Seats,
    /// The seats that have left a ghost on this account, and the payments with a ghost yes in round 0.
    haunted: Seats,
    ghosts: BTreeSet<Id>,
    /// The seat that the adversaries make most use of.
    focus: usize,
    false_floors: bool,
    narrow: bool,
    /// Every payment is of one of two runs, and the payer works up the line.
    runs: bool,
    /// The proofs that a restore has used, which the archives therefore hold.
    proved: BTreeMap<Id, Verdict>,
    proved_released: BTreeSet<Point>,
    revoked: bool,
    found: BTreeSet<&'static str>,
}

/// What somebody counts: the votes of `logs`, lost ones too if `all`, and `liars` for anything.
#[derive(Clone, Copy)]
struct View {
    all: bool,
    logs: Seats,
    liars: Seats,
}

fn members(seats: Seats) -> impl Iterator<Item = usize> {
    (0..32 - seats.leading_zeros() as usize).filter(move |k| seats >> k & 1 == 1)
}

fn size(seats: Seats) -> usize {
    seats.count_ones() as usize
}

impl World {
    fn new(c: &Config) -> World {
        World { seats: vec![Seat::default(); c.n], ..Default::default() }
    }
    fn adversary(&self) -> View {
        View { all: true, logs: !0, liars: self.liars }
    }
    fn voters(&self, view: View, p: &Payment, round: Round, verdict: Verdict) -> Seats {
        (if view.all { &self.votes } else { &self.kept })[p.id][round][verdict as usize] & view.logs | view.liars
    }
    /// A yes for a rival counts as a no.
    fn count(&self, view: View, q: &Payment, round: Round, verdict: Verdict) -> usize {
        let rivals = self.payments.iter().filter(|p| verdict == No && p.rivals(q));
        size(rivals.fold(self.voters(view, q, round, verdict), |seats, p| seats | self.voters(view, p, round, Yes)))
    }
    fn ended(&self, c: &Config, view: View, q: &Payment, verdict: Verdict) -> Option<Round> {
        (0..ROUNDS).find(|&r| self.count(view, q, r, verdict) >= c.alpha)
    }
    fn fate(&self, c: &Config, view: View, q: &Payment) -> Option<Verdict> {
        // A rival's receipt is a proof of death, and so are the void yeses of a release.
        let is_void = || self.proved_released.iter().any(|&x| q.covers(x));
        let beaten = || is_void() || self.proved.iter().any(|(&id, &v)| v == Yes && self.payments[id].rivals(q));
        let by_votes = || [Yes, No].into_iter().find(|&v| self.ended(c, view, q, v).is_some());
        self.proved.get(&q.id).copied().or_else(|| beaten().then_some(No)).or_else(by_votes)
    }
    fn is_released(&self, c: &Config, view: View, x: Point, is_dead: impl Fn(&Payment) -> bool) -> bool {
        let void = self.payments.iter().filter(|p| p.covers(x) && (p.cancel || is_dead(p)));
        size(void.fold(0, |seats, p| seats | self.voters(view, p, 0, Yes))) >= c.alpha
    }

    fn add(&mut self, p: Payment) -> Payment {
        self.payments.push(Payment { id: self.payments.len(), ..p });
        self.votes.push(Default::default());
        self.kept.push(Default::default());
        self.payments[self.payments.len() - 1]
    }
    fn send(&mut self, c: &Config, to: Seats, p: &Payment, round: Round, verdict: Verdict) {
        if p.forged || round > 0 && self.count(self.adversary(), p, round - 1, verdict) < c.support {
            return;
        }
        for k in members(to & !self.empty) {
            let shown = self.payments.iter().any(|q| q.overlaps(p) && self.votes[q.id][0][Yes as usize] >> k & 1 == 1);
            let seat = &mut self.seats[k];
            let vote = if round == 0 { seat.table.round_0(p, seat.clock) } else { seat.table.later_round(c, p, round, verdict, shown, seat.clock) };
            if let Some(vote) = vote.filter(|&v| self.kept[p.id][round][v as usize] >> k & 1 == 0) {
                seat.tail.push((p.id, round, vote, seat.clock));
                self.votes[p.id][round][vote as usize] |= 1 << k;
                self.kept[p.id][round][vote as usize] |= 1 << k;
            }
        }
    }
    fn set_clocks(&mut self, seats: Seats, time: Time) {
        self.now = self.now.max(time);
        members(seats & !self.empty).for_each(|k| self.seats[k].clock = self.seats[k].clock.max(time));
    }
    fn archive(&mut self, seats: Seats) {
        for k in members(seats & !self.empty) {
            let seat = &mut self.seats[k];
            seat.log.extend(seat.tail.drain(..).filter(|it| it.1 > 0 || it.2 == Yes).map(|it| (it.0, it.3)));
            (seat.archived, seat.archived_at) = (seat.table.clone(), seat.clock);
        }
    }

    /// An honest archive that hears only `quorum` ends the transfers. Returns whether all have ended.
    fn finish(&mut self, c: &Config, quorum: Seats, rounds: Round) -> bool {
        let view = View { all: false, logs: quorum, liars: 0 };
        let open = |w: &World| -> Vec<Payment> {
            w.payments.iter().filter(|q| !q.cancel && !q.forged && w.fate(c, view, q).is_none()).copied().collect()
        };
        for _ in 0..2 {
            let waiting = open(self);
            waiting.iter().for_each(|q| self.send(c, quorum, q, 0, Yes));
            if rounds == ROUNDS {
                self.set_clocks(quorum, waiting.iter().fold(self.now, |time, q| time.max(q.deadline + 1)));
            }
        }
        for round in 1..rounds {
            let (mut backed, waiting) = (Vec::<Payment>::new(), open(self));
            if waiting.is_empty() {
                return true;
            }
            for q in waiting {
                let [noes, yeses] = [No, Yes].map(|v| self.count(view, &q, round - 1, v));
                let wins = yeses >= noes && !backed.iter().any(|p| p.rivals(&q));
                let verdict = if wins || noes < c.support { Yes } else { No };
                if [noes, yeses][verdict as usize] >= c.support {
                    self.send(c, quorum, &q, round, verdict);
                    backed.extend((verdict == Yes).then_some(q));
                }
            }
        }
        open(self).is_empty()
    }

    // ───────────────────────────── 3. A change of holder ─────────────────────────────

    /// The holder stops. If it hands over, the archives get its whole log. Otherwise its tail is lost.
    fn stop(&mut self, c: &Config, k: usize, hands_over: bool) {
        if hands_over && !c.has(HandOverWithATail) {
            self.archive(1 << k)
        }
        self.empty |= 1 << k;
        self.seats[k].tail.iter().for_each(|&(id, round, verdict, _)| self.kept[id][round][verdict as usize] &= !(1 << k));
    }

    /// Returns false if too few logs are whole, or if a patient newcomer finds a doubtful payment open.
    fn succeed(&mut self, c: &Config, r: &mut Random, k: usize, hands_over: bool, patient: bool) -> bool {
        let old = self.seats[k].clone();
        let mut table = if c.has(NoOldTable) { Validator::default() } else if c.has(NoReplay) { old.saved.clone() } else { old.archived.clone() };
        if c.has(DoubtsAreNotInherited) {
            table.doubts.clear()
        }
        let (others, mut start) = (c.all() & !self.empty, old.clock);
        if c.has(MergeByThreshold) || c.has(MergeByUnion) {
            start += AHEAD + LIFE + 1;
            self.set_clocks(others, start);
            let lie = if r.one_in(2) { Validator::default() } else { Validator { floor: FAR, ..Default::default() } };
            let table_of = |j: usize| if self.liars >> j & 1 == 1 { lie.clone() } else { self.seats[j].table.clone() };
            let tables: Vec<Validator> = members(r.pick(others, c.alpha)).map(table_of).collect();
            table = merge(&tables, if c.has(MergeByUnion) { 1 } else { c.beta + 1 });
        } else if !hands_over {
            let stopped = old.clock + r.below(2) as Time;
            let from = if c.has(WindowStartsLate) { old.archived_at } else { old.archived_at.saturating_sub(LIFE + AHEAD) };
            let until = stopped + AHEAD + if c.has(WindowEndsEarly) { 0 } else { LIFE } + 1;
            let whole: Seats = members(others).filter(|&j| self.seats[j].lost_until.map_or(true, |t| t < from)).map(|j| 1 << j).sum();
            if size(whole) < c.alpha {
                return false;
            }
            let logs = if r.one_in(4) { whole } else { r.pick(whole, c.alpha - c.has(OneLogTooFew) as usize) };
            self.set_clocks(logs, until);
            self.archive(logs);
            // A liar's log shows what it likes.
            let mut seen: BTreeSet<Id> = self.payments.iter().filter(|_| logs & self.liars != 0 && r.one_in(4)).map(|p| p.id).collect();
            seen.extend(members(logs & !self.liars).flat_map(|j| &self.seats[j].log).filter(|it| it.1 >= from).map(|it| it.0));
            seen.retain(|&id| self.payments[id].issued_at <= stopped + AHEAD && (!self.payments[id].forged || c.has(TrustForgeries)));

            // A proof that a wallet has handed in may hold lost votes.
            let view = View { all: r.one_in(2), logs: if r.one_in(4) { logs } else { !0 }, liars: if r.one_in(2) { self.liars } else { 0 } };
            let is_dead = |q: &Payment| self.ended(c, view, q, No).is_some();
            let ending = |p: &Payment| match p.cancel {
                true => (p.offset..p.end).all(|x| self.is_released(c, view, x, is_dead)).then_some((Yes, 0)),
                false => [Yes, No].into_iter().find_map(|v| Some((v, self.ended(c, view, p, v)?))),
            };
            let doubtful: Vec<_> = seen.iter().map(|&id| (self.payments[id], ending(&self.payments[id]))).collect();
            if doubtful.iter().any(|(p, ending)| !p.cancel && !p.forged && ending.is_none()) {
                if patient {
                    return false;
                }
                self.found.insert("(a payment was open at a restore)");
            }
            for (p, ending) in doubtful {
                if !c.has(IgnoreTheTail) {
                    table.cover(c, &p, ending)
                }
                match ending {
                    Some(_) if p.cancel => self.proved_released.extend(p.offset..p.end),
                    Some((verdict, _)) => drop(self.proved.insert(p.id, verdict)),
                    None => {}
                }
            }
            for &(id, round, verdict, _) in old.tail.iter().filter(|it| (it.1 > 0 || it.2 == Yes) && self.liars >> k & 1 == 0) {
                if seen.contains(&id) {
                    self.found.insert("(a lost vote was covered)");
                } else {
                    self.haunted |= 1 << k;
                    self.ghosts.extend((round == 0 && verdict == Yes).then_some(id));
                }
            }
            self.seats[k].lost_until = Some(stopped);
            start = until;
        }
        self.empty &= !(1 << k);
        self.now = self.now.max(start);
        let (saved, archived, seat) = (table.clone(), table.clone(), self.seats[k].clone());
        self.seats[k] = Seat { table, saved, archived, clock: start, archived_at: start, tail: vec![], holders: old.holders + 1, ..seat };
        true
    }

    // ───────────────────────────── 4. Adversaries and checks ─────────────────────────────

    /// That many honest seats, mostly with the focus, and mostly among those that have not opposed this vote.
    fn targets(&self, c: &Config, r: &mut Random, q: &Payment, round: Round, verdict: Verdict, count: usize) -> Seats {
        let rivals = self.payments.iter().filter(|p| p.rivals(q) && verdict == Yes);
        let against = rivals.fold(self.kept[q.id][round][1 - verdict as usize], |seats, p| seats | self.kept[p.id][round][Yes as usize]);
        let among = c.all() & !self.liars & !self.empty & if r.one_in(5) { !0 } else { !against };
        let focus = if r.one_in(5) { 0 } else { among & 1 << self.focus };
        focus | r.pick(among & !focus, count.saturating_sub(size(focus)))
    }
    fn forge_payment(&mut self, r: &mut Random) -> Payment {
        let offset = r.below(if self.narrow { 2 } else { LINE as usize }) as Point;
        let offset = if self.runs { self.payments.len() as Point % LINE } else { offset };
        let known = if self.runs || r.one_in(3) { r.below(offset as usize + 1) as Point } else { offset };
        let issued_at = match r.below(10) {
            0 => r.below(self.now as usize + 1) as Time,
            1 => self.now + LIFE + r.below(2 * LIFE as usize) as Time,
            _ => self.now + r.below(2) as Time,
        };
        let (end, deadline) = (LINE.min(offset + 1 + r.one_in(4) as Point), issued_at + LIFE);
        let floor = if self.false_floors && r.one_in(3) { r.below(known as usize + 1) as Point } else { 0 };
        let generation = (self.revoked && r.one_in(2)) as u8;
        let (run, cancel) = ((self.runs || r.one_in(3)).then_some(r.below(2) as u8), r.one_in(5));
        let p = Payment { id: 0, offset, end, known, run, issued_at, deadline, cancel, floor, generation, forged: false, revoked: self.revoked && generation == 0 };
        self.add(match r.below(24) {
            0 => Payment { offset: FAR, end: FAR + 1, cancel: true, generation: 1, revoked: false, ..p },
            1 => Payment { offset: FAR, end: FAR + 1, cancel: true, generation: 255, floor: FAR, forged: true, ..p },
            _ => p,
        })
    }
    /// A cheating payer and a lying archive send what they like to whom they like.
    fn meddle(&mut self, c: &Config, r: &mut Random) {
        for _ in 0..1 + r.below(3) {
            self.set_clocks(if r.one_in(2) { c.all() } else { c.all() & r.next() as Seats }, self.now + r.below(2) as Time);
            if r.one_in(4) {
                self.archive(c.all() & r.next() as Seats)
            }
            let count = self.payments.len();
            let q = if count == 0 || count < 12 && r.one_in(2) { self.forge_payment(r) } else { self.payments[count - 1 - r.below(count.min(4))] };
            // Sizes near the thresholds do the harm.
            let (least, most) = (c.support - size(self.liars), c.alpha - size(self.liars));
            let (last, mut verdict) = (r.below(4) * r.below(2), Yes);
            for round in 0..=last {
                verdict = if r.one_in(6) { [No, Yes][r.below(2)] } else { verdict };
                let count = if round < last { least } else { [most, most, most, least, least, c.n, 1, r.below(c.n)][r.below(8)] };
                let to = self.targets(c, r, &q, round, verdict, count);
                self.send(c, to, &q, round, verdict);
            }
            // Then they try to undo it, or an earlier one.
            if r.one_in(3) {
                let q = if r.one_in(3) { self.payments[r.below(self.payments.len())] } else { q };
                self.set_clocks(c.all(), self.now + (LIFE + 1) * r.below(2) as Time);
                let order = if r.one_in(3) { [Yes, No] } else { [No, Yes] };
                for round in r.below(2) * last..HOSTILE_ROUNDS - r.below(2) * r.below(4) {
                    order.into_iter().for_each(|verdict| self.send(c, c.all() & !self.liars, &q, round, verdict));
                }
            }
            let revoking = self.payments.iter().filter(|p| p.offset == FAR);
            self.revoked = revoking.into_iter().any(|p| self.count(self.adversary(), p, 0, Yes) >= c.alpha);
        }
    }

    /// Tries every proof that anybody could make.
    fn judge(&mut self, c: &Config) {
        let view = self.adversary();
        let with = |v| self.payments.iter().filter(|p| !p.cancel && self.ended(c, view, p, v).is_some()).copied().collect::<Vec<_>>();
        let (paid, dead, mut bad) = (with(Yes), with(No), vec![]);
        for p in &paid {
            bad.extend(paid.iter().any(|q| q.rivals(p)).then_some("spent twice, or a bill paid twice"));
            bad.extend(dead.contains(p).then_some("confirmed and dead"));
            bad.extend((p.offset..p.end).any(|x| self.is_released(c, view, x, |q| dead.contains(q))).then_some("spent and released"));
            bad.extend(p.revoked.then_some("paid under a revoked allowance"));
            self.found.extend(self.ghosts.contains(&p.id).then_some("a payment with a ghost yes was confirmed"));
        }
        if size(self.liars | self.haunted) <= c.beta {
            self.found.extend(bad);
            self.found.extend((self.haunted != 0).then_some("(ghosts, within the bound)"));
        } else {
            self.found.insert("(ghosts and liars exceed beta)");
            self.found.extend((!bad.is_empty()).then_some("(harm beyond that bound)"));
        }
    }

    /// Only `quorum` answers. Every transfer must end, no money be stuck, and a new bill be paid.
    fn recover(&mut self, c: &Config, quorum: Seats) -> Option<&'static str> {
        if !self.finish(c, quorum, ROUNDS) {
            return Some("a payment never ends");
        }
        self.set_clocks(quorum, self.now + 1);
        let view = View { all: false, logs: quorum, liars: 0 };
        let fresh = Payment { issued_at: self.now, deadline: self.now, generation: 1, ..Default::default() };
        for x in 0..LINE {
            let is_paid = self.payments.iter().any(|p| p.covers(x) && !p.cancel && self.fate(c, view, p) == Some(Yes));
            if !is_paid && !self.proved_released.contains(&x) {
                let cancel = self.add(Payment { offset: x, end: x + 1, known: x, cancel: true, ..fresh });
                self.send(c, quorum, &cancel, 0, Yes);
                if !self.is_released(c, view, x, |q| self.fate(c, view, q) == Some(No)) {
                    return Some("money is stuck");
                }
            }
        }
        None
    }
    fn check_progress(&mut self, c: &Config, r: &mut Random) {
        let (sitting, honest) = (c.all() & !self.empty, c.all() & !self.empty & !self.liars);
        // The stated limit: a seat with a doubt about a later round may be out for those payments and their rivals.
        let out: Seats = members(sitting).filter(|&k| self.seats[k].table.doubts.iter().any(|it| it.1 > 0)).map(|k| 1 << k).sum();
        let quorum = r.pick(if size(honest) >= c.alpha { honest } else { sitting }, c.alpha);
        let mut stuck = self.recover(c, quorum);
        self.found.insert("(progress was checked)");
        if stuck.is_some() && quorum & out != 0 {
            self.found.insert("(progress needed seats without doubts)");
            stuck = self.recover(c, sitting);
            if stuck.is_some() && size(sitting & !out) < c.alpha {
                let is_for_good = size(out) > c.n - c.alpha;
                stuck = Some(if is_for_good { "(stranded: over n - alpha seats have doubts)" } else { "(waits for an empty seat)" });
            }
        }
        self.found.extend(stuck);
        // No doubt may stop a bill above the trouble.
        self.set_clocks(quorum, self.now + 1);
        let bill = self.add(Payment { offset: LINE, end: LINE + 1, known: LINE, issued_at: self.now, deadline: self.now, generation: 1, ..Default::default() });
        self.send(c, quorum, &bill, 0, Yes);
        self.found.extend((self.kept[bill.id][0][Yes as usize] != quorum).then_some("a new bill is not paid"));
    }
}

/// What one run found, and what it came to try.
fn run(c: &Config, seed: u64, patient: bool) -> BTreeSet<&'static str> {
    let (r, mut w) = (&mut Random(seed), World::new(c));
    (w.false_floors, w.narrow, w.runs) = (r.one_in(8), r.one_in(2), r.one_in(6));
    let liars = c.beta - r.one_in(4) as usize;
    w.liars = r.pick(c.all(), liars);
    let (everyone, mut waiting) = (r.one_in(8), vec![]);
    for turn in 0..if everyone { c.n + r.below(3) } else { 1 + r.below(2) * r.below(3) } {
        let (k, hands_over) = (if everyone { turn % c.n } else if r.one_in(2) { w.focus } else { r.below(c.n) }, r.one_in(4));
        let is_busy = !everyone || turn == 0 || r.one_in(4);
        if w.empty >> k & 1 == 0 && size(w.empty) < c.n - c.alpha {
            w.focus = k;
            w.set_clocks(c.all(), w.now + (LIFE + AHEAD + 1) * r.below(2) as Time);
            w.archive(1 << k);
            w.seats[k].saved = w.seats[k].table.clone();
            if is_busy {
                w.meddle(c, r)
            }
            w.stop(c, k, hands_over);
            waiting.push((k, hands_over));
        }
        if is_busy && r.one_in(3) {
            w.meddle(c, r)
        }
        if r.one_in(3) || patient {
            w.set_clocks(c.all(), w.now + (LIFE + AHEAD + 1) * r.below(2) as Time);
            w.finish(c, c.all() & !w.empty, HOSTILE_ROUNDS);
        }
        // Sometimes a second seat empties first.
        if everyone || !r.one_in(6) {
            waiting.retain(|&(k, hands_over)| !w.succeed(c, r, k, hands_over, patient));
        }
        for _ in 0..if is_busy { r.below(3) } else { 0 } {
            w.meddle(c, r)
        }
    }
    w.judge(c);
    if !w.false_floors && !w.found.iter().any(|it| is_failure(it) || it.starts_with("(harm")) {
        w.check_progress(c, r);
        w.judge(c);
    }
    w.found.extend(w.seats.iter().any(|it| it.holders > 0).then_some("(a seat changed hands)"));
    w.found.extend(w.seats.iter().all(|it| it.holders > 0).then_some("(every founder was replaced)"));
    w.found
}

// ───────────────────────────── 5. Two histories, with six seats ─────────────────────────────

/// Seat 0 alone says yes to a payment, and is replaced. A rival is then confirmed, and a lying archive has it killed.
fn stray_yes(mistake: Option<Mistake>, is_archived: bool) -> BTreeSet<&'static str> {
    let c = &Config::new(6, mistake);
    let (r, mut w) = (&mut Random(1), World { liars: 0b100000, ..World::new(c) });
    let stray = w.add(Payment { end: 1, deadline: LIFE, ..Default::default() });
    w.send(c, 0b000001, &stray, 0, Yes);
    w.archive(is_archived as Seats);
    w.stop(c, 0, false);
    assert!(w.succeed(c, r, 0, false, false));
    let p = w.add(Payment { end: 1, issued_at: w.now, deadline: w.now, ..Default::default() });
    w.send(c, 0b001111, &p, 0, Yes);
    w.set_clocks(c.all(), w.now + 1);
    (0..2).for_each(|round| w.send(c, 0b011111, &p, round, No));
    w.judge(c);
    w.found
}

/// Two devices split the vote, and no later round begins until `changes` seats have changed hands. Counts the runs that stick.
fn split_vote(changes: usize, hands_over: bool) -> usize {
    let c = &Config::new(6, None);
    let sticks = |&seed: &u64| {
        let (r, mut w) = (&mut Random(seed), World::new(c));
        let half = r.pick(c.all(), 3);
        for to in [half, c.all() & !half] {
            let p = w.add(Payment { end: 1, deadline: LIFE, ..Default::default() });
            w.send(c, to, &p, 0, Yes);
        }
        for k in 0..changes {
            w.stop(c, k, hands_over);
            assert!(w.succeed(c, r, k, hands_over, false));
            w.set_clocks(c.all(), w.now + 2 * LIFE);
            w.archive(c.all());
        }
        w.recover(c, c.all()).is_some()
    };
    (0..1000).filter(sticks).count()
}

// ───────────────────────────── 6. A reader across a change of log ─────────────────────────────

/// One payment is dated 0, and seat 0 loses its tail. Counts the runs in which some receipt's timestamp is below the sway
/// minimum, and below a past-perfect time that was reported before the payment was listed.
fn reader(c: &Config, keeps_old_head: bool, waits_for_logs: bool) -> [usize; 2] {
    let (mut bad, index, until) = ([0; 2], c.alpha / 2 - c.beta, 20);
    for seed in 0..200_000 {
        let r = &mut Random(seed);
        let liars = r.pick(c.all() & !1, c.beta);
        // Enough honest seats for support say yes by the deadline, which is 10. The others date it in a later round.
        let early = 1 | r.pick(c.all() & !liars & !1, c.support - c.beta - 1);
        let mut draw = |k: usize| if liars >> k & 1 == 1 { 0 } else if early >> k & 1 == 1 { 1 + r.below(10) } else { 1 + r.below(40) };
        let times: Vec<usize> = (0..c.n).map(&mut draw).collect();
        let mut lag = |k: usize| if k == 0 { 0 } else if r.one_in(4) { r.below(40) } else if liars >> k & 1 == 1 { 39 } else { times[k] - 1 };
        let heads: Vec<usize> = (0..c.n).map(&mut lag).collect();
        let shows = |k: usize| liars >> k & 1 == 0 && times[k] <= heads[k];
        let nth = |mut values: Vec<usize>, at: usize| (values.sort_unstable(), values[at]).1;
        let head = |k: usize, is_new: bool| if k == 0 && is_new { 40 } else { heads[k] };
        let minimum = nth((0..c.n).map(|k| if shows(k) { times[k] } else { head(k, !keeps_old_head) }).collect(), index);
        let may_jump = !waits_for_logs || heads.iter().filter(|&&it| it > until).count() >= c.alpha;
        let past_perfect = nth((0..c.n).map(|k| head(k, may_jump)).collect(), index);
        let lowest = nth(times.clone(), c.alpha / 2);
        bad[0] += (lowest < minimum) as usize;
        bad[1] += (lowest < past_perfect && !(0..c.n).any(shows)) as usize;
    }
    bad
}

// ───────────────────────────── 7. Rival drafts for one seat ─────────────────────────────

/// Operators consent to anything, and liars sign what they like. Counts the runs in which two newcomers start and neither
/// follows the other, and those in which the honest validators then cannot seat anyone.
fn drafts(c: &Config, checks_follows: bool, asks_first: bool, may_skip: bool) -> [usize; 2] {
    let (mut bad, honest) = ([0; 2], c.n - c.beta);
    for seed in 0..200_000 {
        let r = &mut Random(seed);
        // By term: the term that it follows, its honest signers, and who has said that it holds it and has signed no higher.
        let mut terms: Vec<(usize, Seats, Seats)> = vec![(0, !0, !0)];
        let mut known = vec![0; honest];
        let is_in_effect = |it: &(usize, Seats, Seats)| size(it.1) + c.beta >= c.alpha;
        let may_sign = |terms: &[(usize, Seats, Seats)], k: usize, follows: usize, known: usize| {
            (follows >= known || !checks_follows) && (may_skip || terms.iter().skip(1).all(|it| it.0 != follows || it.1 >> k & 1 == 0))
        };
        for _ in 0..r.below(14) {
            let (t, to) = (r.below(terms.len() + 1), r.pick((1 << honest) - 1, [c.alpha - c.beta, honest, 1][seed as usize % 3]));
            let to = if r.one_in(3) { to & r.next() as Seats } else { to | r.next() as Seats & ((1 << honest) - 1) };
            if t == terms.len() {
                let follows = r.below(t);
                terms.push((if is_in_effect(&terms[follows]) { follows } else { 0 }, 0, 0));
            } else if r.one_in(2) && is_in_effect(&terms[t]) {
                for k in members(to) {
                    known[k] = known[k].max(t);
                    terms[t].2 |= (terms[t + 1..].iter().all(|it| it.1 >> k & 1 == 0) as Seats) << k;
                }
            } else {
                terms[t].1 |= members(to).filter(|&k| may_sign(&terms, k, terms[t].0, known[k])).map(|k| 1 << k).sum::<Seats>();
            }
        }
        let has_started = |&t: &usize| is_in_effect(&terms[t]) && (!asks_first || size(terms[t].2) + c.beta >= c.alpha);
        let started: Vec<usize> = (1..terms.len()).filter(has_started).collect();
        let descends = |t: usize, from: usize| std::iter::successors(Some(t), |&t| (t > 0).then(|| terms[t].0)).any(|it| it == from);
        bad[0] += started.windows(2).any(|it| !descends(it[1], it[0])) as usize;
        let follows = *known.iter().max().unwrap();
        let fresh = (0..honest).filter(|&k| may_sign(&terms, k, follows, known[k])).count();
        let revives = |it: &(usize, Seats, Seats)| it.0 == follows && fresh + size(it.1) >= c.alpha;
        bad[1] += (fresh < c.alpha && !terms.iter().skip(1).any(revives)) as usize;
    }
    bad
}

// ───────────────────────────── 8. The checks ─────────────────────────────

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
    /// That many of the seats, or all of them.
    fn pick(&mut self, mut seats: Seats, count: usize) -> Seats {
        while size(seats) > count {
            seats ^= 1 << members(seats).nth(self.below(size(seats))).unwrap()
        }
        seats
    }
}

fn is_failure(it: &&str) -> bool {
    !it.starts_with('(')
}

/// Runs the jobs on five threads, prints what each says, and returns whether all passed.
fn in_parallel<T: Sync>(jobs: &[T], work: impl Fn(&T) -> (bool, String) + Sync) -> bool {
    let next = std::sync::atomic::AtomicUsize::new(0);
    let worker = || {
        let mine = std::iter::from_fn(|| jobs.get(next.fetch_add(1, std::sync::atomic::Ordering::Relaxed)));
        mine.map(&work).fold(true, |ok, (passed, text)| (println!("{text}"), ok && passed).1)
    };
    std::thread::scope(|s| [0; 5].map(|_| s.spawn(worker)).map(|it| it.join().unwrap())) == [true; 5]
}

fn main() {
    let [runs, start]: [u64; 2] = [(1, 300_000), (2, 0)].map(|(i, default)| std::env::args().nth(i).map_or(default, |it| it.parse().unwrap()));
    let histories = [stray_yes(Some(MergeByThreshold), true), stray_yes(None, true), stray_yes(None, false)];
    println!("a stray yes [merged tables, the design, the design with a ghost]: {histories:?}");
    let mut ok = histories[0].contains("confirmed and dead") && !histories[1].iter().any(|it| is_failure(it) || it.contains("harm"));
    let splits = [split_vote(1, false), split_vote(6, false), split_vote(6, true)];
    println!("split votes that stick, of 1,000 [one restore, six restores, six handovers]: {splits:?}");
    ok &= splits == [0; 3];
    for n in [6, 9, 11] {
        let bad = [(true, true), (false, true), (true, false)].map(|(old, waits)| reader(&Config::new(n, None), old, waits));
        println!("n = {n}, wrong sway and past-perfect [design, new head for old payments, no wait for logs]: {bad:?}");
        ok &= bad[0] == [0, 0] && bad[1][0] > 0 && bad[2][1] > 0;
        let rules = [(true, true, true), (false, true, true), (true, false, true), (true, true, false)];
        let bad = rules.map(|(follows, asks, skips)| drafts(&Config::new(n, None), follows, asks, skips));
        println!("n = {n}, two holders and deadlocks [design, any predecessor, no asking first, one draft for each holder]: {bad:?}");
        ok &= bad[0] == [0, 0] && bad[1][0] > 0 && bad[2][0] > 0 && bad[3][1] > 0;
    }
    for mistake in [MergeByThreshold, MergeByUnion] {
        let mut counts = BTreeMap::new();
        (0..10_000).flat_map(|seed| run(&Config::new(6, Some(mistake)), seed, false)).filter(is_failure).for_each(|it| *counts.entry(it).or_insert(0) += 1);
        println!("{mistake:?}, 10,000 runs: {counts:?}");
    }
    ok &= in_parallel(&[(11, false), (9, false), (6, false), (11, true), (9, true), (6, true)], |&(n, patient)| {
        let (c, mut counts, mut first) = (Config::new(n, None), BTreeMap::new(), None);
        for seed in start..start + runs {
            let found = run(&c, seed, patient);
            first = first.or(found.iter().any(is_failure).then_some(seed));
            found.into_iter().for_each(|it| *counts.entry(it).or_insert(0) += 1);
        }
        (first.is_none(), format!("n = {n}, patient = {patient}, {runs} runs, first failure {first:?}: {counts:#?}"))
    });
    ok &= in_parallel(MISTAKES, |&mistake| {
        let mut tries = (0..runs).flat_map(|seed| [6, 9, 11].map(|n| (n, seed)));
        match tries.find_map(|(n, seed)| Some((n, seed, run(&Config::new(n, Some(mistake)), seed, false).into_iter().find(is_failure)?))) {
            Some((n, seed, what)) => (true, format!("{mistake:?}: {what} (n = {n}, seed {seed})")),
            None => (false, format!("{mistake:?}: NOT CAUGHT")),
        }
    });
    std::process::exit(!ok as i32)
}
