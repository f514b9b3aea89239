// Keys and seats, as an extension of the executable model of format 2. It replaces that model's `main`, and uses its payments and
// its validator unchanged. See seats.md.
//
// A run is a series of eras. In each, a cheating payer and a lying archive send what they like to whom they like. Then what is open is
// ended, and one seat changes its key or its operator. A leaked key has signed everything. If the seat was a liar's, another seat turns.

#[derive(Clone, Copy, PartialEq, Debug)]
enum Counting {
    /// A retired key counts like any other.
    ForEver,
    /// At most beta retired keys count among a payment's yeses: in receipts only, or in support too.
    Capped { in_support: bool },
    /// It counts for a vote on a payment that was issued in its time.
    ByOwnDate,
    /// And only if the payment that the proof is about was too.
    BySubject,
}

#[derive(Clone, Copy, Debug)]
struct Design {
    counting: Counting,
    /// Otherwise the seat keeps its disks.
    new_operator: bool,
    /// Whether beta seats lie besides.
    live_liars: bool,
    /// A newcomer gives only cancels a yes where this many logs have a void yes.
    guard_from: usize,
    inherits_later_yeses: bool,
    /// Whether those who sat in an earlier era still vote on its payments in later rounds.
    votes_later_on_old: bool,
    says_no_to_old: bool,
}

struct Key {
    seat: usize,
    eras: std::ops::Range<Time>,
    hostile: bool,
    votes: Vec<Vote>,
}

struct Eras {
    c: Config,
    d: Design,
    era: Time,
    payments: Vec<Payment>,
    keys: Vec<Key>,
    /// Each seat's present key, its state, and the era in which its operator came.
    seats: Vec<(usize, Validator, Time)>,
    /// How each payment and point stood when its era ended.
    ended: BTreeMap<Id, Verdict>,
    released: BTreeSet<Point>,
}

const ERA: Time = 100;
const LINE: Point = 5;

