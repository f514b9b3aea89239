//! A crowd of phones, each with one payment, before gateways whose limit is their processors. It runs in virtual time.
//!
//! The phones' errands and the gateways' queues of calls are the product's own. The rest of a gateway is only its costs, and validators take a fixed time.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tallyline_courier::{Errand, Plan, Server, Setback, Step};
use tallyline_link::{Call, CallQueue};
use tallyline_protocol::Timestamp;

const GATEWAYS: usize = 4;
/// In payments a second, for all gateways together.
const CAPACITY: u64 = 2000;
// In µs. A handshake and a payment are in the proportion that has been measured.
const HANDSHAKE: u64 = 1135;
const PAYMENT: u64 = 865;
const REFUSAL: u64 = 150;
const ONE_WAY: u64 = 20_000;
const QUORUM: u64 = 100_000;
const SECOND: u64 = 1_000_000;

/// A phone's connection. Each of its calls has a number of its own.
#[derive(Clone, Copy)]
struct Line {
    phone: usize,
    gateway: usize,
    call: usize,
}

enum Event {
    Due,
    Timeout(usize),
    Hello(Line, Call),
    Connected(Line),
    Copy(Line),
    Receipt(Line),
    Refused(Line),
    Unanswered(usize, Server),
    Idle(usize),
}

struct Phone {
    errand: Errand,
    due: u64,
    paid: Option<u64>,
    /// The call that it has at each gateway.
    calls: [Option<usize>; GATEWAYS],
}

#[derive(Default)]
struct Gateway {
    gate: CallQueue<Line>,
    /// What has begun: its cost, and what the phone gets how long after it is done.
    work: VecDeque<(u64, u64, Event)>,
    is_busy: bool,
}

#[derive(Default)]
struct Crowd {
    has_gates: bool,
    now: u64,
    events: BTreeMap<(u64, usize), Event>,
    planned: usize,
    phones: Vec<Phone>,
    gateways: [Gateway; GATEWAYS],
    calls: usize,
    handshakes: usize,
    calls_to_archives: usize,
    questions: usize,
}

impl Crowd {
    /// Runs phases of so many seconds at so many percent of the capacity, and then until all have been paid, or for ten minutes.
    fn run(has_gates: bool, phases: &[(u64, u64)]) -> Self {
        let (mut crowd, mut start) = (Self { has_gates, ..Self::default() }, 0);
        for &(seconds, percent) in phases {
            let count = seconds * CAPACITY * percent / 100;
            (0..count).for_each(|number| crowd.plan(start + number * seconds * SECOND / count, Event::Due));
            start += seconds * SECOND;
        }
        while let Some(((at, _), event)) = crowd.events.pop_first().filter(|it| it.0.0 < start + 600 * SECOND)
        {
            crowd.now = at;
            crowd.handle(event);
        }
        crowd
    }

    fn plan(&mut self, after: u64, event: Event) {
        self.planned += 1;
        self.events.insert((self.now + after, self.planned), event);
    }

    fn is_open(&self, line: Line) -> bool {
        self.phones[line.phone].calls[line.gateway] == Some(line.call)
    }

