//! Telling validators their newest seals while the index is being built.
//!
//! After a power cut, validators sign nothing until the archives have answered that question. Building an index takes as long as the whole
//! history is, but the answers are near the journal's end. So they are read from there first.

use std::convert::Infallible;

use tallyline_link::{Link, Listener};
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Network, Seal};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::disk::summary::Summary;
use crate::disk::{Entry, Journal};
use crate::error::{Error, Result};

/// Each validator's newest seal in the journal, once they have been looked for.
pub(crate) type NewestSeals = Option<Vec<Option<Seal>>>;

/// Reads the journal's files from the last backwards, until every log has been seen or the `indexed` part is reached. Each is read from its start, which is the only place
/// where an entry surely begins. Returns `None` if damage may hide a seal.
pub(crate) fn find(journal: &Journal, network: &Network, indexed: &Summary) -> Result<NewestSeals> {
    match read_backwards(journal, network, indexed) {
        Err(Error::DamagedJournal(_)) => Ok(None),
        found => found.map(Some),
    }
}

fn read_backwards(journal: &Journal, network: &Network, indexed: &Summary) -> Result<Vec<Option<Seal>>> {
    let (mut newest, mut next_file) = (vec![None; network.quorum().validators()], None);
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
    Ok(newest.into_iter().zip(indexed.heads()).map(|(later, head)| later.or(head)).collect())
}

/// Once the seals are found, answers that one question on every link, and hangs up on any other.
pub(crate) async fn serve(listener: &Listener, found: &watch::Sender<NewestSeals>) -> Infallible {
    let seals = found.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
    let (seals, mut clients) = (seals.expect("the caller has the sender"), JoinSet::new());
    loop {
        let link = listener.accept().await;
        while clients.try_join_next().is_some() {}
        clients.spawn(answer(link, seals.clone()));
    }
}

async fn answer(link: Link, seals: Vec<Option<Seal>>) -> tallyline_link::Result<()> {
    let (evicted, (mut questions, mut answers)) = (link.evicted(), link.split());
    let converse = async {
        while let ToArchive::NewestSeal(validator) = questions.next().await? {
            let seal = seals.get(validator.as_usize()).copied().flatten();
            answers.send(&FromArchive::NewestSeal(seal.map(Box::new))).await?;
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
    fn write(sample: &Sample, disk: &FaultyDisk) -> (Vec<Option<Seal>>, Address) {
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
        (heads.into_iter().map(|head| head.map(|it| it.seal)).collect(), last)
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
