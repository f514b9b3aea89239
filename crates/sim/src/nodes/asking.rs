//! A validator's questions to the archives about its newest seal, judged by the product's [`Attendance`].

use std::time::Duration;

use tallyline_chain::History;
use tallyline_poll::is_majority;
use tallyline_protocol::{PublicKey, SealOrVote, Sequence, ValidatorIndex};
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
    has_asked: bool,
    /// The first entry that must excuse an archive that has never run. It is worked out without [`Attendance`], which it checks.
    excuse_due_at: Option<Sequence>,
}

impl Asking {
    /// For a log that has just been reconciled.
    pub fn start(context: &Context, history: &History, is_vouched_for: bool) -> Result<Self, Exit> {
        let (mut attendance, excused) = (Attendance::default(), excused_by(history)?);
        let listed = context.scenario.network.file().archives.iter().filter(|_| !context.is_under_load());
        attendance.handle_listing(listed.map(|it| it.link_key), context.now);
        attendance.handle_log(&excused);
        let waits_with = (!is_vouched_for).then_some(excused);
        context.trace(&("waits for the archives but", &waits_with));
        Ok(Self { attendance, waits_with, asks_at: context.now, has_asked: false, excuse_due_at: None })
    }

    /// Asks every archive if that is due. Returns the archives to excuse, or `None` while the validator must wait.
    pub fn ask(
        &mut self,
        context: &mut Context,
        (identity, history, published): (&Identity, &History, Sequence),
    ) -> Result<Option<Vec<PublicKey>>, Exit> {
        let now = context.now;
        if self.excuse_due_at.is_some_and(|due_at| due_at < published) {
            context.services().had_time_to_excuse.insert(identity.index);
        }
        if self.asks_at <= now && !context.is_under_load() {
            self.asks_at = now + ASK_EVERY;
            let newest = history.head_if_whole(Sequence(published.0 - 1))?.map(|head| head.header.timestamp);
            let listed = context.scenario.network.file().archives.len();
            let (mut unheard_proof, mut seals_shown) = (None, 0);
            for archive in 0..listed {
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
                    seals_shown += usize::from(seal.is_some());
                }
            }
            self.end_the_wait_if_it_may(context, unheard_proof);
            self.vouch_if_the_wait_is_unavoidable(context, identity.index);
            let is_signing = self.waits_with.is_none();
            if is_signing
                && self.has_asked
                && is_majority(seals_shown, listed)
                && self.excuse_due_at.is_none()
            {
                self.excuse_due_at = history.newest()?.map(|head| head.header.sequence.next());
            }
            self.has_asked = true;
        }
        Ok(self.waits_with.is_none().then(|| self.attendance.excused()))
    }

    /// The operator's `--vouch-for-disks`, for the wait that docs/promises.md names under P5 and for no other: an archive was dead before
    /// the validator first signed, and the validator stopped before it could sign an excuse. Any other wait still breaks liveness.
    fn vouch_if_the_wait_is_unavoidable(&mut self, context: &mut Context, index: ValidatorIndex) {
        let Some(excused) = &self.waits_with else { return };
        let setting = &context.scenario.setting;
        let has_never_run =
            |archive| archive >= setting.honest_archives && Some(archive) != setting.lying_archive;
        if context.now >= setting.heals_at
            && setting.is_honest(index)
            && self.attendance.awaited(excused).all(|(archive, _)| has_never_run(archive))
            && !context.services().had_time_to_excuse.contains(&index)
        {
            context.judge().count("starts on the operator's word");
            self.waits_with = None;
        }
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
