//! Which log fetches which body. The new stamps are sorted on disk, so each bundle is looked up once, not once
//! for each validator.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{LostBody, Sequence, ValidatorIndex};

use super::Export;
use crate::cut::Cut;
use crate::error::Error;
use crate::scratch::{Item, Sorted, Sorter};
use crate::source::Wanted;

/// Every stamp in the records that have been copied, by bundle.
pub(super) struct Needs<'a>(&'a Export, Sorted<Need>);

/// Bodies to fetch, by log and then by place in it.
pub(super) struct Errands<'a>(&'a Export, Sorted<Errand>);

#[derive(Serialize, Deserialize)]
struct Need(Wanted);

#[derive(Serialize, Deserialize)]
struct Errand(Wanted);

impl<'a> Needs<'a> {
    /// Reads back what lies between the export's cut and `copied`, and adds what only the first gives up.
    pub fn up_to(export: &'a Export, copied: &Cut) -> Result<Self, Error> {
        let sorter = Sorter::new();
        for notice in export.cut().losses.iter().filter(|notice| copied.counts(notice)) {
            let LostBody { validator, sequence, bundle, .. } = notice.lost;
            sorter.push(Need(Wanted { validator, sequence, bundle }))?;
        }
        copied.heads.par_iter().flatten().try_for_each(|head| {
            let validator = head.header.validator;
            for stretch in copied.stretches(validator).filter(|it| it.end > export.cut().end(validator)) {
                let from = export.cut().end(validator).max(stretch.start);
                let records = export.logs.records(validator, stretch, from);
                for (sequence, record) in
                    (from.0..).map(Sequence).zip(records.map_err(|it| it.at(validator, from))?)
                {
                    for stamp in record.map_err(|fault| fault.at(validator, sequence))?.stamps {
                        if !copied.has_lost(validator, sequence, stamp.bundle) {
                            sorter.push(Need(Wanted { validator, sequence, bundle: stamp.bundle }))?;
                        }
                    }
                }
            }
            Ok::<_, Error>(())
        })?;
        Ok(Self(export, sorter.finish()?))
    }

    /// Gives each missing body to one of the `eligible` validators that stamped it, evenly.
    pub fn shared_out(&self, eligible: &[bool]) -> Result<Errands<'a>, Error> {
        let turn = |wanted: &Wanted| {
            let [.., high, low] = wanted.bundle.0;
            (usize::from(u16::from_be_bytes([high, low])) + wanted.validator.as_usize()) % eligible.len()
        };
        self.errands(|stamps, errands| {
            let stamps = stamps.iter().filter(|wanted| eligible[wanted.validator.as_usize()]);
            stamps.min_by_key(|wanted| turn(wanted)).map_or(Ok(()), |&wanted| errands.push(Errand(wanted)))
        })
    }

    /// Gives each missing body to every validator that stamped it.
    pub fn for_everyone(&self) -> Result<Errands<'a>, Error> {
        self.errands(|stamps, errands| stamps.iter().try_for_each(|&wanted| errands.push(Errand(wanted))))
    }

    /// Gives each missing body to every seal that stamps it, for the few that nobody has.
    pub fn for_every_seal(&self) -> Result<Errands<'a>, Error> {
        let (Self(export, needs), errands) = (self, Sorter::new());
        needs.map_shards(|mut shard| {
            shard.try_for_each(|need| {
                let Need(wanted) = need?;
                if export.bodies.read().holds(&wanted.bundle)? {
                    Ok(())
                } else {
                    errands.push(Errand(wanted))
                }
            })
        })?;
        Ok(Errands(export, errands.finish()?))
    }

    /// `assign` gets each validator's first stamp of one missing bundle.
    fn errands(
        &self,
        assign: impl Fn(&[Wanted], &Sorter<Errand>) -> Result<(), Error> + Sync,
    ) -> Result<Errands<'a>, Error> {
        let (Self(export, needs), errands) = (self, Sorter::new());
        needs.map_shards(|mut shard| {
            while let Some(Need(first)) = shard.next().transpose()? {
                let mut stamps = vec![first];
                while let Some(Need(next)) = shard.next_if(|next| next.0.bundle == first.bundle)? {
                    stamps.extend((stamps[stamps.len() - 1].validator != next.validator).then_some(next));
                }
                if !export.bodies.read().holds(&first.bundle)? {
                    assign(&stamps, &errands)?;
                }
            }
            Ok(())
        })?;
        Ok(Errands(export, errands.finish()?))
    }
}

impl Errands<'_> {
    /// One log's errands that no other has run meanwhile.
    pub fn still_missing(
        &self,
        validator: ValidatorIndex,
    ) -> Result<impl Iterator<Item = Result<Wanted, Error>>, Error> {
        let missing = move |errand: Result<Errand, Error>| {
            let Errand(wanted) = errand?;
            Ok((wanted.validator == validator && !self.0.bodies.read().holds(&wanted.bundle)?)
                .then_some(wanted))
        };
        Ok(self.1.shard(validator.0 as u8)?.map(missing).filter_map(Result::transpose))
    }
}

impl Item for Need {
    fn shard(&self) -> u8 {
        self.0.bundle.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.0.bundle, self.0.validator, self.0.sequence)
    }
}

impl Item for Errand {
    /// Every validator's thread reads these at once, and holds a little of each run.
    const FAN_IN: usize = 16;

    fn shard(&self) -> u8 {
        self.0.validator.0 as u8
    }

    fn key(&self) -> impl Ord {
        (self.0.validator, self.0.sequence, &self.0.bundle)
    }
}
