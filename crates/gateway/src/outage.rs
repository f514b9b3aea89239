//! Telling an outage of the whole network from this gateway's own trouble, and proving it to wallets.
//!
//! A gateway that has lost its quorum cannot tell which it is, and a wallet cannot tell either from a lie. If each wallet found out for itself, an
//! outage would multiply the load on every server. So the gateway asks the archives once for all its wallets, whether they still hear a quorum.
//! If they do, or none is in reach, it says `no_quorum`, which sends wallets elsewhere. Otherwise it keeps their payments, and shows them
//! the archives' signed [notice](OutageNotice).

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{select_all, unfold};
use tallyline_api::archive::OutageWord;
use tallyline_protocol::wire::LONGEST_BACKOFF;
use tallyline_protocol::{
    HEARTBEAT, Network, OutageNotice, PROMISED, QUORUM_SILENCE, ServiceInfo, SignedOutage, Timestamp, wire,
};
use tallyline_relay::{PROBE, ROUND, Relay};
use tallyline_service::amendments::Amendments;
use tallyline_service::client;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, interval, sleep};

/// Whether this gateway reaches a quorum of the validators, and if not, whose trouble that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    HasQuorum,
    /// The gateway has no quorum, and is asking the archives whether they have.
    Unsure,
    /// The archives hear no quorum either.
    Outage,
    /// The gateway has no quorum, but other gateways may have one.
    CutOff,
}

/// The newest notice of an outage. The archives are asked for as long as any payment waits for one.
#[derive(Default)]
pub(crate) struct Notices {
    newest: watch::Sender<OutageNotice>,
    wanted: Notify,
}

/// An archive's last answer.
#[derive(Clone, Copy)]
enum Word {
    Awaited,
    Missing,
    HearsQuorum,
    Outage(SignedOutage),
}

impl Notices {
    /// Waits for `at_least`, and then for a notice that is dated `issued_at` or later, so that it covers a payment of that date.
    /// Unless `at_least` is zero, the notice is also newer than any that the gateway had when this was called.
    pub async fn next(&self, issued_at: Timestamp, at_least: Duration) -> OutageNotice {
        let began = Instant::now();
        let shown = if at_least.is_zero() { Timestamp::ZERO } else { self.newest.borrow().at() };
        // Nearly every payment has ended by then, and costs the archives nothing.
        sleep(2 * ROUND).await;
        let mut newest = self.newest.subscribe();
        self.wanted.notify_one();
        tokio::time::sleep_until(began + at_least).await;
        let is_news = |notice: &OutageNotice| notice.at() > shown && notice.at() >= issued_at;
        newest.wait_for(is_news).await.expect("`self` has the sender").clone()
    }
}

/// Keeps `standing` and `notices` up to date.
pub(crate) async fn judge(
    standing: watch::Sender<Standing>,
    notices: &Notices,
    relay: &Relay,
    amendments: &Amendments,
    http: reqwest::Client,
) -> Infallible {
    let (mut answering, quorum) = (relay.watch_answering(), amendments.network().quorum().size());
    let mut doubted_at = Instant::now() + 2 * QUORUM_SILENCE;
    loop {
        let network = amendments.network();
        let archives = &network.file().archives;
        let (http, network) = (&http, &network);
        let ask_often = |(place, archive)| {
            let ask_after = move |pause| async move {
                sleep(pause).await;
                Some(((place, ask(http, network, archive).await), HEARTBEAT))
            };
            unfold(Duration::ZERO, ask_after).boxed()
        };
        let mut answers = select_all(archives.iter().enumerate().map(ask_often));
        let (mut words, mut ticks) = (vec![Word::Awaited; archives.len()], interval(HEARTBEAT));
        ticks.reset();
        loop {
            let has_quorum = *answering.borrow_and_update() >= quorum;
            let before = *standing.borrow();
            let now = next(before, has_quorum, &words, Instant::now(), &mut doubted_at);
            standing.send_if_modified(|it| std::mem::replace(it, now) != now);
            tokio::select! {
                Some((place, word)) = answers.next() => {
                    words[place] = word;
                    let notice = OutageNotice::newest(words.iter().filter_map(Word::signed), words.len());
                    if let Some(notice) = notice.filter(|it| it.at() > notices.newest.borrow().at()) {
                        notices.newest.send_replace(notice);
                    }
                }
                Ok(()) = answering.changed() => {}
                _ = ticks.tick() => if has_quorum && notices.newest.is_closed() || amendments.network().file().archives != *archives {
                    break;
                }
            }
        }
        drop(answers);
        if notices.newest.is_closed() {
            tokio::select! {
                () = notices.wanted.notified() => {}
                _ = async { answering.wait_for(|&it| it < quorum).await.is_ok() } => {}
            }
        }
    }
}

