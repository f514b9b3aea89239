//! A validator asks the archives for its newest seal, in case both of its disks have gone back.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, pending};
use tallyline_link::{Backoff, connect, is_in_reach};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Seal, SealOrVote, SecretKey, ServiceInfo, ValidatorIndex};
use tallyline_service::Monitor;
use tallyline_service::amendments::Amendments;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::event::Event;
use super::served_log::{ClientKind, ServedLog};
use super::{Error, PEER_TIMEOUT, vouching};
use crate::rules::Heard;

/// Asks each archive until it answers, or until this is dropped. It begins again whenever an amendment changes their list.
pub(super) struct Asking {
    heard: watch::Sender<Poll>,
    amendments: Amendments,
    _task: JoinSet<()>,
}

/// What has been heard from each of some archives.
#[derive(Default)]
struct Poll {
    archives: Vec<ServiceInfo>,
    heard: Vec<Heard>,
}

impl Asking {
    /// A forgotten seal is reported to `events`.
    pub(super) fn start(
        served_log: &Arc<ServedLog>,
        link_key: &SecretKey,
        events: &mpsc::Sender<Event>,
        amendments: &Amendments,
    ) -> Self {
        let (heard, mut task) = (watch::Sender::<Poll>::default(), JoinSet::new());
        let (served_log, link_key, events) = (served_log.clone(), link_key.clone(), events.clone());
        let (poll, mut networks) = (heard.clone(), amendments.watch());
        task.spawn(async move {
            let (served_log, link_key, events, poll) = (&served_log, &link_key, &events, &poll);
            let ask = |(number, archive): (usize, ServiceInfo)| async move {
                let note = |news| poll.send_modify(|poll| poll.heard[number] = news);
                let mut backoff = Backoff::new();
                loop {
                    let seal = insist(&archive, served_log.identity.index, link_key, note).await;
                    match weigh(served_log, seal).await {
                        Ok(Heard::Answer) => break note(Heard::Answer),
                        Ok(heard) => note(heard),
                        Err(failure) => break drop(events.send(Event::Failed(failure)).await),
                    }
                    backoff.wait().await;
                }
            };
            loop {
                let archives = networks.borrow_and_update().file().archives.clone();
                poll.send_replace(Poll { heard: vec![Heard::Silence; archives.len()], archives: archives.clone() });
                let asking = join_all(archives.iter().cloned().enumerate().map(ask)).then(|_| pending());
                tokio::select! {
                    () = asking => {}
                    changed = networks.wait_for(|it| it.file().archives != archives) => if changed.is_err() { return },
                }
            }
        });
        Self { heard, amendments: amendments.clone(), _task: task }
    }

    /// Gives all the archives that are in reach this long.
    pub(super) async fn wait(&self, time: Duration) {
        let _some_are_slow =
            timeout(time, self.wait_until(|poll| !poll.heard.contains(&Heard::Silence))).await;
    }

    /// Waits until every archive has answered, or the operator has vouched for the disks.
    pub(super) async fn wait_for_proof(&self, data: &Path, monitor: &Monitor) {
        tokio::select! {
            biased;
            () = vouching::given(data) => tracing::info!("the operator has vouched for the disks"),
            () = self.wait_for_all(monitor) => {}
        }
    }

    async fn wait_for_all(&self, monitor: &Monitor) {
        self.wait_until(|poll| {
            let Some(reason) = poll.why_it_waits() else { return true };
            if monitor.readiness().as_ref().err() != Some(&reason) {
                tracing::warn!("{reason}");
                monitor.set_not_ready(reason);
            }
            false
        })
        .await;
    }

    async fn wait_until(&self, holds: impl Fn(&Poll) -> bool) {
        let is_enough =
            |poll: &Poll| poll.archives == self.amendments.network().file().archives && holds(poll);
        self.heard.subscribe().wait_for(is_enough).await.expect("`self` has the sender");
    }
}

impl Poll {
    /// `None` once every archive has answered.
    fn why_it_waits(&self) -> Option<String> {
        let awaited = self.archives.iter().zip(&self.heard).filter_map(|(archive, heard)| match heard {
            Heard::Answer => None,
            Heard::Silence | Heard::OutOfReach => Some(archive.name.clone()),
            Heard::RetiredSeal => Some(format!(
                "{} (it holds a seal of its retired key that its log lacks, so either that archive lies or both disks are old)",
                archive.name
            )),
        });
        let awaited = awaited.reduce(|all, next| format!("{all}, {next}"))?;
        Some(format!(
            "its witness has not run without a break, so it waits for archives: {awaited}. Each must say what it last signed. \
             Start such an archive, on an empty disk if its own is lost, or remove it by an amendment. \
             Or, if you are sure that not both of this validator's disks are old copies, run it once with --vouch-for-disks"
        ))
    }
}

/// What an archive's answer counts as, once its seal has been compared with the log.
async fn weigh(served_log: &ServedLog, seal: Option<Seal>) -> Result<Heard, Error> {
    let Some(seal) = seal else { return Ok(Heard::Answer) };
    if let Some(amnesia) = served_log.check_shown(SealOrVote::Seal(seal), ClientKind::Listed).await? {
        return Err(amnesia.into());
    }
    Ok(if served_log.lacks_retired_seal(seal).await? { Heard::RetiredSeal } else { Heard::Answer })
}

async fn insist(
    archive: &ServiceInfo,
    validator: ValidatorIndex,
    link_key: &SecretKey,
    note: impl Fn(Heard),
) -> Option<Seal> {
    let ask = async || {
        let link = connect(&archive.address, &archive.link_key, Some(link_key), MAX_FRAME_BYTES).await?;
        let (mut receiver, mut sender) = link.split();
        sender.send(&ToArchive::NewestSeal(validator)).await?;
        receiver.next().await
    };
    let mut backoff = Backoff::new();
    loop {
        match timeout(PEER_TIMEOUT, ask()).await {
            Ok(Ok(FromArchive::NewestSeal(seal))) => return seal.map(|seal| *seal),
            Ok(Err(tallyline_link::Error::WrongKey)) => note(Heard::OutOfReach),
            _ => {}
        }
        backoff.wait().await;
        while !is_in_reach(&archive.address).await {
            note(Heard::OutOfReach);
            backoff.wait().await;
        }
        // The archive is in reach again. Note that before asking, since an archive that has just started may take long to answer.
        note(Heard::Silence);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpSocket;

    use super::*;

    /// As after a power cut, when it starts a moment after the validator and then opens its index.
    #[tokio::test]
    async fn an_archive_that_comes_into_reach_is_waited_for_from_when_it_is_asked() {
        let (door, key) = (TcpSocket::new_v4().unwrap(), SecretKey::generate());
        door.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let archive = ServiceInfo {
            name: String::new(),
            address: door.local_addr().unwrap().to_string(),
            http: String::new(),
            link_key: key.public(),
        };
        let (notes, mut heard) = watch::channel(Heard::Silence);
        let starts_late = async {
            heard.wait_for(|&heard| heard == Heard::OutOfReach).await.unwrap();
            let door = door.listen(8).unwrap();
            loop {
                let mut caller = door.accept().await.unwrap().0;
                if caller.read_u8().await.is_ok() {
                    break *heard.borrow();
                }
            }
        };
        tokio::select! {
            heard = starts_late => assert_eq!(heard, Heard::Silence),
            _ = insist(&archive, ValidatorIndex(0), &key, |news| _ = notes.send(news)) => panic!("nobody answered"),
        }
    }
}
