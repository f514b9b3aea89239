//! Telling validators their newest seals and votes, even while the index is being built.
//!
//! After a power cut, validators sign nothing until the archives have answered that question. Building an index takes as long as the whole
//! history is, but the answers are near the journal's end. So they are read from there first.

use std::convert::Infallible;

use tallyline_link::{Link, Listener};
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{
    BundleRoot, Endorsement, Network, Seal, Sequence, Term, Timestamp, ValidatorIndex, Vote,
};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::disk::summary::Summary;
use crate::disk::{Entry, Journal};
use crate::error::{Error, Result};
use crate::store::Store;
use crate::writer::with_bundles;

/// What each validator has last signed in the journal, once that has been looked for.
pub(crate) type NewestSeals = Option<Vec<Newest>>;

/// A vote, and the bundle that it was cast on.
type Cast = (BundleRoot, Vote);

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Newest {
    seal: Option<Seal>,
    /// Of the votes that came in receipts.
    vote: Option<Cast>,
    /// Whether the indexed part of the journal has a later one than both.
    lacks_vote: bool,
}

/// The key counts first, since a retired one may have leaked, and can sign any number.
fn recency((_, vote): &Cast) -> (Term, Sequence) {
    (vote.term, vote.sequence)
}

fn casts(network: &Network, votes: &Endorsement) -> impl Iterator<Item = Cast> + use<> {
    with_bundles(votes, &votes.payment.id(network)).into_iter().flatten()
}

/// The newest of a validator's votes that came in a receipt, and that its log here has yet to reach.
pub(crate) fn newest_vote(store: &Store, validator: ValidatorIndex) -> Result<Option<Cast>> {
    let log =
        store.summary.read().validators.get(validator.as_usize()).map(|it| (it.head, it.next(), it.awaited));
    let Some((head, next, Some(highest))) = log.filter(|(_, next, highest)| *highest >= Some(*next)) else {
        return Ok(None);
    };
    let newest_from = |first| {
        let (from, to) = ((first, Timestamp::ZERO), (Sequence(highest.0.saturating_add(1)), Timestamp::ZERO));
        let mut newest = None;
        for address in store.index.awaited(validator, from, to)? {
            let Entry::Awaited(votes) = store.journal.read(address)? else { return Err(Error::DamagedIndex) };
            let own = casts(&store.network, &votes).filter(|(_, vote)| vote.validator == validator);
            newest = own.chain(newest).max_by_key(recency);
        }
        Ok(newest)
    };
    match newest_from(highest)? {
        Some(cast) if Some(cast.1.term) >= head.map(|it| it.header.term) => Ok(Some(cast)),
        _ => newest_from(next),
    }
}

/// Reads the journal's files from the last backwards, until every log has been seen or the `indexed` part is reached. Each is read from its start, which is the only place
/// where an entry surely begins. Returns `None` if damage may hide a seal.
pub(crate) fn find(journal: &Journal, network: &Network, indexed: &Summary) -> Result<NewestSeals> {
    match read_backwards(journal, network, indexed) {
        Err(Error::DamagedJournal(_)) => Ok(None),
        found => found.map(Some),
    }
}

fn read_backwards(journal: &Journal, network: &Network, indexed: &Summary) -> Result<Vec<Newest>> {
    let (mut newest, mut next_file) = (vec![None; network.quorum().validators()], None);
    let mut votes: Vec<Option<Cast>> = vec![None; newest.len()];
    for start in journal.file_starts().into_iter().rev() {
        let (mut at, mut in_file) = (start, vec![None; newest.len()]);
        while Some(at) != next_file
            && let Some((entry, next)) = journal.read_if_whole(at)?
        {
            match entry {
                Entry::Opened { network: id, .. } if id != network.id() => {
                    return Err(Error::WrongNetwork(id));
                }
                Entry::Record(record)
                    if let Some(seal) = in_file.get_mut(record.seal.header.validator.as_usize()) =>
                {
                    *seal = Some(record.seal);
                }
                Entry::Awaited(awaited) => {
                    for cast in casts(network, &awaited) {
                        if let Some(vote) = votes.get_mut(cast.1.validator.as_usize()) {
                            *vote = vote.take().into_iter().chain([cast]).max_by_key(recency);
                        }
                    }
                }
                _ => {}
            }
            at = next;
        }
        match next_file.replace(start) {
            None => journal.check_may_end_at(at)?,
            Some(end) if end == at => {}
            Some(_) => return Err(Error::DamagedJournal(at.0)),
        }
        newest.iter_mut().zip(in_file).for_each(|(later, seal)| *later = later.or(seal));
        if start <= indexed.end || newest.iter().all(Option::is_some) {
            break;
        }
    }
    let found = newest.into_iter().zip(votes).zip(&indexed.validators).map(|((later, vote), log)| {
        let seal = later.or(log.head);
        let reached = seal.map(|it| it.header.sequence).max(vote.as_ref().map(|(_, it)| it.sequence));
        Newest { seal, vote, lacks_vote: log.awaited > reached }
    });
    Ok(found.collect())
}