async fn ask(http: &reqwest::Client, network: &Network, archive: &ServiceInfo) -> Word {
    match client::call::<OutageWord>(http.get(format!("{}/v1/outage", archive.http)), PROMISED).await {
        Ok(OutageWord { signed: None }) => Word::HearsQuorum,
        Ok(OutageWord { signed: Some(bytes) }) => wire::decode::<SignedOutage>(&bytes.0)
            .ok()
            .filter(|it| it.archive == archive.link_key && it.holds(network))
            .map_or(Word::Missing, Word::Outage),
        Err(_) => Word::Missing,
    }
}

impl Word {
    fn signed(&self) -> Option<SignedOutage> {
        if let Self::Outage(signed) = *self { Some(signed) } else { None }
    }
}

/// The gateway's next standing. It is an outage only if most of the archives that answer say so. They notice an outage a moment after
/// this gateway does, and may see its end a moment before, so until `doubted_at` their denial does not make the gateway cut off.
/// Their silence ends an outage only if it lasts, since they may only be busy.
fn next(
    before: Standing,
    has_quorum: bool,
    words: &[Word],
    now: Instant,
    doubted_at: &mut Instant,
) -> Standing {
    let agreed = words.iter().filter_map(Word::signed).count();
    let disagreed = words.iter().filter(|it| matches!(it, Word::HearsQuorum)).count();
    match before {
        _ if has_quorum => Standing::HasQuorum,
        _ if agreed > disagreed => {
            *doubted_at = now + PROBE;
            Standing::Outage
        }
        Standing::HasQuorum => {
            *doubted_at = now + 2 * QUORUM_SILENCE;
            Standing::Unsure
        }
        Standing::Outage if now < *doubted_at => before,
        Standing::Outage if disagreed == 0 && now < *doubted_at + 2 * LONGEST_BACKOFF => before,
        Standing::Unsure if now < *doubted_at && !words.iter().all(|it| matches!(it, Word::Missing)) => {
            before
        }
        _ => Standing::CutOff,
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::Standing::{CutOff, HasQuorum, Outage, Unsure};
    use super::Word::{HearsQuorum as Hears, Missing};
    use super::*;

    fn signed(at: u64) -> SignedOutage {
        let sample = Sample::new(1, 6);
        SignedOutage::new(&sample.network, &sample.archive_key(0), Timestamp(at))
    }

    /// The standings of a gateway that has lost its quorum at the time zero, and has these words at these times.
    fn standings<const N: usize>(readings: [(u64, [Word; 3]); N]) -> [Standing; N] {
        let (began, mut doubted_at) = (Instant::now(), Instant::now());
        let mut standing = next(HasQuorum, false, &[Word::Awaited; 3], began, &mut doubted_at);
        readings.map(|(ms, words)| {
            standing = next(standing, false, &words, began + Duration::from_millis(ms), &mut doubted_at);
            standing
        })
    }

    #[test]
    fn it_takes_most_of_the_archives_that_answer_to_make_an_outage() {
        let no = Word::Outage(signed(1));
        let words = [
            [no; 3],
            [no, no, Hears],
            [no, Hears, Hears],
            [Missing, no, Hears],
            [Missing, Missing, no],
            [Missing; 3],
        ];
        assert_eq!(
            words.map(|it| standings([(600, it)])[0]),
            [Outage, Outage, CutOff, CutOff, Outage, CutOff]
        );
    }

    #[test]
    fn archives_may_notice_an_outage_later_than_the_gateway_and_its_end_sooner() {
        let no = [Word::Outage(signed(1)); 3];
        let readings =
            [(300, [Hears; 3]), (400, no), (1300, [Hears; 3]), (9000, [Missing; 3]), (9100, [Hears; 3])];
        assert_eq!(standings(readings), [Unsure, Outage, Outage, Outage, CutOff]);
        assert_eq!(standings([(1, [Missing; 3])]), [CutOff]);
    }

    #[test]
    fn a_gateway_that_loses_the_archives_in_an_outage_finds_itself_cut_off() {
        let readings = [(400, [Word::Outage(signed(1)); 3]), (5000, [Missing; 3]), (10_000, [Missing; 3])];
        assert_eq!(standings(readings), [Outage, Outage, CutOff]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_payment_is_shown_no_notice_from_before_its_date_and_none_twice() {
        let notices = Notices::default();
        notices.newest.send_replace(OutageNotice(vec![signed(5)]));
        let shown = async |issued_at, after| {
            tokio::time::timeout(10 * PROMISED, notices.next(Timestamp(issued_at), after)).await.is_ok()
        };
        assert!(
            shown(5, Duration::ZERO).await && !shown(6, Duration::ZERO).await && !shown(5, PROMISED).await
        );
        assert!(notices.newest.is_closed(), "the archives are no longer asked");
    }
}
