//! What must get done: no process stops without cause, a healed network finishes its work, and P4.

use std::time::Duration;

use tallyline_protocol::PaymentId;
use tallyline_protocol::sample::Sample;

use super::reports::Reporter;
use super::{Judge, Promise, Violation};
use crate::address::{Address, Process};
use crate::dice::ms;
use crate::fault::Fault;
use crate::nodes::Exit;
use crate::setting::RECOVERY;
use crate::traffic::{Kind, Planned};

pub(super) const PROMPT: Duration = ms(1000);

impl Judge {
    /// A failing disk is a reason to stop, and so is a twin. Nothing else is.
    pub fn exited(&mut self, address: Address, exit: &Exit) {
        let is_twin = |(_, fault): &(_, Fault)| matches!(fault, Fault::TwinStarts(of) if Some(*of) == address.keeper_of());
        let (what, excused) = match exit {
            Exit::DiskFailed => ("stops for a failed disk", true),
            Exit::Fenced => ("stops for another copy", self.scenario.faults.iter().any(is_twin)),
            Exit::Superseded => ("banks superseded", true),
            Exit::Stuck(reason) => return self.stuck(address, reason),
        };
        self.count(what);
        if !excused {
            self.stuck(address, "it believes that another copy has signed");
        }
    }

    pub fn has_receipt(&self, id: &PaymentId) -> bool {
        self.receipts.contains_key(id)
    }

    /// Whether the payer has a receipt, or could get one from the archive where validators have pruned.
    pub fn is_settled(&self, id: &PaymentId) -> bool {
        self.has_receipt(id)
            || (self.scenario.setting.retention.is_some() && self.archive().has_confirmed(id))
    }

    /// Something that a healed network has yet to do.
    pub fn outstanding(&self) -> Option<Violation> {
        let work = self.outstanding_work().map(|detail| Violation { promise: Promise::Liveness, detail });
        work.or_else(|| self.outstanding_orders()).or_else(|| self.outstanding_money())
    }

    fn outstanding_work(&self) -> Option<String> {
        let setting = &self.scenario.setting;
        let recovered = Sample::EPOCH + setting.heals_at + RECOVERY;
        let is_behind =
            |index: &_| setting.is_honest(*index) && self.logs[index.as_usize()].head() < recovered;
        if let Some(index) = setting.indexes().find(is_behind) {
            return Some(format!("validator {index} has not come back"));
        }
        if let Some((reader, _)) = self.full_readers().find(|(_, reader)| reader.past_perfect < recovered) {
            return Some(format!("the past-perfect point of {reader:?} has stopped"));
        }
        if let Some((index, sequence, _)) =
            self.votes.seals().find(|&(index, at, _)| !self.archived.holds(index, at))
        {
            return Some(format!("the archive lacks seal {sequence} of validator {index}"));
        }
        self.scenario.payments.iter().find_map(|planned| self.outstanding_for(planned))
    }

    fn outstanding_for(&self, &Planned { id, kind, by_rogue, due, .. }: &Planned) -> Option<String> {
        let is_served =
            if due > self.scenario.setting.heals_at { self.has_receipt(&id) } else { self.is_settled(&id) };
        if kind.must_confirm() && !by_rogue && !is_served {
            return Some(format!("honest {id:?} has no receipt"));
        }
        let lacks = |(_, reader): &&(_, Reporter)| {
            self.votes.first(&id) > reader.start() && !reader.has_confirmed(&id)
        };
        if let Some((reader, _)) =
            self.full_readers().find(lacks).filter(|_| self.archive().has_confirmed(&id))
        {
            return Some(format!("{reader:?} has not confirmed {id:?}, and the archive has"));
        }
        // Readers re-send, so one honest vote is enough to get an uncontested payment confirmed.
        let must_confirm =
            (kind.must_confirm() && self.votes.honest(&id) > 0) || self.votes.has_honest_quorum(&id);
        (must_confirm && !self.archive().has_confirmed(&id))
            .then(|| format!("the archive has not confirmed {id:?}"))
    }

    /// The readers that promise to miss nothing.
    fn full_readers(&self) -> impl Iterator<Item = &(Process, Reporter)> {
        self.readers.iter().filter(|(reader, _)| !self.scenario.skips_holes(reader.address))
    }

    fn stuck(&mut self, address: Address, reason: &str) {
        let is_honest = address.keeper_of().is_none_or(|index| self.scenario.setting.is_honest(index));
        self.require(!is_honest, Promise::Liveness, || format!("{address:?} stopped: {reason}"));
    }

    pub(super) fn check_latency(&mut self) {
        let scenario = self.scenario.clone();
        for planned in scenario.payments.iter().filter(|it| it.kind == Kind::Honest && !it.by_rogue) {
            if scenario.setting.only_victims.is_some() || planned.due > scenario.setting.heals_at {
                self.count("payments timed");
                let took = self.receipts.get(&planned.id).map(|at| at.saturating_sub(planned.due));
                let is_prompt = took.is_some_and(|took| took < PROMPT);
                self.require(is_prompt, Promise::P4, || format!("{:?} took {took:?}", planned.id));
            }
        }
    }
}