/// Once the seals are found, answers those two questions on every link, and hangs up on any other.
pub(crate) async fn serve(listener: &Listener, found: &watch::Sender<NewestSeals>) -> Infallible {
    let seals = found.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
    let (seals, mut clients) = (seals.expect("the caller has the sender"), JoinSet::new());
    loop {
        let link = listener.accept().await;
        while clients.try_join_next().is_some() {}
        clients.spawn(answer(link, seals.clone()));
    }
}

async fn answer(link: Link, logs: Vec<Newest>) -> tallyline_link::Result<()> {
    let (evicted, (mut questions, mut answers)) = (link.evicted(), link.split());
    let converse = async {
        while let question @ ToArchive::NewestSeal(asked) = questions.next().await? {
            let voter = question.asks_for_vote_of();
            let newest = logs.get(voter.unwrap_or(asked).as_usize()).cloned().unwrap_or_default();
            let answer = match voter {
                None => FromArchive::NewestSeal(newest.seal.map(Box::new)),
                Some(_) if newest.lacks_vote => break,
                Some(_) => FromArchive::NewestVote(newest.vote.map(Box::new)),
            };
            answers.send(&answer).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = converse => ended,
        error = evicted => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;
    use std::sync::Arc;

    use tallyline_protocol::sample::Sample;
    use tallyline_store::{Disk, FaultyDisk};

    use super::*;
    use crate::address::Address;

    /// Validator 1 stops after its first record, and validator 5 has none. A file holds a few records.
    fn write(sample: &Sample, disk: &FaultyDisk) -> (Vec<Newest>, Address) {
        let journal = Arc::new(Journal::open(Arc::new(disk.clone())).unwrap());
        let (mut appender, mut last) = (journal.append_from(Address(0), 1024).unwrap(), Address(0));
        let mut heads = vec![None; 6];
        for validator in [1].into_iter().chain([0, 2, 3, 4].repeat(10)) {
            let head: &mut Option<tallyline_protocol::Record> = &mut heads[usize::from(validator)];
            let record = sample.record(validator, head.as_ref(), Sample::EPOCH, Vec::new());
            last = appender.append(&Entry::Record(Cow::Borrowed(&record)));
            appender.write().unwrap();
            *head = Some(record);
        }
        journal.sync().unwrap();
        (
            heads
                .into_iter()
                .map(|head| Newest { seal: head.map(|it| it.seal), ..Newest::default() })
                .collect(),
            last,
        )
    }

    #[test]
    fn a_vote_from_a_receipt_is_found_and_one_that_only_the_index_has_is_not_denied() {
        let (sample, disk) = (Sample::new(1, 6), FaultyDisk::new());
        let journal = Arc::new(Journal::open(Arc::new(disk)).unwrap());
        let bundle = sample.plain_bundle(&[sample.payment(0, 1, 0, 10)]);
        let (votes, mut appender) =
            (sample.endorsement(&bundle, 0, [3]), journal.append_from(Address(0), 1024).unwrap());
        appender.append(&Entry::Awaited(Box::new(votes.clone())));
        appender.write().unwrap();
        let mut indexed = Summary::new(&sample.network);
        indexed.validators[4].awaited = Some(Sequence(7));
        let found = find(&journal, &sample.network, &indexed).unwrap().unwrap();
        assert_eq!(found[3].vote, votes.votes().next().map(|vote| (bundle.root(), vote.clone())));
        assert_eq!([found[3].lacks_vote, found[4].lacks_vote], [false, true]);
    }

    #[test]
    fn each_logs_newest_seal_is_found_however_far_back_unless_damage_may_hide_one() {
        let (sample, disk) = (Sample::new(1, 6), FaultyDisk::new());
        let (heads, last) = write(&sample, &disk);
        let journal = Journal::open(Arc::new(disk.clone())).unwrap();
        assert_eq!(
            find(&journal, &sample.network, &Summary::new(&sample.network)).unwrap(),
            Some(heads.clone())
        );

        let starts = journal.file_starts();
        let newest = *starts.iter().rfind(|&&start| start <= last).unwrap();
        for (start, offset) in [(newest, last.0 - newest.0 + 20), (starts[1], 20)] {
            let (file, mut byte) = (disk.open(&format!("{:016x}.journal", start.0)).unwrap(), [0]);
            file.read_at(offset, &mut byte).unwrap();
            file.write_at(offset, &[!byte[0]]).unwrap();
            assert_eq!(find(&journal, &sample.network, &Summary::new(&sample.network)).unwrap(), None);
            file.write_at(offset, &byte).unwrap();
        }
    }
}
