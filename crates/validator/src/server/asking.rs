//! A validator keeps asking every archive for its newest seal, and at first for its newest vote, in case both of its disks have gone back. [`Attendance`] judges the answers.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{pending, try_join_all};
use tallyline_link::{Backoff, connect, is_in_reach};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{PublicKey, SealOrVote, SecretKey, ServiceInfo};
use tallyline_service::Monitor;
use tallyline_service::amendments::Amendments;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::served_log::{ClientKind, ServedLog};
use super::{Error, PEER_TIMEOUT, joined, vouching};
use crate::rules::{Attendance, Heard};

/// An archive that answers is asked again after this long.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// How long an archive that is in reach gets for its answer, if the validator need not wait for it.
const PATIENCE: Duration = Duration::from_millis(1200);

/// Asks the listed archives until this is dropped.
pub(super) struct Asking {
    asker: Arc<Asker>,
    changes: watch::Receiver<Poll>,
    /// The task that asks. It ends only if the validator must stop.
    task: JoinSet<Error>,
}

struct Asker {
    served_log: Arc<ServedLog>,
    link_key: SecretKey,
    amendments: Amendments,
    started: Instant,
    poll: watch::Sender<Poll>,
    /// When an archive stops answering, the others are asked at once, since only their answers can excuse it.
    hurry: Notify,
}

#[derive(Default)]
struct Poll {
    archives: Vec<ServiceInfo>,
    attendance: Attendance,
}

/// Why a link to an archive is of no more use.
enum Lapse {
    Failed(Heard),
    /// The validator must stop.
    Fatal(Error),
}

impl Asking {
    pub(super) fn start(served_log: Arc<ServedLog>, link_key: SecretKey, amendments: Amendments) -> Self {
        let ((poll, changes), started) = (watch::channel(Poll::default()), Instant::now());
        let asker = Arc::new(Asker { served_log, link_key, amendments, started, poll, hurry: Notify::new() });
        let mut task = JoinSet::new();
        task.spawn(asker.clone().run());
        Self { asker, changes, task }
    }

    /// Forgets every answer so far, and every link, since those may be as old as a snapshot of the memory.
    pub(super) async fn start_again(&mut self) -> Result<(), Error> {
        self.task.abort_all();
        if let Some(Ok(failure)) = self.task.join_next().await {
            return Err(failure);
        }
        self.asker.list(&self.asker.amendments.network().file().archives);
        self.task.spawn(self.asker.clone().run());
        Ok(())
    }

    /// See [`Attendance::handle_log`].
    pub(super) fn handle_log(&self, excused: &[PublicKey]) {
        self.asker.poll.send_modify(|poll| poll.attendance.handle_log(excused));
    }

    /// Waits for news from an archive, and says which archives are to be excused now. It fails if one has shown a forgotten seal.
    /// Cancel-safe.
    pub(super) async fn excused(&mut self) -> Result<Vec<PublicKey>, Error> {
        tokio::select! {
            biased;
            Some(failure) = self.task.join_next() => Err(joined(failure).await),
            _ = self.changes.changed() => Ok(self.changes.borrow_and_update().attendance.excused()),
        }
    }

    /// Gives every archive that is in reach a little time to answer, be it excused or not.
    pub(super) async fn listen(&mut self) -> Result<(), Error> {
        timeout(PATIENCE, self.wait_until(|poll| !poll.attendance.has_silence())).await.unwrap_or(Ok(()))
    }

    /// Waits until the archives have answered, but for those that the log has `excused`, or until the operator has vouched for the disks.
    pub(super) async fn wait_for_proof(
        &mut self,
        excused: &[PublicKey],
        data: &Path,
        monitor: &Monitor,
    ) -> Result<(), Error> {
        let is_proved = |poll: &Poll| {
            let Some(reason) = poll.why_it_waits(excused) else { return true };
            if monitor.readiness().as_ref().err() != Some(&reason) {
                tracing::warn!("{reason}");
                monitor.set_not_ready(reason);
            }
            false
        };
        tokio::select! {
            biased;
            () = vouching::given(data) => tracing::info!("the operator has vouched for the disks"),
            proved = self.wait_until(is_proved) => proved?,
        }
        self.check()
    }

    /// Fails if an archive has shown a forgotten seal.
    pub(super) fn check(&mut self) -> Result<(), Error> {
        self.task.try_join_next().and_then(Result::ok).map_or(Ok(()), Err)
    }

    async fn wait_until(&mut self, holds: impl Fn(&Poll) -> bool) -> Result<(), Error> {
        let Asker { amendments, poll, .. } = &*self.asker;
        let is_enough = |poll: &Poll| poll.archives == amendments.network().file().archives && holds(poll);
        tokio::select! {
            biased;
            Some(failure) = self.task.join_next() => Err(joined(failure).await),
            () = async { drop(poll.subscribe().wait_for(is_enough).await) } => Ok(()),
        }
    }
}

impl Asker {
    /// Asks every listed archive, and begins again whenever an amendment changes the list of archives.
    async fn run(self: Arc<Self>) -> Error {
        let mut networks = self.amendments.watch();
        loop {
            let archives = networks.borrow_and_update().file().archives.clone();
            self.list(&archives);
            let asking = async {
                try_join_all(archives.iter().enumerate().map(|it| self.keep_asking(it))).await?;
                pending::<Result<Infallible, Error>>().await
            };
            tokio::select! {
                Err(failure) = asking => return failure,
                _ = networks.wait_for(|it| it.file().archives != archives) => {}
            }
        }
    }

    fn list(&self, archives: &[ServiceInfo]) {
        self.poll.send_modify(|poll| {
            poll.attendance.handle_listing(archives.iter().map(|it| it.link_key), self.started.elapsed());
            poll.archives = archives.to_vec();
        });
    }

