//! Putting one question to all the archives at once. The answers go to a [`Poll`], which decides what they come to.
//!
//! A *visit* is the future that asks one archive. Make one for each archive of a single reading of the list, since an amendment
//! may change the list meanwhile.

use std::convert::Infallible;
use std::pin::pin;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tallyline_poll::{Answer, Coverage, Need, Poll, Verdict};

/// Runs the visits until their answers decide the poll, or until `give_up` ends. The other visits are then dropped.
pub fn ask<T, E>(
    need: Need,
    visits: impl IntoIterator<Item = impl Future<Output = Result<Answer<T>, E>>>,
    give_up: impl Future,
) -> impl Future<Output = Verdict<T, E>> {
    let visits = Vec::from_iter(visits);
    drive(Poll::new(visits.len(), need), visits, give_up)
}

/// The same where no archive can bring a proof, and a visit only says what the archive covers. It ends as soon as a majority is
/// out of reach.
pub fn ask_word<E>(
    need: Need,
    visits: impl IntoIterator<Item = impl Future<Output = Result<Coverage, E>>>,
    give_up: impl Future,
) -> impl Future<Output = Verdict<Infallible, E>> {
    let visits = Vec::from_iter(visits.into_iter().map(|visit| visit.map(|it| it.map(Answer::Nothing))));
    drive(Poll::of_word(visits.len(), need), visits, give_up)
}

async fn drive<T, E>(
    mut poll: Poll<T, E>,
    visits: Vec<impl Future<Output = Result<Answer<T>, E>>>,
    give_up: impl Future,
) -> Verdict<T, E> {
    let mut answers = FuturesUnordered::new();
    for (archive, visit) in visits.into_iter().enumerate() {
        answers.push(async move { (archive, visit.await) });
    }
    let mut give_up = pin!(give_up.map(drop));
    while !poll.is_decided() {
        tokio::select! {
            biased;
            Some((archive, answer)) = answers.next() => poll.handle_answer(archive, answer),
            () = &mut give_up => break,
        }
    }
    poll.end()
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use tallyline_poll::Why;
    use tokio::time::{Instant, sleep};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(3);

    /// `None` is an archive that hangs.
    async fn visit<T>(answer: Option<T>) -> T {
        match answer {
            Some(answer) => answer,
            None => pending().await,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_minority_delays_no_verdict() {
        let (started, nothing) = (Instant::now(), Some(Ok::<_, ()>(Answer::Nothing(Coverage::ALL))));
        let verdict = ask(Need::ANY, [None, nothing, nothing].map(visit), sleep(PATIENCE)).await;
        assert!(verdict.absent().is_some());
        let verdict = ask(Need::ANY, [None, nothing, Some(Ok(Answer::Found(7)))].map(visit), sleep(PATIENCE));
        assert_eq!(verdict.await, Verdict::Found(7));
        let verdict = ask_word(Need::ANY, [None, Some(Err(())), Some(Err(()))].map(visit), sleep(PATIENCE));
        assert!(matches!(verdict.await, Verdict::Unknown(_)));
        assert_eq!(started.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn giving_up_is_never_absence() {
        let answers = [None, None, Some(Ok::<_, ()>(Coverage::ALL))];
        let Verdict::Unknown(unknown) = ask_word(Need::ANY, answers.map(visit), sleep(PATIENCE)).await else {
            panic!("one archive of three decided");
        };
        assert_eq!((unknown.why, unknown.heard), (Why::TooFew, 1));
    }
}
