//! A full reader. The judge is shown everything that it reports.

use std::time::Duration;

use tallyline_protocol::Receipt;
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_reader::{Begin, Core, Event, Follower, Options};

use super::archive::Archivist;
use super::dialer::{Dialer, News, follow};
use super::{Exit, Input, Node, decode};
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::judge::Promise;

pub(super) struct Reader {
    core: Core,
    validators: Dialer,
    turns_at: Duration,
    was_denied: bool,
    /// Only in the reader that is the first archive.
    archivist: Option<Archivist>,
}

impl Reader {
    pub fn start(context: &mut Context) -> Self {
        let is_archive = context.me.address == Address::ARCHIVE;
        let skip_holes = context.scenario.skips_holes(context.me.address);
        // Where there are wallets, it is left to the archives to end payments.
        let resend = !is_archive && context.scenario.holders.is_empty();
        let mut options = Options { skip_holes, resend, ..Options::default() };
        if is_archive {
            options.begin = Begin::After(Vec::new());
        } else {
            let horizon = context.steady() + ms(30_000) - context.dice().duration(ms(40_000));
            let dice = context.dice();
            options.begin =
                dice.pick(&[Begin::Oldest, Begin::Oldest, Begin::Newest, Begin::Horizon(horizon)]);
            if dice.percent(25) {
                (options.retention, options.pending_retention) =
                    (dice.duration(ms(2000)), dice.duration(ms(4000)));
            }
            if dice.percent(15) {
                options.memory_bytes = dice.roll(1..=30_000) as usize;
            }
        }
        context.trace(&options);
        let me = context.me;
        context.judge().reader_started(me);
        let network = match context.scenario.is_stranger(me.address) {
            true => context.scenario.sample.clone().closed().network.into(),
            false => context.scenario.network.clone(),
        };
        let mut core = Core::new(network, &options, context.steady());
        if !is_archive && !skip_holes && !context.scenario.network.file().archives.is_empty() {
            core.follower.set_archive_link(0, true);
        }
        Self {
            core,
            validators: Dialer::to_validators(context),
            turns_at: context.now,
            was_denied: false,
            archivist: is_archive.then(|| Archivist::new(context, 0)),
        }
    }

    fn import(&mut self, context: &mut Context, receipt: &Receipt) {
        let imported = self.core.handle_receipt(receipt);
        context.judge().require(imported.is_ok(), Promise::P1, || format!("{imported:?}"));
    }

    /// A payment has a range before it is confirmed, which is asked for and not reported.
    fn ask_status(&self, context: &mut Context) {
        let scenario = context.scenario.clone();
        let id = scenario.payments[context.dice().index(scenario.payments.len())].id;
        if let Some(status) = self.core.view.status(&id) {
            let me = context.me.address;
            context.judge().ranged(me, id, status.sway);
        }
    }
}

impl Node for Reader {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        match self.validators.handle(context, input) {
            News::Other(_, bytes) => {
                let receipt = decode(&bytes);
                self.archivist.iter().for_each(|_| context.hand_in_receipt(0, &receipt));
                self.import(context, &receipt);
            }
            news => follow(context, &mut self.core.follower, news),
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        if context.now < self.turns_at {
            return Ok(Some(self.turns_at));
        }
        self.turns_at = context.now + Follower::TICK;
        self.core.handle_timeout_with(context.steady(), |followed| {
            if let Some(archivist) = &mut self.archivist {
                context.judge().archived(followed);
                archivist.keep(context, followed);
            }
        });
        if let Some(archivist) = &mut self.archivist {
            let receipts = archivist.take_turn(context, &mut self.core.follower, &self.validators);
            receipts.iter().for_each(|receipt| self.import(context, receipt));
        }
        while let Some((validator, message)) = self.core.follower.poll_transmit() {
            self.validators.send(context, validator.as_usize(), &message);
        }
        // The archive's answers take one turn, and no fault touches them.
        while let Some((archive, question)) = self.core.follower.poll_archive_transmit() {
            // One archive must do for logs, bodies and deaths. Only a denial needs more, so the others come in reach with the first.
            if archive > 0 && !matches!(question, ToArchive::Heads | ToArchive::Receipts(_)) {
                continue;
            }
            let is_denial =
                |answer: &FromArchive| matches!(answer, FromArchive::Receipts(it, _) if it.is_empty());
            for mut answer in context.judge().ask_archive(question) {
                if is_denial(&answer) && !std::mem::replace(&mut self.was_denied, true) {
                    (1..context.scenario.setting.honest_archives)
                        .for_each(|other| self.core.follower.set_archive_link(other, true));
                }
                if context.scenario.is_stranger(context.me.address) {
                    answer =
                        answer.veiled(&context.scenario.network).expect("a reader asks only what anyone may");
                }
                self.core.follower.handle_archive_message(archive, answer, context.steady());
            }
        }
        while let Some(event) = self.core.view.poll_event() {
            if let (Event::Confirmed(seen, _), Address::ARCHIVE) = (&event, context.me.address) {
                let receipt = self.core.view.receipt(&seen.id()).expect("it has only just been confirmed");
                context.judge().archived_receipt(seen.id(), receipt);
            }
            context.trace(&event);
            let me = context.me;
            context.judge().reported(me, event);
        }
        self.ask_status(context);
        Ok(Some(self.turns_at))
    }
}