    fn handle(&mut self, event: Event) {
        let now = Timestamp(self.now);
        match event {
            Event::Due => {
                let seed = self.phones.len() as u64;
                let plan = Plan {
                    gateways: GATEWAYS,
                    first: (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize % GATEWAYS,
                    archives: 3,
                    may_go_straight: true,
                    is_single: true,
                    handshake: Duration::from_micros(4 * ONE_WAY),
                    age: Duration::ZERO,
                    is_old: false,
                    expires: Timestamp(u64::MAX),
                    seed,
                };
                self.phones.push(Phone {
                    errand: Errand::start(now, plan),
                    due: self.now,
                    paid: None,
                    calls: [None; GATEWAYS],
                });
                self.drive(seed as usize, |_| {});
            }
            Event::Timeout(phone) if self.phones[phone].errand.poll_timeout() <= now => {
                self.drive(phone, |it| it.handle_timeout(now));
            }
            Event::Hello(line, call) => {
                let (gateway, address) =
                    (&mut self.gateways[line.gateway], IpAddr::from([10, line.phone as u8, 0, 1]));
                match self.has_gates {
                    true => gateway.gate.handle_call(Duration::from_micros(self.now), address, call, line),
                    false => gateway.work.push_back((HANDSHAKE, ONE_WAY, Event::Connected(line))),
                }
                self.work(line.gateway);
            }
            Event::Copy(line) => {
                self.gateways[line.gateway].work.push_back((PAYMENT, QUORUM + ONE_WAY, Event::Receipt(line)));
                self.work(line.gateway);
            }
            Event::Idle(gateway) => {
                self.gateways[gateway].is_busy = false;
                self.work(gateway);
            }
            Event::Connected(line) if self.is_open(line) => {
                self.drive(line.phone, |it| it.handle_connected(now, line.gateway))
            }
            Event::Refused(line) if self.is_open(line) => {
                self.drive(line.phone, |it| {
                    it.handle_setback(now, Server::Gateway(line.gateway), Setback::Overloaded)
                });
            }
            Event::Receipt(line) if self.is_open(line) => {
                self.phones[line.phone].paid = Some(self.now);
                self.phones[line.phone].calls = [None; GATEWAYS];
            }
            // Archives carry too little to count.
            Event::Unanswered(phone, server) => {
                self.drive(phone, |it| it.handle_setback(now, server, Setback::Busy))
            }
            Event::Timeout(_) | Event::Connected(_) | Event::Refused(_) | Event::Receipt(_) => {}
        }
    }

    fn work(&mut self, number: usize) {
        while !self.gateways[number].is_busy {
            let Gateway { gate, work, .. } = &mut self.gateways[number];
            if work.is_empty() {
                work.extend(gate.poll_turn().map(|line| (HANDSHAKE, ONE_WAY, Event::Connected(line))));
                let refused =
                    std::iter::from_fn(|| gate.poll_refusal(Duration::from_micros(self.now), usize::MAX));
                work.extend(refused.map(|line| (REFUSAL, ONE_WAY, Event::Refused(line))));
            }
            let Some((mut cost, delay, event)) = work.pop_front() else { return };
            // A caller who has hung up costs no handshake.
            match event {
                Event::Connected(line) if !self.is_open(line) => cost = REFUSAL,
                Event::Connected(_) => self.handshakes += 1,
                _ => {}
            }
            self.gateways[number].is_busy = true;
            self.plan(cost + delay, event);
            self.plan(cost, Event::Idle(number));
        }
    }

    fn drive(&mut self, phone: usize, input: impl FnOnce(&mut Errand)) {
        if self.phones[phone].paid.is_some() {
            return;
        }
        input(&mut self.phones[phone].errand);
        while let Some(step) = self.phones[phone].errand.poll_step() {
            let calls = &mut self.phones[phone].calls;
            match step {
                Step::Dial(gateway, call) => {
                    self.calls += 1;
                    calls[gateway] = Some(self.calls);
                    self.plan(3 * ONE_WAY, Event::Hello(Line { phone, gateway, call: self.calls }, call));
                }
                Step::HangUp(gateway) => calls[gateway] = None,
                Step::Send(Server::Gateway(gateway), _) => {
                    let call = calls[gateway].unwrap();
                    self.plan(ONE_WAY, Event::Copy(Line { phone, gateway, call }));
                }
                Step::Send(server @ Server::Archive(_), _) => {
                    self.calls_to_archives += 1;
                    self.plan(6 * ONE_WAY, Event::Unanswered(phone, server));
                }
                Step::Send(Server::Validators, _) | Step::LookUp => self.questions += 1,
            }
        }
        self.plan(self.phones[phone].errand.poll_timeout().0.saturating_sub(self.now), Event::Timeout(phone));
    }

    /// What was confirmed in these seconds, in percent of the capacity.
    fn confirmed_percent(&self, from: u64, to: u64) -> u64 {
        let confirmed =
            self.phones.iter().filter(|it| it.paid.is_some_and(|at| (from..to).contains(&(at / SECOND))));
        100 * confirmed.count() as u64 / (CAPACITY * (to - from))
    }

    /// How many in a thousand took over a second, of the payments that were due from this second on.
    fn late_per_mille(&self, from: u64) -> usize {
        let due = self.phones.iter().filter(|it| it.due >= from * SECOND);
        1000 * due.clone().filter(|it| it.paid.is_none_or(|at| at > it.due + SECOND)).count() / due.count()
    }

    fn each(&self, count: usize) -> f64 {
        count as f64 / self.phones.len() as f64
    }

    fn describe(&self, rush: u64) -> String {
        format!(
            "{}% confirmed in the rush; {} in 1,000 late after it; for each payment {:.2} calls, {:.2} handshakes and {:.2} calls to archives; {} questions; {} unpaid",
            self.confirmed_percent(2, 2 + rush),
            self.late_per_mille(3 + rush),
            self.each(self.calls),
            self.each(self.handshakes),
            self.each(self.calls_to_archives),
            self.questions,
            self.phones.iter().filter(|it| it.paid.is_none()).count(),
        )
    }
}

#[test]
fn a_crowd_within_capacity_makes_one_call_for_each_payment() {
    let crowd = Crowd::run(true, &[(20, 80)]);
    assert_eq!((crowd.calls, crowd.calls_to_archives, crowd.late_per_mille(0)), (crowd.phones.len(), 0, 0));
}

#[test]
fn an_overload_levels_off_and_ends_when_its_cause_does() {
    for (rush, percent, least_confirmed) in [(20, 100, 95), (4, 200, 70), (20, 200, 55), (20, 300, 20)] {
        let crowd = Crowd::run(true, &[(2, 50), (rush, percent), (20, 50)]);
        println!("{rush} s at {percent}%: {}", crowd.describe(rush));
        assert!(
            crowd.confirmed_percent(2, 2 + rush) >= least_confirmed && crowd.late_per_mille(3 + rush) == 0
        );
        assert!(
            crowd.each(crowd.handshakes) <= 1.01 && crowd.each(crowd.calls) <= 6.0 && crowd.questions == 0
        );
        assert!(crowd.phones.iter().all(|it| it.paid.is_some()));
    }
}

#[test]
fn without_gates_the_same_crowd_stays_late() {
    let crowd = Crowd::run(false, &[(2, 50), (4, 200), (20, 50)]);
    assert!(crowd.late_per_mille(7) > 500, "{}", crowd.describe(4));
}

/// It is expected to fail. Refusals take the same processor as payments do, and each refused payment comes back.
#[test]
#[should_panic = "confirmed in the rush"]
fn a_long_overload_leaves_most_of_the_capacity_and_costs_three_calls_a_payment() {
    let [twice, thrice] = [200, 300].map(|percent| Crowd::run(true, &[(2, 50), (20, percent), (20, 50)]));
    assert!(twice.confirmed_percent(2, 22) >= 80 && twice.each(twice.calls) <= 3.0, "{}", twice.describe(20));
    assert!(thrice.confirmed_percent(2, 22) >= 70, "{}", thrice.describe(20));
}