impl Eras {
    fn count(&self, about: Time, is_support: bool, matches: impl Fn(&Payment, Option<&Vote>) -> bool) -> usize {
        let (mut seats, mut retired) = (BTreeSet::new(), BTreeSet::new());
        for key in &self.keys {
            let cast = key.votes.iter().map(|v| (&self.payments[v.id], Some(v)));
            let forged = self.payments.iter().filter(|_| key.hostile).map(|p| (p, None));
            for (p, _) in cast.chain(forged).filter(|(p, v)| matches(p, *v)) {
                let (own, subject) = (p.issued_at / ERA < key.eras.end, about < key.eras.end);
                match self.d.counting {
                    Counting::Capped { in_support } if !own && (in_support || !is_support) => retired.insert(key.seat),
                    Counting::ByOwnDate if !own => false,
                    Counting::BySubject if !(own && subject) => false,
                    _ => seats.insert(key.seat),
                };
            }
        }
        seats.len() + retired.difference(&seats).count().min(self.c.liars)
    }
    fn votes(&self, q: &Payment, round: Round, verdict: Verdict, is_support: bool) -> usize {
        self.count(q.issued_at / ERA, is_support, |p, v| {
            let says = |verdict| v.map_or(true, |v| v.round == round && v.verdict == verdict);
            p.id == q.id && says(verdict) || verdict == No && p.rivals(q) && says(Yes)
        })
    }
    fn ending_round(&self, q: &Payment, verdict: Verdict) -> Option<Round> {
        (0..ROUNDS).find(|&round| !q.cancel && self.votes(q, round, verdict, false) >= self.c.alpha)
    }
    fn is_released(&self, x: Point) -> bool {
        let void: Vec<bool> = self.payments.iter().map(|p| p.cancel || self.ending_round(p, No).is_some()).collect();
        (0..=self.era).any(|era| {
            let counts = |p: &Payment, v: Option<&Vote>| {
                void[p.id] && p.covers(x) && p.issued_at / ERA <= era && v.map_or(true, |v| v.round == 0 && v.verdict == Yes)
            };
            self.count(era, false, counts) >= self.c.alpha
        })
    }
    fn honest(&self) -> Vec<usize> {
        (0..self.c.n).filter(|&seat| !self.keys[self.seats[seat].0].hostile).collect()
    }
    fn send(&mut self, seat: usize, id: Id, round: Round, verdict: Verdict, now: Time) {
        let (p, (key, _, came)) = (self.payments[id], &self.seats[seat]);
        let (key, is_old) = (*key, p.issued_at / ERA < *came);
        let own = self.keys.iter().filter(|k| k.seat == seat && k.eras.start >= *came).flat_map(|k| &k.votes);
        let own = own.filter(|v| v.round == 0 && v.verdict == Yes).map(|v| (self.payments[v.id], *v));
        let (shown, state) = (own.filter(|(q, _)| q.overlaps(&p)).next(), &mut self.seats[seat].1);
        let vote = match round {
            0 if !is_old || self.d.says_no_to_old => state.round_0(&self.c, &p, now),
            1.. if p.issued_at / ERA == self.era || self.d.votes_later_on_old && !is_old => state.later_round(&self.c, &p, round, verdict, shown, now),
            _ => None,
        };
        self.keys[key].votes.extend(vote);
    }
    fn meddle(&mut self, r: &mut Random) {
        for _ in 0..r.below(3) {
            let date = ERA * if r.one_in(3) { r.upto(self.era) } else { self.era };
            let p = r.payment(self.payments.len(), Allowance { limit: LINE, ..Default::default() }, 2, date);
            self.payments.push(Payment { cancel: r.one_in(3), ..p });
        }
        for _ in 0..r.below(20) * self.payments.len().min(1) {
            let (q, round) = (self.payments[r.below(self.payments.len())], r.below(5).saturating_sub(2));
            let (verdict, share) = (if r.one_in(2) { Yes } else { No }, 1 + r.below(6));
            if round == 0 || self.votes(&q, round - 1, verdict, true) >= self.c.support {
                for seat in self.honest().into_iter().filter(|_| r.below(6) < share) {
                    self.send(seat, q.id, round, verdict, ERA * self.era)
                }
            }
        }
    }
    /// Ends the era's payments, and says whether each that has a yes did end.
    fn finish(&mut self) -> bool {
        let open: Vec<Payment> = self.payments.iter().filter(|p| !p.cancel && p.issued_at / ERA == self.era).copied().collect();
        for round in 0..ROUNDS {
            for q in &open {
                let supported = |v: &Verdict| round == 0 || self.votes(q, round - 1, *v, true) >= self.c.support;
                let is_open = self.ending_round(q, Yes).or(self.ending_round(q, No)).is_none();
                if let Some(verdict) = [Yes, No].into_iter().find(supported).filter(|_| is_open) {
                    self.honest().into_iter().for_each(|seat| self.send(seat, q.id, round, verdict, ERA * self.era + 50));
                }
            }
        }
        for q in &open {
            let verdict = [Yes, No].into_iter().find(|&v| self.ending_round(q, v).is_some());
            self.ended.extend(verdict.map(|v| (q.id, v)));
        }
        let released: Vec<Point> = (0..LINE).filter(|&x| self.is_released(x)).collect();
        self.released.extend(released);
        open.iter().all(|q| self.ended.contains_key(&q.id))
    }
    /// What a newcomer makes of the other honest seats' logs. The liars' logs show nothing.
    fn inherit(&self, seat: usize) -> Validator {
        let mut state = Validator::default();
        let is_paid = |p: &Payment| self.ended.get(&p.id) == Some(&Yes);
        for p in self.payments.iter().filter(|p| is_paid(p)) {
            state.take(p);
            state.top = state.top.max(p.end);
            let rounds = (1..ROUNDS).filter(|_| self.d.inherits_later_yeses);
            state.later.extend(rounds.map(|round| (*p, Vote { id: p.id, round, verdict: Yes, first_yes: 0 })));
        }
        state.later.sort_by_key(|(p, v)| (p.end, *v));
        for x in 0..LINE {
            let on_x = |v: &Vote| v.round == 0 && v.verdict == Yes && self.payments[v.id].covers(x) && !is_paid(&self.payments[v.id]);
            let logs = self.keys.iter().filter(|k| k.seat != seat && k.votes.iter().any(on_x));
            if logs.map(|k| k.seat).collect::<BTreeSet<_>>().len() >= self.d.guard_from {
                state.top = state.top.max(x + 1)
            }
        }
        Validator { fence: state.top, ..state }
    }
    fn change(&mut self, seat: usize, r: &mut Random) {
        let old = self.seats[seat].0;
        let was_a_liar = self.keys[old].hostile;
        self.era += 1;
        (self.keys[old].eras.end, self.keys[old].hostile) = (self.era, true);
        self.keys.push(Key { seat, eras: self.era..Time::MAX, hostile: was_a_liar && !self.d.new_operator, votes: vec![] });
        self.seats[seat].0 = self.keys.len() - 1;
        if self.d.new_operator {
            (self.seats[seat].1, self.seats[seat].2) = (self.inherit(seat), self.era);
            let honest = self.honest();
            self.keys[self.seats[honest[r.below(honest.len())]].0].hostile |= was_a_liar;
        }
    }
    fn failures(&self, found: &mut BTreeSet<&'static str>) {
        let is_new = |p: &Payment| p.issued_at / ERA == self.era;
        let is_paid = |p: &Payment| if is_new(p) { self.ending_round(p, Yes).is_some() } else { self.ended.get(&p.id) == Some(&Yes) };
        for q in self.payments.iter().filter(|q| is_new(q) && is_paid(q)) {
            found.extend(self.payments.iter().any(|p| p.rivals(q) && is_paid(p)).then_some("spent twice"));
            found.extend(self.ending_round(q, No).map(|_| "confirmed and dead"));
            found.extend((q.offset..q.end).any(|x| self.is_released(x)).then_some("spent and released"));
        }
        let is_revived = |(&id, &verdict): (&Id, &Verdict)| verdict == No && self.ending_round(&self.payments[id], Yes).is_some();
        found.extend(self.ended.iter().any(is_revived).then_some("(an old ending forged)"));
    }
}

