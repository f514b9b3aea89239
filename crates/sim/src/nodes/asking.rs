//! A validator's questions to the archives about its newest seal, judged by the product's [`Attendance`].

use std::time::Duration;

use tallyline_chain::History;
use tallyline_protocol::{PublicKey, SealOrVote, Sequence};
use tallyline_validator::rules::{Attendance, Heard, Identity, check_shown, excused_by};

use super::Exit;
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::judge::Promise;

const ASK_EVERY: Duration = ms(100);

pub(super) struct Asking {
    attendance: Attendance,
    /// Until the validator may sign, the archives that its log excuses.
    waits_with: Option<Vec<PublicKey>>,
    pub asks_at: Duration,
}

impl Asking {
    /// For a log that has just been reconciled.
    pub fn start(context: &Context, history: &History, is_vouched_for: bool) -> Result<Self, Exit> {
        let (mut attendance, excused) = (Attendance::default(), excused_by(history)?);
        let listed = context.scenario.network.file().archives.iter().filter(|_| !context.is_under_load());
        attendance.handle_listing(listed.map(|it| it.link_key), context.now);
        attendance.handle_log(&excused);
        Ok(Self { attendance, waits_with: (!is_vouched_for).then_some(excused), asks_at: context.now })
    }

    /// Asks every archive if that is due. Returns the archives to excuse, or `None` while the validator must wait.
    pub fn ask(
        &mut self,
        context: &mut Context,
        (identity, history, published): (&Identity, &History, Sequence),
    ) -> Result<Option<Vec<PublicKey>>, Exit> {
        let now = context.now;
        if self.asks_at <= now && !context.is_under_load() {
            self.asks_at = now + ASK_EVERY;
            let newest = history.head_if_whole(Sequence(published.0 - 1))?.map(|head| head.header.timestamp);
            let mut unheard_proof = None;
            for archive in 0..context.scenario.network.file().archives.len() {
                // A lying archive says that it has nothing.
                let seal = context.services().newest_seals.get(&(archive, identity.index)).copied();
                let is_forgotten = match seal.filter(|_| !self.attendance.has_answered(archive)) {
                    Some(seal) => {
                        check_shown(identity, history, published, &SealOrVote::Seal(seal))?.is_some()
                    }
                    None => false,
                };
                if !context.is_in_reach(Address::archive(archive)) {
                    self.attendance.handle_failure(archive, Heard::OutOfReach, now);
                    if self.waits_with.is_none() {
                        context.services().once_missed.insert((archive, identity.index));
                    } else if is_forgotten
                        && !context.services().once_missed.contains(&(archive, identity.index))
                    {
                        unheard_proof = Some(archive);
                    }
                } else if is_forgotten {
                    context.judge().count("stops for an archive's newer seal");
                    return Err(Exit::Fenced);
                } else {
                    let lag = newest.zip(seal).map(|(newest, seal)| newest.since(seal.header.timestamp));
                    self.attendance.handle_answer(archive, now, lag, now);
                }
            }
            self.end_the_wait_if_it_may(context, unheard_proof);
        }
        Ok(self.waits_with.is_none().then(|| self.attendance.excused()))
    }

    /// `unheard_proof` is an archive that has a forgotten seal, and that never failed the validator while that ran.
    fn end_the_wait_if_it_may(&mut self, context: &mut Context, unheard_proof: Option<usize>) {
        let Some(excused) = self.waits_with.take_if(|it| self.attendance.awaited(it).next().is_none()) else {
            return;
        };
        let judge = context.judge();
        judge.count(if excused.is_empty() {
            "starts on every archive's word"
        } else {
            "starts with an archive excused"
        });
        judge.require(unheard_proof.is_none(), Promise::P5, || {
            format!(
                "a validator goes on from old disks without archive {unheard_proof:?}, which has a newer seal"
            )
        });
    }
}
