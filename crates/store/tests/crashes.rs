//! Random operations, stopped between any two disk steps, against a model of what may be found afterwards.

use std::sync::Arc;

use proptest::prelude::*;
use tallyline_store::{Error, FaultyDisk, Log, Options, Record};

#[derive(Clone, Debug)]
enum Step {
    Append { head_bytes: usize, payload_bytes: usize },
    Sync,
    Truncate { back: u64 },
    Reset { first: u64 },
    Prune { back: u64 },
    Owe { next: u64 },
}

/// One run of a process: it opens the log, takes steps until the disk fails, and dies.
#[derive(Clone, Debug)]
struct Run {
    fail_after: u64,
    steps: Vec<Step>,
    power_loss: Option<u64>,
}

/// Records from `base` on. The log must start in `first..=may_prune_to`, and hold all below `synced`.
#[derive(Clone, Default)]
struct Model {
    base: u64,
    records: Vec<Record>,
    first: u64,
    may_prune_to: u64,
    synced: u64,
}

impl Model {
    fn empty_at(first: u64) -> Self {
        Self { base: first, records: Vec::new(), first, may_prune_to: first, synced: first }
    }

    fn settle(&mut self, log: &Log) {
        self.records.truncate((log.next() - self.base) as usize);
        (self.first, self.may_prune_to, self.synced) = (log.first(), log.first(), log.next());
    }

    fn allows(&self, log: &Log) -> bool {
        (self.first..=self.may_prune_to).contains(&log.first())
            && (self.synced..=self.base + self.records.len() as u64).contains(&log.next())
            && (log.first()..log.next()).all(|number| {
                let expected = &self.records[(number - self.base) as usize];
                log.reader().read(number).unwrap() == *expected
                    && log.reader().head(number).unwrap() == expected.head
                    && log.reader().attachment(number).unwrap() == expected.head
            })
    }
}

#[derive(Default)]
struct Checker {
    model: Model,
    /// A reset that was interrupted happened wholly or not at all.
    interrupted_reset: Option<Model>,
    owed: u64,
    may_owe: u64,
    appended: u8,
}

impl Checker {
    fn check_opened(&mut self, log: &Log) {
        if let Some(reset) = self.interrupted_reset.take().filter(|reset| reset.allows(log)) {
            self.model = reset;
        }
        assert!(self.model.allows(log), "found {}..{}", log.first(), log.next());
        assert!([self.owed, self.may_owe].contains(&log.owed()));
        self.model.settle(log);
        (self.owed, self.may_owe) = (log.owed(), log.owed());
    }

    fn take(&mut self, log: &mut Log, step: &Step) -> Result<(), Error> {
        match *step {
            Step::Append { head_bytes, payload_bytes } => {
                self.appended = self.appended.wrapping_add(1);
                let (head, payload) = (vec![self.appended; head_bytes], vec![!self.appended; payload_bytes]);
                self.model
                    .records
                    .push(Record { head: head.clone().into(), payload: payload.clone().into() });
                let pieces = [&payload[..payload_bytes / 2], &payload[payload_bytes / 2..]];
                log.append_with_attachment(&head, &pieces, &[&head])?;
            }
            Step::Sync => {
                log.sync()?;
                self.model.synced = log.next();
                assert!(self.model.allows(log));
            }
            Step::Truncate { back } => {
                let next = log.next().saturating_sub(back).max(log.first());
                self.model.synced = self.model.synced.min(next);
                log.truncate(next)?;
                assert_eq!(log.next(), next);
                self.model.settle(log);
            }
            Step::Reset { first } => {
                self.interrupted_reset = Some(Model::empty_at(first));
                log.reset(first)?;
                self.model = self.interrupted_reset.take().unwrap();
            }
            Step::Prune { back } => {
                let before = log.next().saturating_sub(back);
                self.model.may_prune_to = before.max(log.first());
                log.pruner().prune(before)?;
                assert!(log.first() <= self.model.may_prune_to);
                (self.model.first, self.model.may_prune_to) = (log.first(), log.first());
            }
            Step::Owe { next } => {
                self.may_owe = self.owed.max(next);
                log.owe(next)?;
                self.owed = self.may_owe;
            }
        }
        Ok(())
    }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        12 => (0..100usize, 0..300usize)
            .prop_map(|(head_bytes, payload_bytes)| Step::Append { head_bytes, payload_bytes }),
        4 => Just(Step::Sync),
        2 => (0..8u64).prop_map(|back| Step::Truncate { back }),
        1 => (0..20u64).prop_map(|first| Step::Reset { first }),
        2 => (0..8u64).prop_map(|back| Step::Prune { back }),
        1 => (0..50u64).prop_map(|next| Step::Owe { next }),
    ]
}

fn run() -> impl Strategy<Value = Run> {
    (0..50u64, prop::collection::vec(step(), 0..40), any::<Option<u64>>())
        .prop_map(|(fail_after, steps, power_loss)| Run { fail_after, steps, power_loss })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn what_was_synced_survives_and_nothing_else_appears(
        segment_bytes in 0..2000u64,
        runs in prop::collection::vec(run(), 1..10),
    ) {
        for open in [Log::open, Log::open_past_damage] {
            let disk = FaultyDisk::new();
            let open = || open(Arc::new(disk.clone()), Options { segment_bytes });
            let mut checker = Checker::default();
            for run in &runs {
                disk.fail_after(run.fail_after);
                if let Ok(mut log) = open() {
                    checker.check_opened(&log);
                    if run.steps.iter().any(|step| checker.take(&mut log, step).is_err()) {
                        prop_assert!(matches!(log.sync(), Err(Error::Poisoned)));
                    }
                }
                match run.power_loss {
                    Some(seed) => disk.crash(seed),
                    None => disk.kill(),
                }
            }
            checker.check_opened(&open().unwrap());
        }
    }
}