fn eras(n: usize, d: Design, changes: usize, seed: u64) -> BTreeSet<&'static str> {
    let (c, mut r, mut found) = (Config::new(n, None), Random(mix(seed)), BTreeSet::new());
    let key = |seat| Key { seat, eras: 0..Time::MAX, hostile: d.live_liars && seat < c.liars, votes: vec![] };
    let seats = (0..n).map(|seat| (seat, Validator::default(), 0)).collect();
    let (payments, ended, released) = Default::default();
    let mut w = Eras { c, d, era: 0, payments, keys: (0..n).map(key).collect(), seats, ended, released };
    let first = r.below(n);
    for change in 0..=changes {
        w.meddle(&mut r);
        w.failures(&mut found);
        if change == changes || !w.finish() {
            break;
        }
        w.change((first + change) % n, &mut r);
    }
    // A wallet that signed in the first era comes back, and needs its payment to end. The liars are silent.
    let allowance = Allowance { limit: 99, ..Default::default() };
    let late = Payment { id: w.payments.len(), offset: 98, end: 99, known: 98, allowance, ..Default::default() };
    w.payments.push(late);
    w.honest().into_iter().for_each(|seat| w.send(seat, late.id, 0, No, ERA * w.era + 50));
    let noes = w.keys.iter().filter(|key| key.votes.iter().any(|v| v.id == late.id)).count();
    found.extend((noes < c.alpha).then_some("an old payment never ends"));
    found
}

fn main() {
    let runs: u64 = std::env::args().nth(1).map_or(20_000, |it| it.parse().unwrap());
    for n in [6, 11] {
        let support = Config::new(n, None).support;
        let proposed = Design {
            counting: Counting::BySubject,
            new_operator: true,
            live_liars: true,
            guard_from: 1,
            inherits_later_yeses: true,
            votes_later_on_old: false,
            says_no_to_old: true,
        };
        let first = Design { counting: Counting::ByOwnDate, guard_from: support, says_no_to_old: false, votes_later_on_old: true, ..proposed };
        let key = |counting, live_liars| Design { counting, live_liars, new_operator: false, ..proposed };
        for (name, design, changes) in [
            ("key, counts for ever, no other liar", key(Counting::ForEver, false), n),
            ("key, capped in receipts, no other liar", key(Counting::Capped { in_support: false }, false), n),
            ("key, as built, no other liar", key(Counting::Capped { in_support: true }, false), n),
            ("key, as built, no other liar", key(Counting::Capped { in_support: true }, false), 1),
            ("key, as built", key(Counting::Capped { in_support: true }, true), 1),
            ("key, by the subject's date", key(Counting::BySubject, true), 1),
            ("seat, first design", first, 1),
            ("seat, proposed", proposed, 1),
            ("seat, proposed", proposed, n / 2),
            ("seat, proposed", proposed, n),
            ("seat, no later yeses inherited", Design { inherits_later_yeses: false, ..proposed }, n / 2),
            ("seat, later votes on old payments", Design { votes_later_on_old: true, ..proposed }, n / 2),
            ("seat, by a vote's own date", Design { counting: Counting::ByOwnDate, ..proposed }, 1),
            ("seat, a guard from support on", Design { guard_from: support, ..proposed }, n / 2),
        ] {
            let mut counts = BTreeMap::new();
            (0..runs).flat_map(|seed| eras(n, design, changes, seed)).for_each(|it| *counts.entry(it).or_insert(0) += 1);
            println!("n = {n}, {changes} leaked, {name}: {counts:?}");
        }
    }
}
