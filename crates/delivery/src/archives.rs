//! Filling in from an archive what no gateway has brought: payments that ended in a later round, that a wallet sent to the
//! validators itself, or whose gateway died or hides them.
//!
//! The archive names every confirmed payment, which costs it 32 bytes. Only the missing ones are fetched with their votes.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use tallyline_api::archive::MAX_CURSOR_BYTES;
use tallyline_api::delivery::{MAX_WANTED, PATIENCE};
use tallyline_link::{Error, Receiver, Sender};
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{PaymentId, ServiceInfo, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::handing_in;
use crate::intake::{Conversation, Intake};
use crate::metrics::Counted;
use crate::shelf::RECENT;

/// The pause between two lists.
const POLL: Duration = Duration::from_millis(40);
/// How long a gateway has to bring a payment that an archive has named. A busy gateway is often later than the archives, and
/// their receipts cost many times as much, so they must not be asked for all that is merely late.
const HEAD_START: Duration = Duration::from_millis(300);
/// Each archive waits this much longer than the one before it, so that all nodes ask the same one, which makes a certificate once.
const STAGGER: Duration = Duration::from_millis(80);
const MOST_STAGGERS: u32 = 3;
/// An archive that stalls in a fetch holds up the others only this long.
const TURN: Duration = Duration::from_millis(250);
/// No more ids are asked for while so many wait.
const MAX_WAITING: usize = 1 << 16;
/// So few payments are fetched without asking whether the node may have had them.
const FEW: usize = 256;

struct Following<'a> {
    intake: &'a Intake,
    rank: u32,
    head_start: Duration,
    /// Empty until the first answer.
    cursor: String,
    /// The payments that were missing when they were named, and when each list's are fetched.
    waiting: VecDeque<(Instant, Vec<PaymentId>)>,
    /// When the archive last had nothing more to name.
    listed: watch::Sender<Instant>,
}

pub(crate) async fn follow(intake: Intake, archive: ServiceInfo, rank: u32) {
    let (head_start, (cursor, waiting)) =
        (HEAD_START + STAGGER * MOST_STAGGERS.min(rank), Default::default());
    let (listed, changes) = watch::channel(Instant::now());
    let following = Following { intake: &intake, rank, head_start, cursor, waiting, listed };
    tokio::join!(intake.keep_linked(&archive, following), handing_in::run(&intake, &archive, rank, changes));
}

impl Conversation for Following<'_> {
    async fn hold(&mut self, mut link: (Receiver, Sender)) -> Result<Infallible, Error> {
        let (Intake { metrics, .. }, mut heard) = (self.intake, None);
        loop {
            let asked_at = Instant::now();
            let question =
                ToArchive::Confirmed { cursor: self.cursor.clone(), since: SystemClock.now() - RECENT };
            let FromArchive::Confirmed { ids, issued_at, cursor, more } = ask(&mut link, &question).await?
            else {
                return Err(wrong_answer());
            };
            heard.get_or_insert_with(|| Counted::new(&metrics.archives));
            self.handle_list(ids, issued_at);
            self.cursor = Some(cursor).filter(|it| it.len() <= MAX_CURSOR_BYTES).ok_or_else(wrong_answer)?;
            if self.waiting.iter().map(|(_, ids)| ids.len()).sum::<usize>() >= MAX_WAITING {
                sleep(self.head_start).await;
            }
            let due = self.waiting.partition_point(|(due, _)| *due <= Instant::now());
            let mut ids = Vec::from_iter(self.waiting.range(..due).flat_map(|(_, ids)| ids).copied());
            self.fetch(&mut link, ids.clone()).await?;
            self.intake.shelf.handle_named(self.rank, &mut ids);
            self.waiting.drain(..due);
            if !more {
                self.listed.send_replace(asked_at);
                sleep(POLL).await;
            }
        }
    }
}

impl Following<'_> {
    fn handle_list(&mut self, mut ids: Vec<PaymentId>, issued_at: Timestamp) {
        let Intake { shelf, skips, .. } = self.intake;
        shelf.handle_named(self.rank, &mut ids);
        let is_skipped = ids.len() > FEW && self.may_have_forgotten(issued_at);
        if skips.lock().handle_list(Instant::now(), self.rank, is_skipped) {
            shelf.leave_gap();
        }
        if !ids.is_empty() && !is_skipped {
            self.waiting.push_back((Instant::now() + self.head_start, ids));
        }
    }

    /// Whether payments of this date may have left the shelf. An archive that is far behind names payments that the node has
    /// delivered and dropped. Fetching them all again would keep that archive behind for good.
    fn may_have_forgotten(&self, issued_at: Timestamp) -> bool {
        SystemClock.now().since(issued_at) > self.intake.shelf.holdings(Instant::now()).reach
    }

    async fn fetch(&self, link: &mut (Receiver, Sender), mut ids: Vec<PaymentId>) -> Result<(), Error> {
        ids.retain(|id| !self.intake.shelf.holds(id));
        for mut ids in ids.chunks(MAX_WANTED).map(<[_]>::to_vec) {
            let mut asked = usize::MAX;
            loop {
                let _turn = timeout(TURN, self.intake.fetching.lock()).await;
                ids.retain(|id| !self.intake.shelf.holds(id));
                // Stop once a request brings nothing new. An archive that has lost its journal's tail no longer has all that it
                // named, and will name those payments again.
                if ids.is_empty() || ids.len() == std::mem::replace(&mut asked, ids.len()) {
                    break;
                }
                let FromArchive::Parcels(parcels) = ask(link, &ToArchive::Parcels(ids.clone())).await? else {
                    return Err(wrong_answer());
                };
                self.intake.metrics.from_archives.inc_by(self.intake.take(parcels).await?);
            }
        }
        Ok(())
    }
}

async fn ask(
    (answers, questions): &mut (Receiver, Sender),
    question: &ToArchive,
) -> Result<FromArchive, Error> {
    questions.send(question).await?;
    answers.next_unless_silent(2 * PATIENCE).await
}

fn wrong_answer() -> Error {
    Error::Malformed("the archive's answer does not fit the question".to_owned())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyline_api::delivery::{Audience, Threads};
    use tallyline_passes::Passes;
    use tallyline_protocol::sample::Sample;
    use tallyline_service::client;

    use super::*;
    use crate::metrics::Metrics;
    use crate::shelf::{Carries, MAX_AGE, Shelf};

    #[tokio::test]
    async fn a_list_is_either_fetched_or_shown_as_a_gap() {
        let sample = Sample::new(1, 6);
        for (count, age, is_fetched) in
            [(FEW, 2 * MAX_AGE, true), (FEW + 1, Duration::ZERO, true), (FEW + 1, 2 * MAX_AGE, false)]
        {
            let (shelf, network) = (Arc::new(Shelf::new(1 << 20)), sample.network.clone().into());
            let mut reading =
                shelf.read(Audience::Account(sample.account(1)), None, Carries::Proofs, Instant::now());
            let (metrics, calling) = (Metrics::new().into(), (client::new().unwrap(), Passes::NONE));
            let intake = Intake::new(network, sample.wallet(0), calling, shelf, metrics, Threads::Blocking);
            let listed = watch::Sender::new(Instant::now());
            let (head_start, cursor, waiting) = Default::default();
            let mut following = Following { intake: &intake, rank: 0, head_start, cursor, waiting, listed };
            following.handle_list(vec![PaymentId([1; 32]); count], SystemClock.now() - age);
            assert_eq!((!following.waiting.is_empty(), reading.page(None).0.gap), (is_fetched, !is_fetched));
        }
    }
}