    async fn keep_asking(&self, (number, archive): (usize, &ServiceInfo)) -> Result<Infallible, Error> {
        let fail = |heard| {
            self.poll
                .send_modify(|poll| poll.attendance.handle_failure(number, heard, self.started.elapsed()));
        };
        let mut backoff = Backoff::new();
        loop {
            let mut has_answered = false;
            let Err(lapse) = self.converse(number, archive, &mut has_answered).await;
            let heard = match lapse {
                Lapse::Failed(heard) => heard,
                Lapse::Fatal(failure) => return Err(failure),
            };
            fail(heard);
            if has_answered {
                backoff = Backoff::new();
                self.hurry.notify_waiters();
            }
            wait_for_reach(&archive.address, &mut backoff, fail).await;
        }
    }

    /// Asks again and again on one link.
    async fn converse(
        &self,
        number: usize,
        archive: &ServiceInfo,
        has_answered: &mut bool,
    ) -> Result<Infallible, Lapse> {
        let link = connect(&archive.address, &archive.link_key, Some(&self.link_key), MAX_FRAME_BYTES);
        let (mut receiver, mut sender) = in_time(link).await?.split();
        let index = self.served_log.identity.index;
        loop {
            let (hurry, asked_at) = (self.hurry.notified(), self.started.elapsed());
            let is_first = !self.poll.borrow().attendance.has_answered(number);
            // The vote comes first, since an archive stops showing it once it has the seal.
            if is_first {
                in_time(sender.send(&ToArchive::newest_vote(index))).await?;
            }
            in_time(sender.send(&ToArchive::NewestSeal(index))).await?;
            if is_first && let FromArchive::NewestVote(Some(cast)) = in_time(receiver.next()).await? {
                self.compare_with_log(SealOrVote::Vote(cast.0, cast.1)).await?;
            }
            let FromArchive::NewestSeal(seal) = in_time(receiver.next()).await? else {
                return Err(Lapse::Failed(Heard::Silence));
            };
            if is_first && let Some(seal) = &seal {
                self.compare_with_log(SealOrVote::Seal(**seal)).await?;
            }
            let newest = self.served_log.newest_time().await?;
            let lag = newest.zip(seal).map(|(newest, seal)| newest.since(seal.header.timestamp));
            self.poll.send_modify(|poll| {
                poll.attendance.handle_answer(number, asked_at, lag, self.started.elapsed())
            });
            *has_answered = true;
            tokio::select! {
                _ = timeout(ASK_EVERY, hurry) => {}
                // An archive says nothing unasked, so this is the end of the link.
                _ = receiver.frame() => return Err(Lapse::Failed(Heard::Silence)),
            }
        }
    }

    async fn compare_with_log(&self, shown: SealOrVote) -> Result<(), Lapse> {
        if let Some(amnesia) = self.served_log.check_shown(shown.clone(), ClientKind::Listed).await? {
            return Err(Lapse::Fatal(amnesia.into()));
        }
        if self.served_log.lacks_retired_seal(shown).await? {
            return Err(Lapse::Failed(Heard::RetiredSeal));
        }
        Ok(())
    }
}

impl Poll {
    /// Says for which archives the validator waits, or gives `None` once it waits for none.
    fn why_it_waits(&self, excused: &[PublicKey]) -> Option<String> {
        let awaited = self.attendance.awaited(excused).map(|(number, heard)| match heard {
            Heard::RetiredSeal => format!(
                "{} (it holds a seal of its retired key that its log lacks, so either that archive lies or both disks are old)",
                self.archives[number].name
            ),
            _ => self.archives[number].name.clone(),
        });
        let awaited = awaited.reduce(|all, next| format!("{all}, {next}"))?;
        Some(format!(
            "its witness has not run without a break, so it waits for archives: {awaited}. Each must say what it last signed. \
             Start such an archive, on an empty disk if its own is lost, or remove it by an amendment. \
             Or, if you are sure that not both of this validator's disks are old copies, run it once with --vouch-for-disks"
        ))
    }
}

async fn in_time<T>(step: impl Future<Output = tallyline_link::Result<T>>) -> Result<T, Lapse> {
    match timeout(PEER_TIMEOUT, step).await {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(tallyline_link::Error::WrongKey)) => Err(Lapse::Failed(Heard::OutOfReach)),
        _ => Err(Lapse::Failed(Heard::Silence)),
    }
}

/// Waits a moment, and then for as long as the address takes no connection.
async fn wait_for_reach(address: &str, backoff: &mut Backoff, note: impl Fn(Heard)) {
    backoff.wait().await;
    while !is_in_reach(address).await {
        note(Heard::OutOfReach);
        backoff.wait().await;
    }
    // Note this before asking, since an archive that has just started may take long to answer.
    note(Heard::Silence);
}

impl From<tallyline_chain::Error> for Lapse {
    fn from(error: tallyline_chain::Error) -> Self {
        Self::Fatal(error.into())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    /// As after a power cut, when it starts a moment after the validator and then opens its index.
    #[tokio::test]
    async fn an_archive_that_comes_into_reach_is_waited_for_from_when_it_is_asked() {
        let door = TcpSocket::new_v4().unwrap();
        door.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, mut backoff) = (door.local_addr().unwrap().to_string(), Backoff::new());
        let (notes, mut heard) = watch::channel(Heard::Silence);
        let starts_late = async {
            heard.wait_for(|&heard| heard == Heard::OutOfReach).await.unwrap();
            door.listen(8).unwrap()
        };
        tokio::join!(starts_late, wait_for_reach(&address, &mut backoff, |news| _ = notes.send(news)));
        assert_eq!(*heard.borrow(), Heard::Silence);
    }
}
