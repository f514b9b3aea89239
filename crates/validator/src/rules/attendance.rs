//! Which archives a validator must hear from before it signs on disks that may be old.
//!
//! Snapshots of both disks look just like a power cut, and any one archive may hold the only newer seal. So a majority's answers prove
//! nothing, and yet waiting for all would let one dead archive stop the network. The way out is to decide beforehand, while the
//! validator's memory is beyond doubt. It keeps asking every archive for its newest seal. If one fails, and a majority then shows that it is
//! in step with the log, the failed one is *excused*, and every entry says so until it answers again.
//!
//! After a start the validator waits for all but those that its newest entry excuses. If the disks are old, the archives that it waits for
//! include a majority that was in step when they were copied. See journal/validators/excused-archives.md.

use std::time::Duration;

use tallyline_chain::{Error, History, Payload};
use tallyline_poll::{is_majority, reached_by_majority};
use tallyline_protocol::PublicKey;

/// An archive that has not answered for this long has failed. A machine that hangs or is cut off closes no link.
const SILENCE: Duration = Duration::from_secs(5);

/// An archive is in step if its newest seal is no more than this much older than the log's.
const MAX_LAG: Duration = Duration::from_secs(10);

/// What a validator has had from an archive since it began to ask for its newest seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heard {
    /// An answer, which showed nothing forgotten.
    Answer,
    /// See [`lacks_retired_seal`](super::lacks_retired_seal).
    RetiredSeal,
    /// Nothing yet, though the archive may be in reach.
    Silence,
    /// It takes no connection.
    OutOfReach,
}

/// How each listed archive has been answering. An archive is named by its place in the list, and times are uptimes.
#[derive(Debug, Default)]
pub struct Attendance(Vec<Archive>);

#[derive(Clone, Copy, Debug)]
struct Archive {
    key: PublicKey,
    heard: Heard,
    /// When it failed, or when it will have if it stays silent. `None` if an earlier run excused it, and it has not answered since.
    fails_at: Option<Duration>,
    /// When the latest question was asked whose answer showed it in step.
    in_step_at: Option<Duration>,
}

/// The link keys of the archives that the newest entry of a log excuses.
pub fn excused_by(history: &History) -> Result<Vec<PublicKey>, Error> {
    let newest = history.newest()?.expect("a reconciled log is never empty");
    Ok(Payload::decode(&history.entry(newest.header.sequence)?)?.excused)
}

impl Attendance {
    /// The validator begins to ask these archives, or begins again. Earlier answers no longer end a wait.
    pub fn handle_listing(&mut self, listed: impl IntoIterator<Item = PublicKey>, now: Duration) {
        let anew = |key| {
            let new = Archive { key, heard: Heard::Silence, fails_at: Some(now + SILENCE), in_step_at: None };
            self.0.iter().find(|it| it.key == key).map_or(new, |&known| Archive { heard: new.heard, ..known })
        };
        self.0 = listed.into_iter().map(anew).collect();
    }

    /// The log excuses these archives, so they stay excused until they answer.
    pub fn handle_log(&mut self, excused: &[PublicKey]) {
        let away = self.0.iter_mut().filter(|it| it.heard != Heard::Answer && excused.contains(&it.key));
        away.for_each(|archive| archive.fails_at = None);
    }

    /// An archive has answered a question that was `asked_at`. Its seal, if it had one, was `lag` older than the log's newest.
    pub fn handle_answer(
        &mut self,
        archive: usize,
        asked_at: Duration,
        lag: Option<Duration>,
        now: Duration,
    ) {
        let archive = &mut self.0[archive];
        (archive.heard, archive.fails_at) = (Heard::Answer, Some(now + SILENCE));
        if lag.is_some_and(|lag| lag <= MAX_LAG) {
            archive.in_step_at = Some(asked_at);
        }
    }

    /// A question has had no good answer. `heard` says what is known of the archive now.
    pub fn handle_failure(&mut self, archive: usize, heard: Heard, now: Duration) {
        let archive = &mut self.0[archive];
        archive.fails_at = archive.fails_at.min(Some(now));
        if matches!(archive.heard, Heard::Silence | Heard::OutOfReach) {
            archive.heard = heard;
        }
    }

    /// The archives that the next entry should excuse. If most archives fail together, no majority is in step after that, and so none
    /// of them is excused.
    pub fn excused(&self) -> Vec<PublicKey> {
        let majority_in_step_at = reached_by_majority(self.0.iter().map(|it| it.in_step_at)).flatten();
        let is_excused = |it: &&Archive| it.fails_at.is_none() || it.fails_at < majority_in_step_at;
        self.0.iter().filter(is_excused).map(|it| it.key).collect()
    }

    /// Whether an archive has answered since the validator began to ask. Only its first answer is compared with the log. A later one that
    /// has an unknown seal shows a second copy of the validator, which the witness fences off with no lasting harm.
    pub fn has_answered(&self, archive: usize) -> bool {
        self.0[archive].heard == Heard::Answer
    }

    /// Whether some archive may be in reach, and has not answered yet.
    pub fn has_silence(&self) -> bool {
        self.0.iter().any(|it| it.heard == Heard::Silence)
    }

    /// The archives for which a validator must wait, if its log has `excused` those. An excuse counts only beside a majority's answers,
    /// since amendments may have changed the list. It does not count for an archive that has shown a sign of old disks.
    pub fn awaited(&self, excused: &[PublicKey]) -> impl Iterator<Item = (usize, Heard)> {
        let answers = self.0.iter().filter(|it| it.heard == Heard::Answer).count();
        let excused = if is_majority(answers, self.0.len()) { excused } else { &[] };
        self.0.iter().enumerate().filter_map(|(number, it)| match it.heard {
            Heard::Answer => None,
            Heard::Silence | Heard::OutOfReach if excused.contains(&it.key) => None,
            heard => Some((number, heard)),
        })
    }
}
