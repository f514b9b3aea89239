//! Telling an outage of the whole network from this gateway's own trouble.
//!
//! A gateway that has lost its quorum cannot tell which it is. If each wallet found out by trying the archives and the validators, an
//! outage would multiply the load on all of them. So the gateway asks the archives once for all its wallets, whether a quorum's logs
//! still grow there. If they do, or no archive is in reach, it says `no_quorum`, which sends wallets elsewhere. Otherwise it keeps their payments.

use std::convert::Infallible;

use futures_util::future::join_all;
use tallyline_protocol::{HEARTBEAT, PROMISED, Timestamp};
use tallyline_relay::{PROBE, Relay};
use tallyline_service::amendments::Amendments;
use tallyline_service::api::archive::Status;
use tallyline_service::api::client;
use tokio::sync::watch;
use tokio::time::sleep;

/// How a gateway stands with the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    HasQuorum,
    /// It has none, and is asking the archives.
    Unsure,
    /// The archives have none either.
    Outage,
    /// It has none, and others may.
    CutOff,
}

/// Keeps `standing` up to date.
pub(crate) async fn judge(
    standing: watch::Sender<Standing>,
    relay: &Relay,
    amendments: &Amendments,
    http: reqwest::Client,
) -> Infallible {
    let mut answering = relay.watch_answering();
    let quorum = amendments.network().quorum().size();
    loop {
        standing.send_replace(Standing::HasQuorum);
        _ = answering.wait_for(|&it| it < quorum).await;
        standing.send_replace(Standing::Unsure);
        tokio::select! {
            _ = async { answering.wait_for(|&it| it >= quorum).await.is_ok() } => {}
            never = ask_archives(&standing, amendments, &http) => match never {},
        }
    }
}

async fn ask_archives(
    standing: &watch::Sender<Standing>,
    amendments: &Amendments,
    http: &reqwest::Client,
) -> Infallible {
    let (mut before, mut pause, mut was_growing) = (read(amendments, http).await, 3 * HEARTBEAT, false);
    if before.iter().all(Option::is_none) {
        standing.send_replace(Standing::CutOff);
    }
    loop {
        sleep(std::mem::replace(&mut pause, PROBE)).await;
        let after = read(amendments, http).await;
        let is_growing = is_growing(&std::mem::replace(&mut before, after), &before);
        let was = *standing.borrow();
        let now = next(was, was_growing, is_growing);
        standing.send_if_modified(|it| std::mem::replace(it, now) != now);
        was_growing = is_growing == Some(true);
    }
}

/// For each archive that answers, the time up to which it holds a quorum's logs.
async fn read(amendments: &Amendments, http: &reqwest::Client) -> Vec<Option<Timestamp>> {
    let network = amendments.network();
    let asked = network.file().archives.iter().map(|it| http.get(format!("{}/v1/status", it.http)));
    let answers = join_all(asked.map(|request| client::call::<Status>(request, PROMISED))).await;
    answers.into_iter().map(|status| Some(status.ok()?.caught_up_to)).collect()
}

/// Whether the logs have grown between two readings, by at least half of the archives that answered both. No clocks are compared.
fn is_growing(before: &[Option<Timestamp>], after: &[Option<Timestamp>]) -> Option<bool> {
    let grown =
        Vec::from_iter(before.iter().zip(after).filter_map(|(before, after)| Some((*after)? > (*before)?)));
    (!grown.is_empty()).then(|| 2 * grown.iter().filter(|&&it| it).count() >= grown.len())
}

/// An outage is not called off on one reading. Archives may see its end a moment before this gateway does, or be too busy to answer,
/// and every waiting wallet would then be sent to them at once.
fn next(standing: Standing, was_growing: bool, is_growing: Option<bool>) -> Standing {
    match is_growing {
        Some(false) => Standing::Outage,
        Some(true) if was_growing => Standing::CutOff,
        _ if standing == Standing::Outage => standing,
        _ => Standing::CutOff,
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::{CutOff, Outage, Unsure};
    use super::*;

    #[test]
    fn it_takes_most_of_the_archives_that_answer_to_make_an_outage() {
        let at = |times: [u64; 3]| times.map(|it| (it > 0).then_some(Timestamp(it)));
        let after = [[5, 5, 5], [5, 5, 9], [5, 9, 9], [0, 5, 9], [0, 0, 5], [0, 0, 0]];
        let expected = [Some(false), Some(false), Some(true), Some(true), Some(false), None];
        assert_eq!(after.map(|it| is_growing(&at([5; 3]), &at(it))), expected);
    }

    #[test]
    fn a_gateway_is_cut_off_at_once_but_an_outage_ends_on_the_second_reading() {
        assert_eq!(
            [None, Some(true), Some(false)].map(|it| next(Unsure, false, it)),
            [CutOff, CutOff, Outage]
        );
        assert_eq!([None, Some(true)].map(|it| next(Outage, false, it)), [Outage; 2]);
        assert_eq!(next(Outage, true, Some(true)), CutOff);
    }
}
